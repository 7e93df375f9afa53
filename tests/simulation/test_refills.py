"""What happens while a restored database is still being made whole leaves no false finding."""

import asyncio
import copy
from dataclasses import replace
from functools import partial
from unittest import mock

import pytest
from steps import FILE, PAGE, holds, refuse, until, write
from test_false_alarms import abandon_a_put, wipe

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.replication import backlog, parcels
from siteswitch.replication.rows import settle_absent_rows
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def abandon_a_put_during_a_refill(restarts, world, clients, faults, operator):
    faults.loses_data = True
    east, west = world.storage.sites["east"], world.storage.sites["west"]
    [rows], [theirs] = east.rows, west.rows
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    version = await write(clients, PAGE)
    await until(lambda: version in theirs.tables.revisions)
    await asyncio.sleep(2)
    with faults.hung(west.servers["rows"]):
        rows.restore(backup)
        await until(lambda: rows.tables.owed["rows"])
        await abandon_a_put(world, clients, faults)
        if restarts:
            rows.restart()
        await asyncio.sleep(15)
        assert not rows.serves()
    await until(rows.serves)
    await asyncio.sleep(5)
    assert [(line.key, line.finding) for line in east.findings()] == [(FILE, "maybe_lost")] * restarts


@pytest.mark.parametrize("restarts", [False, True])
def test_a_put_abandoned_during_a_refill_is_listed_only_if_the_database_has_restarted_since(restarts):
    assert run_script(partial(abandon_a_put_during_a_refill, restarts), Layout()).offences == []


async def wipe_between_a_promotion_and_its_report(world, clients, faults, operator):
    faults.loses_data, west = True, world.storage.sites["west"]
    [rows] = west.rows
    await asyncio.sleep(2)
    with faults.lagging("rows", 30), Stage(world, clients, faults, operator).without("west", "auditor"):
        await write(clients, FILE)
        await write(clients, FILE, deleted=True)
        second = await write(clients, FILE)
        await asyncio.sleep(0.2)
        with faults.stopped("east"):
            with faults.hung(west.servers["blobs"]):
                failover = asyncio.create_task(operator.order(Failover("west")))
                await until(lambda: second in rows.tables.losses)
                await until(lambda: world.state().failover.promoted)
                wipe(rows)
            await failover
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert [(line.version, line.state) for line in west.findings(each=True) if line.is_loss] == [(second, "restored")]


def test_a_write_that_its_own_site_had_deleted_is_not_listed_though_the_new_site_is_wiped_before_its_report():
    assert run_script(wipe_between_a_promotion_and_its_report, Layout()).offences == []


async def settle_only_through(last, site, cell, intents, *, with_peer):
    """As when the later ones are in another group, and a rejoin or a failover begins between the two."""
    some = [intent for intent in intents if with_peer or intent.version <= last]
    await settle_absent_rows(site, cell, some, with_peer=with_peer)
    if some != intents:
        raise StoreError("no answer")


async def rejoin_in_the_middle_of_a_refill(back_first, world, clients, faults, operator, collected=False):
    """West lists its first edit while it may not ask east. The second comes from east, or is made after the refill."""
    faults.loses_data = True
    [rows], [theirs] = world.storage.sites["west"].rows, world.storage.sites["east"].rows
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    versions = [await write(clients, PAGE, "west") for _ in range(1 + back_first)]
    await until(lambda: versions[-1] in theirs.tables.revisions)
    await asyncio.sleep(2)
    with pytest.MonkeyPatch.context() as patch:
        if back_first:
            patch.setattr(backlog, "settle_absent_rows", partial(settle_only_through, versions[0]))
        rows.restore(backup)
        await until(lambda: versions[0] in rows.tables.losses)
        if not back_first:
            await until(rows.serves)
            await write(clients, PAGE, "west")
        if collected:
            patch.setattr(rows, "stranded", refuse)  # The repair waits for a later command.
        await operator.order(Rejoin("east"))
    if collected:
        await write(clients, PAGE, "west", deleted=True)
        await until(lambda: versions[-1] not in rows.tables.revisions)
        await operator.order(Rejoin("east"))
    [line] = world.storage.sites["west"].findings(each=True)
    assert line.version == versions[0]
    assert line.state in (("removed", "conflict") if collected else ("removed" if back_first else "conflict",))
    return line.state == "removed"


