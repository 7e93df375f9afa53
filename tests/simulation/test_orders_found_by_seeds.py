"""Failures of switches and failovers that seeds found, or that follow from the same cause, each as a script."""

import asyncio
import contextlib
import itertools
from functools import partial

import pytest

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import Abort, Failover, Reconcile, Switch
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.messages.moves import Inquire, Seize
from siteswitch.protocol.messages.scribes import Intend
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def read_an_epoch_of_a_site_that_was_given_up_on(world, clients, faults, operator):
    """West's auditor gets no answer to `Peek`, so it reads east's writes while it still takes east for abandoned."""
    await operator.order(Failover("west"))
    await operator.order(Reconcile(give_up_on="east"))
    await asyncio.sleep(1)
    call, deaf = world.network.call, world.process("west-auditor-0")

    async def unless_deaf(node, message, timeout_s):
        if world.loop.current is deaf and isinstance(message, Peek):
            raise Unreachable(node)
        return await call(node, message, timeout_s)

    world.network.call = unless_deaf
    with faults.lagging("rows", 30):
        assert (await operator.order(Failover("east"))).outcome == "done"
        assert (await clients.write(clients.new_put(FILES[1]), "east")).outcome == "acknowledged"
        await asyncio.sleep(2)
    deaf = None


def test_an_auditor_does_not_give_up_on_the_writes_of_a_site_that_was_abandoned_before_them():
    outcome = run_script(read_an_epoch_of_a_site_that_was_given_up_on, Layout())
    assert outcome.offences == []
    assert [path for path in outcome.reached if path.startswith("finding:")] == []


def ask_in_turn(operator, first, then):
    names = itertools.chain([first], itertools.repeat(then))
    operator._choose_controller = lambda _: next(names)


async def give_one_order_to_two_controllers(world, clients, faults, operator):
    """The first is slow to check. The second cannot reach the blob store, so its own check would refuse."""
    first, second = (world.services[name]._site.stores.bodies["blobs"] for name in world.named("west", "controller"))
    beacons = first.beacon, second.beacon
    first.beacon, second.beacon = partial(slowly, first.beacon), fail
    ask_in_turn(operator, "west-controller-0", "west-controller-1")
    failover = await operator.order(Failover("west"))
    first.beacon, second.beacon = beacons
    del operator._choose_controller
    assert (failover.outcome, failover.controller) == ("done", "west-controller-0")


async def slowly(call, *arguments):
    await asyncio.sleep(1)
    return await call(*arguments)


async def fail(*_):
    raise StoreError


def test_an_order_that_reaches_two_controllers_is_run_by_one():
    assert run_script(give_one_order_to_two_controllers, Layout(controllers=2, round_trip_seconds=0.01)).offences == []


async def resend_past_a_frozen_controller(second, world, clients, faults, operator):
    """The second controller can reach neither the first nor its database."""
    first = world.process("west-controller-0")
    [casebook] = world.storage.sites["west"].servers["casebook"]
    world.loop.pause(first)
    ask_in_turn(operator, first.name, second)
    casebook.down += 1
    with faults.cut([("east", "west")]):
        failover = await operator.order(Failover("west"))
    casebook.down -= 1
    world.loop.resume(first)
    del operator._choose_controller
    await asyncio.sleep(5)
    assert failover.outcome == "unknown"


@pytest.mark.parametrize("second", ["east-controller-0", "west-controller-1"])
def test_a_resent_order_is_not_refused_by_a_controller_that_cannot_know_of_its_first_copy(second):
    assert run_script(partial(resend_past_a_frozen_controller, second), Layout(controllers=2)).offences == []


async def order_once_with_the_other_site_stopped(world, clients, faults, operator):
    ask_in_turn(operator, "east-controller-0", "east-controller-0")
    with faults.stopped("west"):
        await asyncio.sleep(3)
        assert (await operator.order(Switch("west"))).outcome == "refused"
    del operator._choose_controller
    history = await world.ask("east-controller-0", world.services["east-controller-0"].history(10), 5)
    assert [operation.outcome for operation in history] == ["refused"]


def test_the_only_copy_of_an_order_is_still_refused_and_recorded():
    assert run_script(order_once_with_the_other_site_stopped, Layout()).offences == []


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


async def fail_back_before_a_failover_has_opened_writes(world, clients, faults, operator):
    [rows] = world.storage.sites["west"].servers["rows"]
    world.events.tripwires["Promise"] = lambda: world.loop.pause(rows.process)
    first = asyncio.create_task(operator.order(Failover("west")))
    await asyncio.sleep(1.5)
    assert operator.writer == "west"
    await operator.order(Failover("east"))
    world.loop.resume(rows.process)
    assert (await first).outcome == "unknown"


def test_a_failover_that_was_overtaken_does_not_say_that_nothing_changed():
    assert run_script(fail_back_before_a_failover_has_opened_writes, Layout()).offences == []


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


async def lose_the_old_site_in_the_pause(world, clients, faults, operator):
    """A last write's row never leaves, so the switch cannot finish."""
    with contextlib.ExitStack() as disaster:
        [blobs] = world.storage.sites["east"].servers["blobs"]
        with faults.hung([blobs]):
            last = asyncio.create_task(clients.write(clients.new_put(FILES[0]), "east"))
            fenced = asyncio.Event()
            world.events.tripwires["Yield"] = lambda: world.loop.after(0, world.loop.outside, fenced.set)
            switch = asyncio.create_task(operator.order(Switch("west"), 70))
            await fenced.wait()
            disaster.enter_context(faults.lagging("rows", 30))
        assert (await last).outcome == "acknowledged"
        await asyncio.sleep(0.5)
        disaster.enter_context(faults.stopped("east"))
        failover = await operator.order(Failover("west"), 10)
        assert failover and failover.outcome == "done"
        await switch


def test_a_failover_does_not_wait_out_the_pause_of_a_switch_that_cannot_finish():
    assert run_script(lose_the_old_site_in_the_pause, Layout()).offences == []


async def abort_between_the_drain_and_the_fence(world, clients, faults, operator):
    call, aborts = world.network.call, []

    async def abort_first(node, message, timeout_s):
        if isinstance(message, Inquire) and node == "east-scribe-0" and world.loop.current.name == "west-scribe-0":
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
