"""A switch ends in one way only, whichever scribe freezes or restarts."""

import asyncio
import contextlib
from functools import partial

import pytest
from steps import write

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.moves import Inquire, Prepare, Seize
from siteswitch.protocol.messages.scribes import Intend
from siteswitch.protocol.operations import Abort, Switch
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def freeze_the_heir_until_the_switch_has_ended(world, clients, faults, operator):
    world.events.tripwires["Inherit"] = lambda: world.loop.after(0.05, world.loop.outside, world.loop.pause, heir)
    heir = world.process("west-scribe-0")
    assert (await operator.order(Switch("west"))).outcome == "aborted"
    world.loop.resume(heir)
    await asyncio.sleep(3)
    await write(clients, FILES[0], "east")


def test_a_switch_that_was_called_aborted_does_not_go_on_when_its_scribe_wakes():
    assert run_script(freeze_the_heir_until_the_switch_has_ended, Layout()).offences == []


async def freeze_the_old_scribe_at_the_fence(world, clients, faults, operator):
    scribe = world.process("east-scribe-0")
    world.events.tripwires["Yield"] = lambda: world.loop.pause(scribe)
    world.loop.after(3.5, world.loop.outside, world.loop.resume, scribe)
    switch = await operator.order(Switch("west", max_pause_s=2))
    seconds = {step.name: step.seconds for step in switch.steps}
    assert switch.outcome == "aborted"
    assert switch.write_pause_seconds < switch.seconds - seconds["drain"] - seconds["check"] / 2


def test_an_aborted_switch_does_not_count_its_check_as_a_pause():
    assert run_script(freeze_the_old_scribe_at_the_fence, Layout(round_trip_seconds=0.25)).offences == []


async def restart_the_old_scribe_before_the_heir_wakes(world, clients, faults, operator):
    heir, call = world.process("west-scribe-0"), world.network.call

    async def unless_frozen(node, message, timeout_s):
        if node == heir.name and not heir.running:
            await asyncio.sleep(timeout_s)
            raise Unreachable(node)
        return await call(node, message, timeout_s)

    world.network.call = unless_frozen
    world.events.tripwires["Inherit"] = lambda: world.loop.after(0.05, world.loop.outside, world.loop.pause, heir)
    assert (await operator.order(Switch("west"))).outcome == "aborted"
    world.kill("east-scribe-0")
    world.start("east-scribe-0")
    await asyncio.sleep(3)
    world.loop.resume(heir)
    await asyncio.sleep(3)
    assert operator.writer == "east"


def test_an_aborted_switch_stays_aborted_though_the_old_scribe_forgets_it():
    assert run_script(restart_the_old_scribe_before_the_heir_wakes, Layout()).offences == []


async def follow_a_move_at_a_scribe_that_has_restarted(world, clients, faults, operator):
    call = partial(world.network.call, "west-scribe-0")
    with contextlib.suppress(Unreachable):
        await world.ask("west-web-0", call(Seize("begun", (), None, "seal", begun=True), 2), 3)
    assert await world.ask("west-web-0", call(Inquire("begun"), 2), 3) is None


def test_a_scribe_that_has_restarted_does_not_begin_a_move_again():
    assert run_script(follow_a_move_at_a_scribe_that_has_restarted, Layout()).offences == []


async def time_the_pause_of_a_switch_whose_heir_freezes(max_pause_s, world, clients, faults, operator):
    while (await world.ask("east-web-0", world.network.call("east-scribe-0", Intend([]), 2), 3)).answer != "yes":
        await asyncio.sleep(0.1)  # The first epoch is not open yet, which is no part of the pause.
    heir = world.process("west-scribe-0")
    world.events.tripwires["Yield"] = lambda: world.loop.pause(heir)
    switch = asyncio.create_task(operator.order(Switch("west", max_pause_s, drain_timeout_s=10)))
    refused_at = []
    while not switch.done():
        probe = world.network.call("east-scribe-0", Intend([]), 2)
        if (await world.ask("east-web-0", probe, 3)).answer != "yes":
            refused_at.append(world.loop.now)
        await asyncio.sleep(0.005)
    world.events.tripwires.clear()
    world.loop.resume(heir)
    pause_s = refused_at[-1] - refused_at[0] if refused_at else 0
    assert switch.result().outcome == "aborted"
    assert pause_s <= max_pause_s
    assert switch.result().write_pause_seconds == pytest.approx(pause_s, abs=0.05)


@pytest.mark.parametrize("max_pause_s", [0.9, 1, 1.3, 2])
def test_an_aborted_switch_keeps_to_its_pause_on_a_slow_link_and_says_how_long_it_was(max_pause_s):
    script = partial(time_the_pause_of_a_switch_whose_heir_freezes, max_pause_s)
    assert run_script(script, Layout(round_trip_seconds=0.25)).offences == []


async def restart_the_heir_after_it_has_opened(world, clients, faults, operator):
    controller = world.process("west-controller-0")
    world.events.tripwires["Inherit"] = lambda: world.loop.after(
        0.001, world.loop.outside, world.loop.pause, controller
    )
    order = asyncio.create_task(operator.order(Switch("west")))
    while operator.writer != "west":
        await asyncio.sleep(0.1)
    await clients.write(clients.new_put(FILES[0]), "west")
    for name in ("west-scribe-0", "west-controller-0"):
        world.kill(name)
        world.start(name)
    await asyncio.sleep(0.2)
    await world.ask("west-web-0", world.network.call("west-scribe-0", Inquire("op1", cancel=True), 1), 2)
    assert (await order).outcome == "done"


def test_a_restarted_scribe_that_is_told_to_end_a_finished_switch_is_not_believed():
    assert run_script(restart_the_heir_after_it_has_opened, Layout()).offences == []


async def abort_between_the_drain_and_the_fence(world, clients, faults, operator):
    call, aborts = world.network.call, []

    async def abort_first(node, message, timeout_s):
        if isinstance(message, Prepare) and message.hold:  # The last call before the fence.
            aborts.append(world.loop.start(world.loop.outside, operator.order(Abort())))
            await asyncio.sleep(1)
        return await call(node, message, timeout_s)

    world.network.call = abort_first
    switch = await operator.order(Switch("west"))
    world.network.call = call
    abort = await aborts[0]
    assert "is being aborted" in abort.reason
    assert (switch.outcome, operator.writer) == ("aborted", "east")


def test_a_switch_that_abort_has_ended_does_not_fence():
    assert run_script(abort_between_the_drain_and_the_fence, Layout()).offences == []
