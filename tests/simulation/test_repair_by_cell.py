"""A repair goes cell by cell, and a shard that is down at either site holds up no other."""

import asyncio
from collections import Counter
from functools import partial

import pytest
from steps import until, write

from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.ledger import Ledger
from siteswitch.protocol.operations import Failover, Reconcile, Rejoin
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SHARDS = 3
KEYS = [*PAGES, *FILES]


def database(world, site, shard):
    servers = world.storage.sites[site].servers
    return [servers["rows"][shard], *servers["casebook"][shard : shard + 1]]


def still_open(world):
    return {finding.key for finding in world.storage.sites["west"].findings() if finding.state == "open"}


async def write_plainly(clients, keys):
    for key in keys:
        await write(clients, key, links=())


async def lose_every_key(clients, faults, operator, keys=KEYS):
    with faults.lagging("rows", 60):
        await write_plainly(clients, keys)
        await asyncio.sleep(1)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"lost": len(keys)}
    await asyncio.sleep(3)


async def rejoin_without_a_shard(site, mishap, world, clients, faults, operator):
    await lose_every_key(clients, faults, operator)
    stuck = {key for key in KEYS if key_hash(key) % SHARDS == 1}
    with (faults.hung if mishap == "hangs" else faults._down)(database(world, site, 1)):
        rejoin = asyncio.create_task(operator.order(Rejoin("east"), 400))
        await asyncio.sleep(15)
        assert still_open(world) == stuck
        for key in set(KEYS) - stuck:
            assert (await clients.read(key, "west")).outcome == "found"
    await rejoin
    await asyncio.sleep(5)
    assert (await operator.order(Rejoin("east"), 100)).outcome == "done"
    assert not still_open(world)


@pytest.mark.parametrize("mishap", ["is down", "hangs"])
@pytest.mark.parametrize("site", ["east", "west"])
def test_the_other_shards_are_repaired_while_one_is_down(site, mishap):
    assert run_script(partial(rejoin_without_a_shard, site, mishap), Layout(shards=SHARDS)).offences == []


async def rejoin_while_a_shard_waits_to_be_promoted(world, clients, faults, operator):
    stuck = {key for key in KEYS if key_hash(key) % SHARDS == 1}
    with faults.lagging("rows", 30):
        await write_plainly(clients, KEYS)
        await asyncio.sleep(1)
        with faults._down(database(world, "west", 1)):
            with faults.stopped("east"):
                assert (await operator.order(Failover("west"), 60)).outcome == "needs_attention"
            world.storage.weather.lag_seconds["rows"] = 0
            await asyncio.sleep(3)
            rejoin = await operator.order(Rejoin("east"), 100)
            assert (rejoin.outcome, rejoin.counts) == ("needs_attention", {"restored": len(KEYS) - len(stuck)})
            assert "shard 1 cannot be repaired" in rejoin.reason
            assert world.state().sites["east"].standing == "rejoining"
    await asyncio.sleep(15)
    assert (await operator.order(Rejoin("east"), 100)).outcome == "done"
    assert {(await clients.read(key, site)).outcome for key in KEYS for site in ("east", "west")} == {"found"}


def test_the_shards_that_have_been_reported_are_repaired_while_one_has_not():
    assert run_script(rejoin_while_a_shard_waits_to_be_promoted, Layout(shards=SHARDS)).offences == []


async def repair_pages_whose_file_comes_late(world, clients, faults, operator):
    with faults.lagging("content", 1000), faults.lagging("blobs", 1000):
        await write(clients, FILES[0])
        for page in PAGES:
            await write(clients, page, links=(FILES[0],))
        await asyncio.sleep(1)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"dangling": len(PAGES) + 1}
    await asyncio.sleep(3)
    calls = Counter()

    async def hold(label):
        if world.loop.current.place == "west":
            calls[label] += 1
            await asyncio.sleep(3 if label == "blobs.put" else 0)

    usual, world.storage.weather.hold = world.storage.weather.hold, hold
    rejoin = asyncio.create_task(operator.order(Rejoin("east")))
    await until(lambda: calls["blobs.put"])
    await asyncio.sleep(2)
    assert still_open(world) == {*PAGES, FILES[0]}
    assert (await rejoin).counts == {"restored": len(PAGES) + 1}
    world.storage.weather.hold = usual


def test_a_page_stays_open_until_the_file_that_it_lists_is_back():
    assert run_script(repair_pages_whose_file_comes_late, Layout(auditors=2)).offences == []


async def order_repairs_with_nothing_to_do(world, clients, faults, operator):
    await asyncio.sleep(3)
    trip = world.layout.round_trip_seconds
    for order, most_trips in ((Reconcile(), 4), (Rejoin("west"), 18)):
        ended = await operator.order(order)
        assert (ended.outcome, ended.seconds < most_trips * trip) == ("done", True), ended


def test_with_nothing_to_repair_there_is_no_fixed_wait():
    assert run_script(order_repairs_with_nothing_to_do, Layout(), 0).offences == []


async def count_what_a_failover_decodes(world, clients, faults, operator):
    feed, decoded = Ledger.feed, Counter()

    def counted(ledger, entries):
        batch = feed(ledger, entries)
        decoded[world.loop.current.name] += len(batch.committed)
        return batch

    Ledger.feed = counted  # The script has a process of its own.
    await asyncio.sleep(2)
    keys = [("page", f"more-{number}") for number in range(200)]
    await lose_every_key(clients, faults, operator, keys)
    assert len(keys) <= decoded["west-auditor-0"] < 1.2 * len(keys)


def test_an_auditor_decodes_each_write_once_to_follow_promote_and_report_all_its_cells():
    assert run_script(count_what_a_failover_decodes, Layout(shards=SHARDS), 0).offences == []


async def rejoin_through_one_timeout(site, after_s, world, clients, faults, operator):
    await lose_every_key(clients, faults, operator)
    with faults.lagging("blobs", 35):
        rejoin = asyncio.create_task(operator.order(Rejoin("east"), 400))
        await asyncio.sleep(after_s)
        with faults.hung(database(world, site, 1)):
            await asyncio.sleep(14)
        assert (await rejoin).outcome == "done"
    assert not still_open(world)


@pytest.mark.parametrize(("site", "after_s"), [("west", 0), ("west", 0.5), ("east", 0.5)])
def test_a_shard_that_has_timed_out_is_asked_again(site, after_s):
    assert run_script(partial(rejoin_through_one_timeout, site, after_s), Layout(shards=SHARDS)).offences == []
