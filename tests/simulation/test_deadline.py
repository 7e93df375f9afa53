"""A failover answers within five minutes whatever hangs, and a shard that is down holds up no other."""

import asyncio
from functools import partial

import pytest

from siteswitch.config import Hook
from siteswitch.controller import hooks
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch.recovery.report.window import read_window
from siteswitch.replication.losses import lose_then_list
from siteswitch_lab.simulation.clients import FILES, PAGES, Change
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SHARDS = 3
KEYS = [*PAGES, *FILES, *(("page", f"more-{number}") for number in range(6))]


def keys_of(shard):
    return [key for key in KEYS if key_hash(key) % SHARDS == shard]


def database(world, shard):
    servers = world.storage.sites["west"].servers
    return [servers["rows"][shard], *servers["casebook"][shard : shard + 1]]


async def lines(world, operation):
    controller = "west-controller-0"
    desk = world.services[controller]
    found = await world.ask(controller, desk.findings(operation), 30)
    record, counts = await world.ask(controller, desk.report(operation), 30)
    assert sum(counts.values()) == len(found)
    return record, {line.key: line.finding for line in found}


async def fail_over_without_a_shard(shard, mishap, takeover, world, clients, faults, operator):
    down, others = keys_of(shard), [key for key in KEYS if key not in keys_of(shard)]
    for key in KEYS:
        await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(3)
    with faults.lagging("rows", 30):
        for key in (down[0], others[0]):
            assert (await clients.write(clients.new_put(key), "east")).outcome == "acknowledged"
        await asyncio.sleep(1)
        outage = faults.hung if mishap == "hangs" else faults._down
        with outage(database(world, shard)):
            assert (await clients.write(Change(1000, down[1], deleted=True), "east")).outcome == "acknowledged"
            east_is_gone = faults.stopped("east")
            east_is_gone.__enter__()
            began = world.loop.now
            failover = await operator.order(Failover("west"), 60)
            assert (failover.outcome, failover.complete) == ("needs_attention", False)
            assert f"shard {shard}" in failover.reason
            assert failover.writes_open_seconds < 6
            assert world.loop.now - began < 40
            if takeover:
                world.kill(scribe := world.state().scribe)
                await asyncio.sleep(4)
                world.start(scribe)
            for key in others[1:]:
                assert (await clients.write(clients.new_put(key), "west")).outcome == "acknowledged"
                assert (await clients.read(key, "west")).outcome == "found"
            assert (await clients.write(clients.new_put(down[2]), "west")).outcome != "acknowledged"
            _, listed = await lines(world, failover.id)
            assert (listed[others[0]], listed[down[0]]) == ("lost", "maybe_lost")
            assert (await operator.order(Rejoin("east"))).outcome == "refused"
        await asyncio.sleep(15)
        record, listed = await lines(world, failover.id)
        assert (record.complete, listed) == (True, {others[0]: "lost", down[0]: "lost", down[1]: "resurrected"})
        assert (await clients.read(down[1], "west")).outcome == "absent"
        assert (await clients.write(clients.new_put(down[2]), "west")).outcome == "acknowledged"
        east_is_gone.__exit__(None, None, None)
    assert (await operator.order(Rejoin("east"), 100)).outcome == "done"
    states = {f.key: f.state for f in world.storage.sites["west"].findings() if f.operation == failover.id}
    assert states == {others[0]: "restored", down[0]: "restored", down[1]: "removed"}


@pytest.mark.parametrize(
    ("shard", "mishap", "takeover"),
    [(0, "is down", False), (0, "hangs", True), (1, "hangs", False), (2, "is down", True)],
)
def test_a_shard_that_is_down_holds_up_no_other_and_is_reported_when_it_is_back(shard, mishap, takeover):
    script = partial(fail_over_without_a_shard, shard, mishap, takeover)
    assert run_script(script, Layout(shards=SHARDS, scribes=2, auditors=2)).offences == []


async def force_a_failover_without_a_shard(world, clients, faults, operator):
    down, up = keys_of(1), keys_of(0)
    with faults.lagging("rows", 30):
        await clients.write(clients.new_put(down[0]), "east")
        await asyncio.sleep(1)
        with faults.stopped("east"):
            with faults.hung(database(world, 1)):
                failover = await operator.order(Failover("west", confirm_down=("east",)), 60)
                assert (failover.writer, failover.counts) == ("west", {"maybe_lost": 1})
                assert (await clients.write(clients.new_put(up[0]), "west")).outcome == "acknowledged"
            await asyncio.sleep(10)
            assert (await lines(world, failover.id))[1] == {down[0]: "lost"}


def test_a_site_with_no_witness_fails_over_without_a_shard_too():
    assert run_script(force_a_failover_without_a_shard, Layout(shards=SHARDS, witness=False)).offences == []


