"""A deployment with nothing to do makes few calls, keeps its bounds, and is no slower at whatever comes next.

For the counts themselves: python tests/simulation/test_rest.py
"""

import asyncio
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest
from steps import FILE, until, write

from siteswitch.protocol import rest
from siteswitch.protocol.journal import whole_through
from siteswitch.protocol.operations import Arm, Failover, Switch
from siteswitch.runtime import clock
from siteswitch.runtime.rest import CHORE_S
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script

SMALL_LAB = Layout(auditors=2, web_processes=6, carry_bytes=ALL)
SPARES = Layout(scribes=2, auditors=2, carry_bytes=ALL)
_SETTLING_S = 9


class _Measured(Exception):
    """It ends the run, which has changed nothing that the simulator need check."""


def measure(script, layout):
    with pytest.raises(_Measured) as measured:
        run_script(script, layout, 0)
    return measured.value.args[0]


def as_seen_by(world, name, look):
    """Each process has a clock of its own."""
    outside, world.loop.current = world.loop.current, world.process(name)
    seen = look(world.services[name])
    world.loop.current = outside
    return seen


def resting(world):
    """The processes that are."""

    def is_resting(service):
        return (getattr(service, "_journal", None) or service._site.journal).rest.is_resting

    return {name for name in world.services if as_seen_by(world, name, is_resting)}


async def count_a_second(world, clients, faults, operator):
    calls, call, seconds = Counter(), world.network.call, 2 * CHORE_S

    async def counted(node, message, timeout_s):
        calls["nodes", type(message).__name__] += 1 / seconds
        return await call(node, message, timeout_s)

    async def counted_at_store(label):
        calls["stores", label] += 0.5 / seconds  # Once as it leaves, and once as it is answered.

    for name in world.named(role="web"):
        await world.ask(name, _watch(world.services[name]), 1)
    await write(clients)
    await asyncio.sleep(_SETTLING_S)
    world.network.call, world.storage.weather.hold, steps = counted, counted_at_store, world.loop.steps
    await asyncio.sleep(seconds)
    calls["steps", "of the loop"] = (world.loop.steps - steps) / seconds
    raise _Measured(calls)


async def _watch(guard):
    guard.health.watch()  # As a web process has it do.


def totals(calls):
    return {of: sum(count for (kind, _), count in calls.items() if kind == of) for of, _ in calls}


def test_an_idle_deployment_makes_few_calls():
    counts = totals(measure(count_a_second, SMALL_LAB))
    assert counts["nodes"] < 300
    assert counts["stores"] < 130


async def keep_bounds(world, clients, faults, operator):
    """Looks a hundred times a second."""
    await asyncio.sleep(_SETTLING_S)
    for _ in range(1000):
        await asyncio.sleep(0.01)
        assert resting(world) == set(world.services)
        for name in world.named(role="web"):
            assert as_seen_by(world, name, lambda guard: guard.health._holder.serves_until - clock.now()) > 0.7
        for name in world.named(role="keeper"):
            assert as_seen_by(world, name, lambda keeper: clock.now() - keeper._appended_at) < 0.15
    state, end = world.state(), world.journal_end()
    assert all(end - whole_through(site.marks) < 20 for site in state.sites.values())
    for name in world.named(role="controller"):
        status = await world.ask(name, world.services[name].status(), 1)
        assert (status.at_risk_keys, len(status.places_answering)) == (0, len(world.config.places))
        assert all(site.ready for site in status.sites.values())
    assert resting(world) == set(world.services)


@pytest.mark.parametrize(
    "layout", [SPARES, Layout(witness=False), Layout(keepers=3, relays=1, shards=2, round_trip_seconds=0.25)]
)
def test_heartbeats_leases_and_watermarks_keep_their_bounds_at_rest(layout):
    assert run_script(keep_bounds, layout).offences == []


async def put(world, clients, faults, operator):
    await write(clients)


async def verify_a_put(world, clients, faults, operator):
    version = await write(clients)
    await until(lambda: world.state().verified_everywhere() >= version)


async def delete(world, clients, faults, operator):
    await write(clients, deleted=True)


async def switch(world, clients, faults, operator):
    assert (await operator.order(Switch("west"))).outcome == "done"


async def fail_over(world, clients, faults, operator):
    with faults.stopped("east"):
        assert (await operator.order(Failover("west"))).outcome == "done"
        await write(clients, site="west")


