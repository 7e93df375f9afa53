"""A body store goes back in time, or falls silent, while others rely on its watermark."""

import asyncio
import copy
from functools import partial

import pytest
from steps import holds, until

from siteswitch.protocol.operations import Failover, Switch
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

FILES = [("media", f"new-{number:03}") for number in range(200)]


async def write(clients, keys):
    attempts = await asyncio.gather(*(clients.write(clients.new_put(key), "east") for key in keys))
    assert all(attempt.outcome == "acknowledged" for attempt in attempts)
    return [(attempt.change.key, attempt.version) for attempt in attempts]


def snapshot(store):
    """Returns what restores it."""
    return partial(vars(store).update, {name: copy.copy(part) for name, part in vars(store).items()})


async def restore_into_a_failover(auditor_runs, world, clients, faults, operator):
    faults.loses_data = True
    west = world.storage.sites["west"]
    await write(clients, [("media", f"earlier-{number}") for number in range(150)])
    await asyncio.sleep(4)
    restore = snapshot(west.bodies["blobs"])
    await write(clients, FILES)
    await asyncio.sleep(4)
    if not auditor_runs:
        world.kill("west-auditor-0")
    with faults.stopped("east"):
        with faults._down(west.servers["blobs"]):
            await asyncio.sleep(1)
            failover = asyncio.create_task(operator.order(Failover("west")))
            await asyncio.sleep(5)
            restore()
        operation = await failover
        assert (operation.outcome, operation.complete, operation.counts) == ("done", True, {"dangling": len(FILES)})
    world.start("west-auditor-0")


@pytest.mark.parametrize("auditor_runs", [False, True])
@pytest.mark.parametrize("shards", [1, 2])
def test_a_report_lists_the_files_of_a_store_that_is_restored_during_the_failover(shards, auditor_runs):
    assert run_script(partial(restore_into_a_failover, auditor_runs), Layout(shards=shards), 0).offences == []


async def restore_under_a_switch(world, clients, faults, operator):
    faults.loses_data = True
    blobs = world.storage.sites["west"].bodies["blobs"]
    await asyncio.sleep(2)
    restore = snapshot(blobs)
    objects = await write(clients, FILES[:20])
    await asyncio.sleep(3)
    world.events.tripwires["Yield"] = restore
    assert (await operator.order(Switch("west"))).outcome == "aborted"
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert set(objects) <= blobs.objects.keys()


def test_a_switch_does_not_open_on_files_that_went_back_after_it_had_checked_them():
    assert run_script(restore_under_a_switch, Layout(), 0).offences == []


async def fail_beacons_beside_a_frozen_shard(world, clients, faults, operator):
    west = world.storage.sites["west"]
    frozen, *others = west.rows

    async def fail(*_):
        raise StoreError("no answer")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(frozen, "advance", fail)
        objects = await write(clients, FILES[:64])
        await asyncio.sleep(3)
        last = max(version for _, version in objects)
        with faults._down(west.servers["blobs"]):
            await asyncio.sleep(2)
        for _ in range(100):
            assert min(min(rows.tables.marks["blobs"]) for rows in others) >= last
            await asyncio.sleep(0.02)


def test_a_failed_beacon_takes_no_shard_back_to_the_mark_of_the_slowest():
    assert run_script(fail_beacons_beside_a_frozen_shard, Layout(shards=16), 0).offences == []


async def restore_a_shard_that_has_been_reported_on(world, clients, faults, operator):
    faults.loses_data = True
    west = world.storage.sites["west"]
    first, second = west.rows
    await asyncio.sleep(2)
    backup = copy.deepcopy(first.tables)
    await write(clients, FILES[:20])
    await asyncio.sleep(3)

    async def fail(*_, **__):
        raise StoreError("no answer")

    with faults.stopped("east"), pytest.MonkeyPatch.context() as patch:
        patch.setattr(second, "losses", fail)  # Only its report needs that.
        failover = asyncio.create_task(operator.order(Failover("west")))
        await asyncio.sleep(4)
        first.restore(backup)
        patch.undo()
        operation = await failover
        assert (operation.outcome, operation.complete) == ("needs_attention", False)


