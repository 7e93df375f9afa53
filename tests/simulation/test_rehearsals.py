"""A rehearsal finds what would spoil a switch, and disturbs nothing."""

import asyncio
from functools import partial

import pytest
from steps import FILE, PAGE, until, write

from siteswitch.protocol.operations import Failover, Rehearse, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def rehearse_under_load(world, clients, faults, operator):
    await write(clients, PAGE)
    load, epoch = asyncio.create_task(clients.run()), world.state().epoch
    await asyncio.sleep(3)
    rehearsals = [await operator.order(Rehearse("west")) for _ in range(3)]
    load.cancel()
    assert [(each.outcome, each.writer, each.epoch) for each in rehearsals] == [("done", "east", epoch)] * 3
    steps = {step.name: step.done for step in rehearsals[0].steps}
    assert list(steps) == ["check", "try each kind of write", "drain", "compare reads"]
    assert steps["compare reads"] > 0
    assert not any(entry.state and entry.state.hold for entry in world.disks["east-keeper-0"].entries(0))
    history = await world.ask("east-controller-0", world.services["east-controller-0"].history(10), 5)
    assert [each.outcome for each in history] == ["done"] * 3
    assert (await operator.order(Rehearse("east"))).outcome == "refused"
    assert (await operator.order(Switch("west"))).outcome == "done"


def test_a_rehearsal_holds_no_write_opens_no_epoch_and_goes_into_history():
    assert run_script(rehearse_under_load, Layout(shards=2)).offences == []


async def rehearse_behind_a_lag(world, clients, faults, operator):
    with faults.lagging("blobs", 60):
        await write(clients, FILE)
        rehearsal = await operator.order(Rehearse("west", drain_timeout_s=3))
    assert (rehearsal.outcome, "blobs did not catch up" in rehearsal.reason) == ("aborted", True)


def test_a_rehearsal_names_the_store_that_would_abort_a_switch():
    assert run_script(rehearse_behind_a_lag, Layout()).offences == []


async def rehearse_without_a_body(world, clients, faults, operator):
    version = await write(clients, FILE)
    await asyncio.sleep(3)
    blobs = world.storage.sites["west"].bodies["blobs"]
    kept = blobs.objects.pop((FILE, version))
    assert (await operator.order(Switch("west", dry_run=True))).outcome == "done"
    rehearsal = await operator.order(Rehearse("west"))
    blobs.objects[FILE, version] = kept
    assert (rehearsal.outcome, f"{FILE[1]!r} is missing" in rehearsal.reason) == ("needs_attention", True)


def test_a_rehearsal_finds_a_key_that_only_the_writer_can_read():
    assert run_script(rehearse_without_a_body, Layout()).offences == []


async def move_during_a_rehearsal(move, world, clients, faults, operator):
    with faults.lagging("blobs", 8):
        await write(clients, FILE)
        rehearsal = asyncio.create_task(operator.order(Rehearse("west")))
        await until(lambda: world.services["west-scribe-0"]._moves)
        moved = await operator.order(move("west"))
    assert moved.outcome == "done"
    assert move is Switch or moved.writes_open_seconds < 2
    assert (await rehearsal).outcome in (("refused",) if move is Failover else ("refused", "done"))


@pytest.mark.parametrize("move", [Switch, Failover])
def test_no_move_waits_for_a_rehearsal(move):
    assert run_script(partial(move_during_a_rehearsal, move), Layout()).offences == []
