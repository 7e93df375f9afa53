"""An order that meets another, is repeated or is taken over ends as it would have alone."""

import asyncio
import time
from functools import partial
from unittest.mock import patch

import pytest
from steps import FILE, until, write
from test_first_writes import once_open

from siteswitch.config import Hook
from siteswitch.controller import hooks
from siteswitch.protocol.messages.moves import Inquire, Prepare, Seize
from siteswitch.protocol.operations import Abort, Audit, Failover, Operation, Switch, _Note
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


def add_hook(world, seconds):
    """Returns the list of its calls. The simulator starts no programs."""
    calls = []

    async def execute(command, event, *_):
        calls.append(event)
        await asyncio.sleep(seconds)
        return True, ""

    hooks._execute = execute
    world.config.hooks["wait"] = Hook(when=["before"], command=["wait"], timeout_s=60)
    return calls


def restart(world, name):
    world.kill(name)
    world.start(name)


def has_step(world, site, step):
    runs = world.services[f"{site}-controller-0"]._runs.values()
    return any(one.name == step for run in runs for one in run.operation.steps)


def hung_bucket(world, faults):
    return faults.hung(world.storage.sites["west"].servers["blobs"])


async def abort_two_switches(world, clients, faults, operator):
    await asyncio.sleep(5)
    with faults.lagging("blobs", 25):
        await write(clients, FILE)
        switches = [asyncio.create_task(operator.order(Switch("west")))]
        await until(lambda: has_step(world, "west", "drain"))
        switches.append(asyncio.create_task(operator.order(Switch("west"))))
        await asyncio.sleep(3)
        assert (await operator.order(Abort())).outcome == "done"
    assert [(await switch).outcome for switch in switches] == ["aborted", "aborted"]
    assert operator.writer == "east"


async def abort_in_a_hook_and_restart_the_scribes(world, clients, faults, operator):
    await asyncio.sleep(5)
    calls = add_hook(world, 15)
    switch = asyncio.create_task(operator.order(Switch("west")))
    await until(lambda: calls)
    abort = asyncio.create_task(operator.order(Abort()))
    await asyncio.sleep(3)
    for name in world.named(role="scribe"):
        restart(world, name)
    assert [(await abort).outcome, (await switch).outcome, operator.writer] == ["done", "aborted", "east"]
    world.config.hooks.clear()


@pytest.mark.parametrize("script", [abort_two_switches, abort_in_a_hook_and_restart_the_scribes])
def test_no_switch_goes_on_after_an_abort_that_is_done(script):
    assert run_script(script, Layout()).offences == []


async def finish_while_the_abort_asks(and_back, world, clients, faults, operator):
    call, asked, moved = world.network.call, asyncio.Event(), asyncio.Event()

    async def late(node, message, timeout_s):
        if isinstance(message, Inquire) and message.cancel:
            asked.set()
            await moved.wait()
        elif isinstance(message, Prepare) and message.hold:  # The last call before the fence.
            await asked.wait()
        return await call(node, message, timeout_s)

    await asyncio.sleep(5)
    with patch.object(world.network, "call", late):
        switch = asyncio.create_task(operator.order(Switch("west")))
        await until(lambda: has_step(world, "west", "drain"))
        abort = asyncio.create_task(operator.order(Abort()))
        journal = world.services["west-controller-0"]._site.journal
        await until(lambda: journal.state.writer == "west")
        if and_back:
            back = asyncio.create_task(operator.order(Failover("east")))
            await until(lambda: journal.state.writer == "east")
        moved.set()
        assert "before any fence" not in (await abort).reason
        assert (await abort).outcome == "refused"
        await switch
        if and_back:
            await back


@pytest.mark.parametrize("and_back", [False, True])
def test_an_abort_that_a_switch_outruns_is_not_done(and_back):
    assert run_script(partial(finish_while_the_abort_asks, and_back), Layout()).offences == []


async def go_back(id_, world, clients, faults, operator):
    await asyncio.sleep(5)
    calls = add_hook(world, 55)
    desk = world.services["west-controller-0"]
    with once_open(world, hung_bucket(world, faults)):
        switch = await world.ask("west-controller-0", desk.start(id_, Switch("west"), "", only_copy=True), 5)
        while not switch.outcome:
            switch = await world.ask("west-controller-0", desk.watch(id_, switch.revision, 1), 5)
    assert (switch.outcome, switch.writer) == ("aborted", "east"), switch.reason
    world.config.hooks.clear()
    assert (len(calls), switch.write_pause_seconds < 30) == (1, True)


