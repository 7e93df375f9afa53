"""Hooks run in their order, and those that hold requests are always followed by those that release them."""

import asyncio
import json
from functools import partial

import pytest
from msgspec.structs import replace
from steps import holds, until, write

from siteswitch.config import Hook
from siteswitch.controller import hooks
from siteswitch.protocol.operations import Abort, Failover, Rehearse, Switch
from siteswitch.runtime import clock
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


def install(world, **named):
    """Each hook's command is its name, how long it takes and how it ends. Returns the log of their beginnings."""
    log = []

    async def execute(command, event, *_):
        log.append((command[0], json.loads(event)["writer"]))
        await asyncio.sleep(command[1])
        return command[2], ""

    hooks._execute = execute
    world.events.tripwires["Yield"] = lambda: log.append("fence")
    for name, (when, seconds, succeeds, order) in named.items():
        types = ["switch", "failover", "rehearse"]
        world.config.hooks[name] = Hook([when], types, [name, seconds, succeeds], timeout_s=600, order=order)
    return log


async def hold(world, clients, faults, operator):
    log = install(world, release=("resume", 1, True, 0), second=("pause", 1, True, 2), first=("pause", 2, True, 1))
    switch = await operator.order(Switch("west"))
    world.config.hooks.clear()
    assert log == [("first", "east"), ("second", "east"), "fence", ("release", "west")]
    assert (switch.outcome, switch.write_pause_seconds) == ("done", pytest.approx(4.2, abs=0.3))


async def fail_to_hold(how, world, clients, faults, operator):
    first = "pause", 100 if how == "hangs" else 2, how != "fails", 0
    log = install(world, first=first, second=("pause", 0, True, 1), release=("resume", 0, True, 0))
    order = asyncio.create_task(operator.order(Switch("west", max_pause_s=10)))
    await until(lambda: log)
    if how == "is aborted":
        assert (await operator.order(Abort())).outcome == "done"
    elif how == "loses its site":
        with faults.stopped("west"):
            await until(lambda: ("release", "east") in log)
    switch = await order
    world.config.hooks.clear()
    assert (switch.outcome, log[-1], "fence" in log) == ("aborted", ("release", "east"), False)
    assert (("second", "east") in log) == (how == "is aborted")
    assert how == "loses its site" or 1.9 < switch.write_pause_seconds < 10
    await write(clients)


@pytest.mark.parametrize("how", ["fails", "hangs", "is aborted", "loses its site"])
def test_a_switch_that_does_not_fence_releases_the_requests(how):
    assert run_script(partial(fail_to_hold, how), Layout()).offences == []


async def lose_the_controller_while_holding(world, clients, faults, operator):
    log = install(world, hold=("pause", 2, True, 0), release=("resume", 0, True, 0))
    order = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: log)
    world.kill("west-controller-0")
    world.start("west-controller-0")
    assert ((await order).outcome, log[-2:]) == ("done", ["fence", ("release", "west")])
    world.config.hooks.clear()


async def count_the_hold_that_nobody_tended(world, clients, faults, operator, dies_after_s=1.5, away_s=5):
    log = install(world, hold=("pause", 2, True, 0), release=("resume", 0, True, 0))
    order = asyncio.create_task(
        operator.order(Switch("west", accept_untried="east-controller-0" not in world.services))
    )
    await until(lambda: log)
    held_at = clock.now()
    await asyncio.sleep(dies_after_s)
    world.kill("west-controller-0")
    await asyncio.sleep(away_s)
    world.start("west-controller-0")
    await until(lambda: log[-1][0] == "release")
    held_s = clock.now() - held_at
    if not (switch := await order):  # The operator has stopped waiting.
        await asyncio.sleep(10)
        [switch] = await world.ask("west-controller-0", world.services["west-controller-0"].history(1), 10)
    assert switch.write_pause_seconds == pytest.approx(held_s, abs=0.5)
    world.config.hooks.clear()


async def count_a_hold_that_had_just_begun(world, clients, faults, operator):
    await count_the_hold_that_nobody_tended(world, clients, faults, operator, dies_after_s=0)


async def count_a_hold_of_six_minutes(world, clients, faults, operator):
    world.kill("east-controller-0")
    await count_the_hold_that_nobody_tended(world, clients, faults, operator, away_s=360)
    world.start("east-controller-0")


def test_a_hold_is_counted_though_its_controller_stays_away_for_six_minutes(monkeypatch):
    monkeypatch.setattr("siteswitch_lab.simulation.world._DRIFT", 0)  # It would add up to seconds.
    assert run_script(count_a_hold_of_six_minutes, Layout()).offences == []


async def rehearse_a_slow_release(world, clients, faults, operator):
    install(world, release=("resume", 8, True, 0))
    rehearsal = await operator.order(Rehearse("west", max_pause_s=4))
    world.config.hooks.clear()
    assert (rehearsal.outcome, "more than the 4 s allowed" in rehearsal.reason) == ("needs_attention", True)