@pytest.mark.parametrize("back_first", [True, False])
def test_a_write_that_a_refill_lost_is_a_conflict_only_beneath_one_from_after_the_restore(back_first):
    assert run_script(partial(rejoin_in_the_middle_of_a_refill, back_first), Layout()).offences == []


def test_a_write_that_a_refill_lost_is_no_conflict_once_its_replacement_has_been_collected():
    assert holds(partial(rejoin_in_the_middle_of_a_refill, True, collected=True), Layout())


async def fail_back_in_the_middle_of_a_refill(world, clients, faults, operator):
    """West lists its first edit while it may not ask east, and is lost. East has the second, and then deletes it."""
    faults.loses_data, east = True, world.storage.sites["east"]
    [rows], [theirs] = world.storage.sites["west"].rows, east.rows
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    first, second = [await write(clients, PAGE, "west") for _ in range(2)]
    await until(lambda: second in theirs.tables.revisions)
    await asyncio.sleep(2)
    with mock.patch.object(backlog, "settle_absent_rows", partial(settle_only_through, first)):
        rows.restore(backup)
        await until(lambda: first in rows.tables.losses)
        assert (await operator.order(Failover("east"))).outcome == "done"
    await write(clients, PAGE, deleted=True)
    await until(lambda: second not in theirs.tables.revisions)
    assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert [(line.version, line.state) for line in east.findings(each=True) if line.is_loss] == [(first, "removed")]


def test_a_write_that_a_refill_lost_is_no_conflict_if_a_failover_brings_its_replacement_back():
    assert run_script(fail_back_in_the_middle_of_a_refill, Layout()).offences == []


async def miss_a_row_before_the_restore_is_announced(world, clients, faults, operator):
    faults.loses_data, west = True, world.storage.sites["west"]
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(2)
    site, backup = world.services["west-auditor-0"]._site, copy.deepcopy(west.rows[0].tables)
    first, second = [await write(clients, PAGE, "west") for _ in range(2)]
    await asyncio.sleep(0.2)
    west.rows[0].restore(backup)
    missed = settle_absent_rows(site, site.stores.cells[0], [Intent(PAGE, first)], with_peer=False)
    await world.ask("west-auditor-0", missed, 10)
    assert [line.restored_at >= second for line in west.findings(each=True) if line.version == first] == [True]


def test_a_loss_that_is_found_ahead_of_the_announcement_is_dated_by_the_journal():
    assert run_script(miss_a_row_before_the_restore_is_announced, Layout()).offences == []


async def refill_a_bare_put_and_a_carried_one(world, clients, faults, operator):
    """East is fenced, so only the journal can give anything back. It has the second put, and takes a moment."""
    faults.loses_data, west = True, world.storage.sites["west"]
    [rows] = west.rows
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(2)
    backup = copy.deepcopy(rows.tables)
    bare = await clients.write(replace(clients.new_put(FILE), padding=2_000), "west")
    carried = await clients.write(replace(clients.new_put(FILE), padding=0), "west")
    assert (bare.carried, carried.carried) == (False, True)
    await asyncio.sleep(2)
    fetch = parcels.fetch_parcels

    async def fetch_slowly(*arguments, **options):
        await asyncio.sleep(1)
        return await fetch(*arguments, **options)

    with mock.patch.object(parcels, "fetch_parcels", fetch_slowly):
        rows.restore(backup)
        await until(rows.serves)
    assert (await clients.read(FILE, "west")).found.version == carried.version
    assert west.findings(each=True) == []


def test_a_refill_lists_no_put_that_a_carried_one_has_replaced():
    assert run_script(refill_a_bare_put_and_a_carried_one, Layout(carry_bytes=1_000)).offences == []