@pytest.mark.parametrize("id_", ["drill", "drill-back"])
def test_a_way_back_runs_no_hook_whatever_the_switch_is_called(id_):
    assert run_script(partial(go_back, id_), Layout()).offences == []


async def lose_the_controller_in_the_trial(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, hung_bucket(world, faults)):
        switch = asyncio.create_task(operator.order(Switch("west"), 70))
        await until(lambda: has_step(world, "west", "write through a guard"))
        await asyncio.sleep(2)
        restart(world, "west-controller-0")
        ended = await switch
    assert (ended.outcome, ended.writer) == ("aborted", "east"), ended.reason


async def repeat_a_switch_that_goes_back(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, hung_bucket(world, faults)):
        first = asyncio.create_task(operator.order(Switch("west"), 70))
        await until(lambda: has_step(world, "west", "write through a guard"))
        second = await operator.order(Switch("west"), 70)
        assert [(await first).outcome, second.outcome, second.writer] == ["aborted", "aborted", "east"]


async def repeat_a_switch_that_is_stuck(world, clients, faults, operator):
    await asyncio.sleep(5)
    with once_open(world, faults.hung(world.storage.sites["west"].servers["rows"][1:])):
        outcomes = [(await operator.order(Switch("west"), 70)).outcome for _ in range(2)]
    assert outcomes == ["needs_attention", "needs_attention"]
    await asyncio.sleep(15)
    assert (await operator.order(Switch("west"))).outcome == "done"


async def repeat_a_failover_to_a_site_that_cannot_write(world, clients, faults, operator):
    await asyncio.sleep(5)
    world.kill("west-web-0")
    await asyncio.sleep(15)
    with faults.stopped("east"):
        outcomes = [(await operator.order(Failover("west"))).outcome for _ in range(2)]
        world.start("west-web-0")
        await asyncio.sleep(5)
        outcomes.append((await operator.order(Failover("west"))).outcome)
    assert outcomes == ["needs_attention", "needs_attention", "done"]


@pytest.mark.parametrize(
    "script",
    [
        lose_the_controller_in_the_trial,
        repeat_a_switch_that_goes_back,
        repeat_a_switch_that_is_stuck,
        repeat_a_failover_to_a_site_that_cannot_write,
    ],
)
def test_a_move_that_is_resumed_or_repeated_ends_as_the_first(script):
    assert run_script(script, Layout(shards=2)).offences == []


async def lose_the_controller_in_a_hook(order, away_s, outcome, world, clients, faults, operator):
    await asyncio.sleep(5)
    calls = add_hook(world, 6)
    move = asyncio.create_task(operator.order(order, away_s + 45))
    await until(lambda: calls)
    await asyncio.sleep(1)
    world.kill("west-controller-0")
    await asyncio.sleep(away_s)
    world.start("west-controller-0")
    assert ((await move).outcome, operator.writer) == (outcome, "west" if outcome == "done" else "east")
    world.config.hooks.clear()


@pytest.mark.parametrize(
    ("order", "away_s", "outcome"),
    [(Failover("west"), 1, "done"), (Switch("west"), 1, "done"), (Failover("west"), 320, "refused")],
)
def test_a_move_that_is_taken_over_in_its_hook_goes_on_unless_it_has_lapsed(order, away_s, outcome):
    assert run_script(partial(lose_the_controller_in_a_hook, order, away_s, outcome), Layout()).offences == []


async def lose_the_controller_before_a_scribe_has_the_failover(world, clients, faults, operator):
    await asyncio.sleep(5)
    call = world.network.call

    async def dying(node, message, timeout_s):
        if isinstance(message, Seize):
            world.network.call = call
            world.loop.after(0.001, world.loop.outside, restart, world, "west-controller-0")
            await asyncio.sleep(1)
        return await call(node, message, timeout_s)

    world.network.call = dying
    with faults.stopped("east"):
        assert (await operator.order(Failover("west"))).outcome == "done"


def test_a_failover_that_no_scribe_has_had_is_begun_by_the_next_controller():
    assert run_script(lose_the_controller_before_a_scribe_has_the_failover, Layout()).offences == []


async def refuse_a_move_and_lose_the_refusal(order, world, clients, faults, operator):
    """The database takes the order, and then nothing more until the controller has been replaced."""
    await asyncio.sleep(5)
    calls, [casebook] = add_hook(world, 1), world.storage.sites["west"].servers["casebook"]
    move = asyncio.create_task(operator.order(order))
    await until(lambda: calls)
    await asyncio.sleep(0.5)
    casebook.down += 1
    faults.blocking_until = world.loop.now
    answer = await move
    restart(world, "west-controller-0")
    casebook.down -= 1
    await asyncio.sleep(10)
    world.config.hooks.clear()
    assert answer.outcome == "unknown" or operator.writer == "east", answer.reason


