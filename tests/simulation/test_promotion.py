"""A promotion undoes an application's transactions whole, whatever was copied of them and however often it starts."""

import asyncio
from functools import partial

import pytest

from siteswitch.journal import chain
from siteswitch.protocol.cases import Failover
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import Revision, Write
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import PAGES, Change
from siteswitch_lab.simulation.layout import SITES, Layout
from siteswitch_lab.simulation.run import run_script


async def commit(world, name, *, copied):
    """A transaction of one row."""
    key, transactions = ("page", name), world.services["east-web-0"].transactions
    version, floors = await world.ask("east-web-0", transactions.intend([Intent(key, part=1)]), 5)
    await world.storage.sites["east"].shard(key).commit([Write(Revision(key, version))], floors)
    if copied:
        await world.storage.sites["west"].shard(key).copy_in([Revision(key, version)])
    await world.ask("east-web-0", transactions.settle(version, 1, Fate.COMMITTED), 5)
    return version


async def fail_after_the_first_losses(world, clients, faults, operator, *, mark_moves):
    west = world.storage.sites["west"]
    record, failed = west.casebook.record, []

    async def fail_once(findings):
        if not failed and any(rows.tables.losses for rows in west.rows):
            failed.append(True)
            if mark_moves:  # As an auditor's step does that began before the failover.
                await west.rows[0].advance("rows", None, 0, child)
            raise StoreError("the connection was lost")
        await record(findings)

    west.casebook.record = fail_once
    with faults.lagging("rows", 30):
        parent, child = await commit(world, "parent", copied=False), await commit(world, "child", copied=True)
        await asyncio.sleep(1)
        with faults.stopped("east"):
            await asyncio.sleep(10)
            assert (await operator.order(Failover("west"))).outcome == "done"
            assert failed
            assert {version for rows in west.rows for version in rows.tables.losses} == {parent, child}


@pytest.mark.parametrize("mark_moves", [False, True])
def test_a_second_try_still_undoes_the_transactions_that_followed_a_lost_one(monkeypatch, mark_moves):
    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    assert run_script(partial(fail_after_the_first_losses, mark_moves=mark_moves), Layout()).offences == []


async def fail_back_after_the_first_losses(world, clients, faults, operator):
    east, west = (world.storage.sites[site] for site in SITES)
    record = west.casebook.record

    async def fail_once_any_is_lost(findings):
        if west.rows[0].tables.losses:
            raise StoreError("the connection was lost")
        await record(findings)

    west.casebook.record = fail_once_any_is_lost
    with faults.lagging("rows", 30), faults.cut([("east", "west")]):
        parent, child = await commit(world, "parent", copied=False), await commit(world, "child", copied=True)
        await asyncio.sleep(2)
        world.loop.start(world.loop.outside, operator.order(Failover("west")))
        while not west.rows[0].tables.losses:
            await asyncio.sleep(0.1)
        assert set(west.rows[0].tables.losses) == {parent}
        with faults.stopped("west"):
            await asyncio.sleep(5)
            assert (await operator.order(Failover("east"))).outcome == "done"
            assert set(east.rows[0].tables.losses) == {parent, child}
            del west.casebook.record


def test_so_does_a_failover_back_to_the_site_that_has_them_all(monkeypatch):
    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    assert run_script(fail_back_after_the_first_losses, Layout()).offences == []


async def copy_most_of_a_transaction(world, clients, faults, operator):
    [east], [west] = (world.storage.sites[site].rows for site in SITES)
    keys, transactions = [("page", f"row-{part}") for part in range(300)], world.services["east-web-0"].transactions
    intents = [Intent(key, part=part) for part, key in enumerate(keys, 1)]
    revisions = east.revisions

    async def until_the_link_fails(versions):
        if first + len(keys) - 1 in versions:
            raise StoreError("the connection was lost")
        return await revisions(versions)

    first, floors = await world.ask("east-web-0", transactions.intend(intents), 5)
    east.revisions, west.replicate = until_the_link_fails, lambda *_: None
    await east.commit([Write(Revision(key, version)) for version, key in enumerate(keys, first)], floors)
    await world.ask("east-web-0", transactions.settle(first, len(keys), Fate.COMMITTED), 5)
    await asyncio.sleep(3)
    assert west.head(keys[0])
    with faults.stopped("east"):
        assert (await operator.order(Failover("west"))).outcome == "done"
        assert [key for key in keys if west.head(key)] == []
        del east.revisions, west.replicate


def test_a_transaction_whose_copy_was_cut_short_is_undone_whole():
    assert run_script(copy_most_of_a_transaction, Layout()).offences == []


async def delete_before_and_after_the_auditors_stop(world, clients, faults, operator):
    early, late, lost = PAGES[:3]
    for key in (early, late):
        await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(2)
    with faults.lagging("rows", 60):
        assert (await clients.write(Change(100, early, deleted=True), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        west = world.storage.sites["west"]
        assert west.shard(early).head(early).deleted
        world.kill("west-auditor-0")
        assert (await clients.write(Change(101, late, deleted=True), "east")).outcome == "acknowledged"
        await clients.write(clients.new_put(lost), "east")
        await asyncio.sleep(1)
        assert not west.shard(late).head(late).deleted
        with faults.stopped("east"):
            failover = await operator.order(Failover("west"))
            assert west.shard(late).head(late).deleted
            lines = {f.key: f.finding for f in west.findings() if f.operation == failover.id}
            assert lines == {early: "resurrected", late: "resurrected", lost: "lost"}
            world.start("west-auditor-0")


def test_a_promotion_applies_the_deletes_that_the_auditors_had_not_reached(monkeypatch):
    monkeypatch.setattr(chain, "_PAGE_ENTRIES", 1)
    assert run_script(delete_before_and_after_the_auditors_stop, Layout()).offences == []