async def lose_a_rehearsal_s_controller(world, clients, faults, operator):
    log = install(world, hold=("pause", 2, True, 0), release=("resume", 0, True, 0))
    order = asyncio.create_task(operator.order(Rehearse("west")))
    await until(lambda: log)
    world.kill("west-controller-0")
    world.start("west-controller-0")
    assert ((await order).outcome, log[-1]) == ("aborted", ("release", "east"))
    world.config.hooks.clear()


async def lose_the_new_site_before_it_releases(world, clients, faults, operator):
    log = install(world, hold=("pause", 0, True, 0), slow=("resume", 2, True, 0), release=("resume", 0, True, 1))
    order = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: ("slow", "west") in log)
    with faults.stopped("west"):
        assert (await operator.order(Failover("east"))).writer == "east"
        await until(lambda: ("release", "east") in log)
    await order
    world.config.hooks.clear()


async def lose_touch_with_a_rehearsal(world, clients, faults, operator):
    log = install(world, hold=("pause", 8, True, 0), release=("resume", 0, True, 0))
    world.config.hooks["hold"] = replace(world.config.hooks["hold"], timeout_s=10)
    order = asyncio.create_task(operator.order(Rehearse("west")))
    await until(lambda: log)
    await asyncio.sleep(1)
    with faults.stopped("west"):
        await asyncio.sleep(9)
        log.clear()
        await asyncio.sleep(10)
        assert log == [("release", "east")]
    await order
    world.config.hooks.clear()


async def restart_the_controller_without_its_database(world, clients, faults, operator):
    log = install(world, hold=("pause", 3, True, 0), release=("resume", 0, True, 0))
    order = asyncio.create_task(operator.order(Switch("west", max_pause_s=10)))
    await until(lambda: log)
    await asyncio.sleep(1)
    servers = world.storage.sites["west"].servers
    with faults._down(servers["rows"] + servers["casebook"]):
        world.kill("west-controller-0")
        world.start("west-controller-0")
        await asyncio.sleep(20)
        assert log[-1] == ("release", "east")
    await order
    world.config.hooks.clear()


async def rehearse_as_a_dry_run(world, clients, faults, operator):
    log = install(world, hold=("pause", 0, True, 0), release=("resume", 0, True, 0))
    assert ((await operator.order(Rehearse("west", dry_run=True))).outcome, log) == ("done", [])
    world.config.hooks.clear()


async def refuse_a_move_at_a_site_that_is_cut_off(world, clients, faults, operator):
    log = install(world, dns=("after", 0, True, 0))
    with faults.isolated("east"):
        await operator.order(Failover("west"))
        desk = world.services["east-controller-0"]
        await world.ask("east-controller-0", desk.start("back", Switch("east"), "", only_copy=True), 10)
        await asyncio.sleep(10)
        switch = await world.ask("east-controller-0", desk.watch("back", 0, 0), 10)
    world.config.hooks.clear()
    assert (switch.outcome, switch.writer, log) == ("refused", None, [("dns", "west"), ("dns", None)])


async def take_long(world, clients, faults, operator):
    install(world, warm=("before", 70, True, 0))
    switch = await operator.order(Switch("west"), 200)
    failover = await operator.order(Failover("east"), 200)
    world.config.hooks.clear()
    assert (switch.outcome, switch.hooks[0].succeeded) == ("done", True)
    assert (failover.outcome, failover.hooks[0].detail) == ("done", "it did not end within 60 s")


async def rehearse_a_failing_hook(world, clients, faults, operator):
    outcomes = {"before": "refused", "pause": "aborted"}
    for when in ("before", "pause", "resume", "after", "abort"):
        install(world, broken=(when, 0, False, 0))
        rehearsal = await operator.order(Rehearse("west"))
        assert rehearsal.outcome == outcomes.get(when, "needs_attention")
        assert f"The {when} hook broken failed" in rehearsal.reason
    world.config.hooks["broken"].operations.remove("rehearse")
    assert (await operator.order(Rehearse("west"))).outcome == "done"
    world.config.hooks.clear()


@pytest.mark.parametrize(
    "script",
    [
        hold,
        lose_the_controller_while_holding,
        count_the_hold_that_nobody_tended,
        take_long,
        rehearse_a_failing_hook,
        rehearse_a_slow_release,
        count_a_hold_that_had_just_begun,
        lose_a_rehearsal_s_controller,
        lose_the_new_site_before_it_releases,
        lose_touch_with_a_rehearsal,
        restart_the_controller_without_its_database,
        rehearse_as_a_dry_run,
        refuse_a_move_at_a_site_that_is_cut_off,
    ],
)
def test_hooks(script):
    assert run_script(script, Layout()).offences == []


async def release_after_the_hold_has_ended(world, clients, faults, operator):
    """As deploy/haproxy-hold.cfg has it, the hold ends by itself after the order's `max_pause_s`."""
    install(world, hold=("pause", 0, True, 0), release=("resume", 8, True, 0))
    switch = await operator.order(Switch("west", max_pause_s=4))
    world.config.hooks.clear()
    assert switch.writer == "west"
    return switch.write_pause_seconds == pytest.approx(4, abs=0.5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/pause-left-out-part-of-a-hold.md")
def test_the_reported_pause_ends_with_the_hold_though_the_resume_hook_is_slow():
    assert holds(release_after_the_hold_has_ended, Layout())