async def fire_the_armed_failover(world, clients, faults, operator):
    with faults.stopped("east"):
        await until(lambda: world.state().writer == "west")


async def lose_the_scribe(world, clients, faults, operator):
    scribe = world.state().scribe
    world.loop.pause(world.process(scribe))
    await until(lambda: world.state().scribe != scribe)


async def lose_an_auditor(world, clients, faults, operator):
    world.loop.pause(world.process("west-auditor-0"))
    await verify_a_put(world, clients, faults, operator)


async def restart_the_database(world, clients, faults, operator):
    with faults._down(faults._servers("east", "rows")):
        pass
    while (await clients.write(clients.new_put(FILE), "east")).outcome != "acknowledged":
        await asyncio.sleep(0.02)


async def see_a_store_fail(world, clients, faults, operator):
    desk = world.services["east-controller-0"]
    with faults._down(faults._servers("west", "blobs")):
        while (await world.ask("east-controller-0", desk.status(), 5)).sites["west"].ready:
            await asyncio.sleep(0.1)


async def see_a_place_fall_silent(world, clients, faults, operator):
    desk = world.services["east-controller-0"]
    with faults.stopped("witness"):
        while "witness" in (await world.ask("east-controller-0", desk.status(), 5)).places_answering:
            await asyncio.sleep(0.1)


async def time_it(event, after_s, is_resting, world, clients, faults, operator):
    await write(clients)
    if event is fire_the_armed_failover:
        assert (await operator.order(Arm("west"))).outcome == "done"
    await asyncio.sleep(_SETTLING_S + after_s)
    assert resting(world) == (set(world.services) if is_resting else set())
    began = world.loop.now
    await event(world, clients, faults, operator)
    raise _Measured(world.loop.now - began)


def times(event, monkeypatch, moments):
    """At rest, and in a deployment that never rests."""
    at_rest = [measure(partial(time_it, event, after_s, True), SPARES) for after_s in moments]
    with monkeypatch.context() as patch:
        patch.setattr(rest, "is_all_well", lambda *_: False)
        return at_rest, [measure(partial(time_it, event, after_s, False), SPARES) for after_s in moments]


EVENTS = {
    put: 0.01,
    delete: 0.05,
    verify_a_put: 0.2,
    switch: 0.2,
    fail_over: 0.2,
    fire_the_armed_failover: 0.2,
    lose_the_scribe: 0.1,
    lose_an_auditor: 0.3,
    restart_the_database: 0.1,
    see_a_store_fail: 0.5,
    see_a_place_fall_silent: 0.2,
}
"""Each with the pause of a loop that it waits for, by which two runs differ anyway."""


@pytest.mark.parametrize("event", EVENTS, ids=lambda event: event.__name__)
def test_nothing_is_slower_after_a_rest(event, monkeypatch):
    at_rest, awake = times(event, monkeypatch, (0, 1.45))
    assert max(at_rest) <= max(awake) + EVENTS[event]


async def strike_at_rest(world, clients, faults, operator):
    """Whichever process falls silent, all others wake. They rest again once it is back."""
    for name in ("west-auditor-1", "witness-keeper-0", "west-controller-0", "east-scribe-0"):
        await until(lambda: resting(world) == set(world.services))
        world.loop.pause(world.process(name))
        await asyncio.sleep(1.5)
        assert resting(world) <= {name}
        world.loop.resume(world.process(name))
    await until(lambda: resting(world) == set(world.services))


def test_nobody_rests_while_a_node_is_silent():
    assert run_script(strike_at_rest, replace(SPARES, scribes=1)).offences == []


if __name__ == "__main__":
    for label, patch in (("At rest", rest.is_all_well), ("Awake", lambda *_: False)):
        rest.is_all_well, was = patch, rest.is_all_well
        counts = measure(count_a_second, SMALL_LAB)
        rest.is_all_well = was
        print(label, {of: round(count) for of, count in totals(counts).items()})
        print("  ", ", ".join(f"{name} {count:.1f}" for (_, name), count in counts.most_common(30)))
    for event in EVENTS:
        both = times(event, pytest.MonkeyPatch(), (0, 0.35, 1.45, 2.7))
        print(event.__name__, *([round(seconds, 3) for seconds in some] for some in both), flush=True)