async def refuse_a_move_whose_claim_lands_late(order, world, clients, faults, operator):
    await asyncio.sleep(5)
    [casebook] = world.storage.sites["west"].servers["casebook"]
    world.events.tripwires["casebook.save"] = lambda: world.loop.pause(casebook.process)
    start = world.services["west-controller-0"].start("late", order, "", only_copy=True)
    assert (await world.ask("west-controller-0", start, 10)).outcome == "refused"
    world.events.tripwires.clear()
    restart(world, "west-controller-0")
    world.loop.resume(casebook.process)
    await asyncio.sleep(10)
    assert operator.writer == "east"


@pytest.mark.parametrize("order", [Switch("west"), Failover("west")], ids=["switch", "failover"])
@pytest.mark.parametrize("script", [refuse_a_move_and_lose_the_refusal, refuse_a_move_whose_claim_lands_late])
def test_a_move_that_was_refused_is_not_started_by_the_next_controller(script, order):
    assert run_script(partial(script, order), Layout()).offences == []


async def audit_by_a_fast_clock_and_fail_over(world, clients, faults, operator):
    await asyncio.sleep(5)
    with patch.object(time, "time", lambda: world.loop.now + 600):
        audit = await operator.order(Audit())
    await asyncio.sleep(2)
    with faults.stopped("east"):
        failover = await operator.order(Failover("west"))
        desk = world.services["west-controller-0"]
        reported, _ = await world.ask("west-controller-0", desk.report(None), 15)
        history = await world.ask("west-controller-0", desk.history(10), 15)
    assert reported.id == failover.id
    assert [operation.id for operation in history] == [failover.id, audit.id]


def test_the_latest_report_is_the_latest_in_the_journal():
    assert run_script(audit_by_a_fast_clock_and_fail_over, Layout()).offences == []


async def switch_there_and_back_and_there(skew_s, world, clients, faults, operator):
    """West's clock may be behind, so that its second order seems the older one."""
    await asyncio.sleep(5)
    with faults.lagging("blobs", 3):
        await write(clients, FILE)
        switches = [asyncio.create_task(operator.order(Switch("west")))]
        await until(lambda: has_step(world, "west", "drain"))
        switches.append(asyncio.create_task(operator.order(Switch("east"))))
        await until(lambda: has_step(world, "east", "wait for an earlier operation"))
        with patch.object(time, "time", lambda: world.loop.now - skew_s):
            switches.append(asyncio.create_task(operator.order(Switch("west"))))
            await asyncio.sleep(0.5)
    assert [(await switch).outcome for switch in switches] == ["done"] * 3
    assert operator.writer == "west"


@pytest.mark.parametrize("skew_s", [0, 60])
def test_switches_that_wait_keep_their_order(skew_s):
    assert run_script(partial(switch_there_and_back_and_there, skew_s), Layout()).offences == []


async def switch_both_ways_at_once(world, clients, faults, operator):
    await asyncio.sleep(5)
    began = world.loop.now
    switches = await asyncio.gather(*(operator.order(Switch(site)) for site in ("east", "west")))
    assert [switch.outcome for switch in switches] == ["done", "done"] and world.loop.now - began < 10


def test_two_switches_that_find_each_other_do_not_wait_for_each_other():
    assert run_script(switch_both_ways_at_once, Layout()).offences == []


async def restart_while_a_switch_waits(world, clients, faults, operator):
    await asyncio.sleep(5)
    with faults.lagging("blobs", 12):
        await write(clients, FILE)
        switches = [asyncio.create_task(operator.order(Switch("west")))]
        await until(lambda: has_step(world, "west", "drain"))
        switches.append(asyncio.create_task(operator.order(Switch("east"), 100)))
        await until(lambda: has_step(world, "east", "wait for an earlier operation"))
        await asyncio.sleep(2)
        restart(world, "east-controller-0")
        await asyncio.sleep(3)
    assert [(await switch).outcome for switch in switches] == ["done", "done"]
    assert operator.writer == "east"


def test_a_switch_that_was_only_waiting_is_not_taken_over_as_one_that_was_checked():
    assert run_script(restart_while_a_switch_waits, Layout()).offences == []


def test_no_two_notes_of_an_operation_share_a_name():
    names = [note._name for note in vars(Operation).values() if isinstance(note, _Note)]
    assert names and len(names) == len(set(names))