async def fail_over_with_a_call_that_never_ends(label, named, world, clients, faults, operator):
    """No time limit of an adapter ends it, as with a store that is slow on each of a great many calls."""
    freed = asyncio.Event()

    async def hold(called):
        if called == label and world.loop.current.place == "west":
            await freed.wait()

    world.kill("west-auditor-0")  # So the writes stay above the watermarks.
    assert (await clients.write(clients.new_put(FILES[0]), "east")).outcome == "acknowledged"
    await asyncio.sleep(1)
    with faults.stopped("east"):
        world.storage.weather.hold, began = hold, world.loop.now
        failover = await operator.order(Failover("west"), 600)
        assert world.loop.now - began < 300
        assert (failover.outcome, failover.complete, failover.counts) == ("needs_attention", False, {"maybe_lost": 1})
        assert named in failover.reason
        assert (await lines(world, failover.id))[1] == {FILES[0]: "maybe_lost"}
        freed.set()
        world.start("west-auditor-0")
        await asyncio.sleep(10)
        record, listed = await lines(world, failover.id)
        assert (record.complete, listed) == (True, {FILES[0]: "dangling"})


@pytest.mark.parametrize(
    ("label", "named"), [("blobs.digests", "Writes have moved"), ("rows.holds", "has not opened writes")]
)
def test_a_failover_answers_in_five_minutes_whatever_hangs_and_its_report_is_refined_later(label, named):
    assert run_script(partial(fail_over_with_a_call_that_never_ends, label, named), Layout()).offences == []


async def delete_a_file_before_the_report_ends(world, clients, faults, operator):
    file = next(key for key in FILES if key in keys_of(0))
    with faults.hung(database(world, 1)):  # It holds the site's watermarks below the file.
        await clients.write(clients.new_put(file), "east")
        await asyncio.sleep(2)
        world.links.cuts += (cuts := [("east", "west"), ("west", "east"), ("east", "witness"), ("witness", "east")])
        failover = await operator.order(Failover("west"), 60)
        assert (await clients.write(Change(1000, file, deleted=True), "west")).outcome == "acknowledged"
        await asyncio.sleep(10)
    await asyncio.sleep(10)
    record, listed = await lines(world, failover.id)
    assert (record.complete, listed) == (True, {})
    world.links.heal(cuts)


def test_a_late_report_does_not_miss_the_bytes_of_a_key_that_has_been_deleted_since():
    assert run_script(delete_a_file_before_the_report_ends, Layout(shards=SHARDS)).offences == []


async def lose_a_new_write_before_the_report_ends(world, clients, faults, operator):
    key, auditor = keys_of(0)[0], "west-auditor-0"
    with faults.stopped("east"), faults.hung(database(world, 1)):
        await operator.order(Failover("west"), 60)
        replaced, _ = [await clients.write(clients.new_put(key), "west") for _ in range(2)]
        site, failover = world.services[auditor]._site, world.state().failover
        await world.ask(
            auditor, lose_then_list(site, [Loss(Intent(key, replaced.version), certain=False, moot=True)]), 10
        )
        await asyncio.sleep(1)
        reading = read_window(site, Share(0, SHARDS), failover, failover.since)
        assert key not in (await world.ask(auditor, reading, 10)).lost


def test_a_late_report_leaves_out_what_the_new_site_has_lost_of_its_own_writes():
    assert run_script(lose_a_new_write_before_the_report_ends, Layout(shards=SHARDS)).offences == []


async def fail_over_with_hooks_that_hang(timeouts, world, clients, faults, operator):
    async def hold(called):
        if called == "rows.holds" and world.loop.current.place == "west":
            await freed.wait()

    freed, hooks._execute = asyncio.Event(), lambda *_: asyncio.Event().wait()  # The script has its own process.
    world.config.hooks["first"] = Hook(["before"], command=["hang"], timeout_s=600)
    for order, timeout_s in enumerate(timeouts):
        world.config.hooks[f"hook-{order}"] = Hook(["after"], command=["hang"], timeout_s=timeout_s, order=order)
    world.kill("west-auditor-0")
    assert (await clients.write(clients.new_put(FILES[0]), "east")).outcome == "acknowledged"
    with faults.stopped("east"):
        world.storage.weather.hold, began = hold, world.loop.now
        failover = await operator.order(Failover("west"), 900)
        assert world.loop.now - began < 300 and failover.outcome == "needs_attention"
        assert sum(hook.seconds for hook in failover.hooks if hook.when == "after") >= min(sum(timeouts), 180) - 0.1
        freed.set()
        world.config.hooks.clear()
        world.start("west-auditor-0")


@pytest.mark.parametrize("timeouts", [(60, 60), (400,)])
def test_the_five_minutes_include_hooks_that_run_in_turn_or_may_take_longer(timeouts):
    assert run_script(partial(fail_over_with_hooks_that_hang, timeouts), Layout()).offences == []