def test_a_report_is_not_complete_if_one_shard_goes_back_while_it_waits_for_another():
    assert run_script(restore_a_shard_that_has_been_reported_on, Layout(shards=2), 0).offences == []


async def go_back_under_the_watermarks_write(emptied, world, clients, faults, operator):
    faults.loses_data = True
    blobs = world.storage.sites["west"].bodies["blobs"]
    await write(clients, [("media", f"earlier-{number}") for number in range(150)])
    await asyncio.sleep(3)
    restore = blobs.wipe if emptied else snapshot(blobs)
    objects, set_beacon = await write(clients, FILES[:5]), blobs.set_beacon
    await asyncio.sleep(4)

    async def restore_first(version, name=""):
        if name == "-shard-1":
            del blobs.set_beacon
            restore()
        await set_beacon(version, name)

    blobs.set_beacon = restore_first
    await asyncio.sleep(10)
    assert "set_beacon" not in vars(blobs)
    assert set(objects) <= blobs.objects.keys()


@pytest.mark.parametrize("emptied", [False, True])
def test_a_store_that_goes_back_just_as_its_watermark_is_written_is_refilled(emptied):
    assert run_script(partial(go_back_under_the_watermarks_write, emptied), Layout(), 0).offences == []


async def lose_a_body_in_an_instant(world, clients, faults):
    faults.loses_data = True
    [rows], blobs = world.storage.sites["west"].rows, world.storage.sites["west"].bodies["blobs"]
    await asyncio.sleep(3)
    echo = await blobs.beacon("-shard-1-echo")
    while echo == await blobs.beacon("-shard-1-echo"):
        await asyncio.sleep(0.01)
    restore, [object_] = snapshot(blobs), await write(clients, FILES[:1])
    await until(lambda: min(rows.tables.marks["blobs"]) >= object_[1])
    restore()
    return blobs, object_


async def go_back_for_an_instant(is_read, world, clients, faults, operator):
    blobs, object_ = await lose_a_body_in_an_instant(world, clients, faults)
    await asyncio.sleep(10)
    # Only the bodies themselves show such a restore, so the watermark still covers this one.
    assert object_ not in blobs.objects
    if is_read:
        read = await clients.read(object_[0], "west")
        assert read.found.version == object_[1]
    else:
        assert (await operator.order(Switch("west"))).outcome == "done"
    await until(lambda: object_ in blobs.objects)
    assert (await clients.read(object_[0], "west")).found.version == object_[1]


@pytest.mark.parametrize("is_read", [False, True], ids=["by a move", "by a read"])
def test_a_body_that_a_restore_took_within_a_second_of_its_snapshot_is_found_missing_and_copied_back(is_read):
    assert run_script(partial(go_back_for_an_instant, is_read), Layout()).offences == []


async def ask_for_the_status_after_an_instant_s_restore(world, clients, faults, operator):
    """Whether the body is back, or else counted as at risk."""
    blobs, object_ = await lose_a_body_in_an_instant(world, clients, faults)
    assert object_ not in blobs.objects
    await asyncio.sleep(10)
    status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 5)
    return object_ in blobs.objects or status.at_risk_keys != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/store-goes-back-under-its-watermark.md")
def test_status_counts_no_body_as_safe_that_a_restore_took_within_a_second_of_its_snapshot():
    assert holds(ask_for_the_status_after_an_instant_s_restore, Layout())


async def switch_after_an_instant_s_restore(world, clients, faults, operator):
    """Whether writes open only with the body there."""
    blobs, object_ = await lose_a_body_in_an_instant(world, clients, faults)
    assert object_ not in blobs.objects
    await asyncio.sleep(3)
    switch = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: switch.done() or world.state().writer == "west")
    is_safe = object_ in blobs.objects or world.state().writer == "east"
    await switch
    return is_safe


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/store-goes-back-under-its-watermark.md")
def test_no_switch_opens_without_a_body_that_a_restore_took_within_a_second_of_its_snapshot():
    assert holds(switch_after_an_instant_s_restore, Layout())
