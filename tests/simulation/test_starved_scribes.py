"""A scribe on a starved machine is given no move, and gives up its office, but never so that a switch aborts."""

import asyncio
from collections import Counter
from functools import partial

import pytest
from test_replacing_scribes import write_for

from siteswitch.protocol.operations import Failover, Switch
from siteswitch.runtime import clock
from siteswitch.scribe import relief
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SPARE = Layout(scribes=2)
MEASURED_S = 34


def starve(world, shares):
    """The caller may go on changing `shares`."""
    stolen, counted_at = Counter(), Counter()

    def machine_ticks():
        name, now = world.loop.current.name, world.loop.now
        stolen[name] += shares.get(name, 0) * (now - counted_at[name])
        counted_at[name] = now
        return round(100 * stolen[name]), round(100 * now)

    clock.machine_ticks = machine_ticks  # The script has a process of its own.


async def move(order, shares, chosen, world, clients, faults, operator):
    starve(world, {f"west-scribe-{number}": share for number, share in enumerate(shares)})
    await asyncio.sleep(MEASURED_S)
    assert (await operator.order(order)).outcome == "done"
    assert (world.state().scribe, world.state().cause) == (f"west-scribe-{chosen}", type(order).__name__.lower())


@pytest.mark.parametrize(
    ("order", "shares", "chosen"),
    [(Failover("west"), (0.6, 0.05), 1), (Switch("west"), (0.6, 0.3), 1), (Switch("west"), (0.1, 0.05), 0)],
)
def test_a_move_is_given_to_the_healthier_scribe(order, shares, chosen):
    assert run_script(partial(move, order, shares, chosen), SPARE).offences == []


async def switch_under_writes(world, clients, faults, operator):
    def note(source, target, *rest, send=world.links.send):
        if "web" in source.name and target.name.startswith("west-scribe") and world.state().writer == "east":
            direct.append(source.name)
        send(source, target, *rest)

    starve(world, {"west-scribe-0": 0.6})
    await asyncio.sleep(MEASURED_S)
    switch, direct = asyncio.create_task(operator.order(Switch("west"))), []
    while not any(move.fenced_at for move in world.services["west-scribe-1"]._moves.values()):
        await asyncio.sleep(0.005)
    world.links.send = note
    writes = await asyncio.gather(*(clients.write(clients.new_put(key), "west") for key in PAGES))
    assert {attempt.outcome for attempt in writes} == {"acknowledged"}
    assert (await switch).outcome == "done"
    assert direct == []


def test_the_relays_find_the_heir_so_that_no_guard_need_ask_it():
    assert run_script(switch_under_writes, Layout(scribes=2, relays=1)).offences == []


async def take_turns(world, clients, faults, operator):
    starve(world, shares := {"east-scribe-0": 0.6})
    await asyncio.sleep(28)
    assert await write_for(8, clients) < 1
    assert world.state().scribe == "east-scribe-1"
    epoch = world.state().epoch
    shares |= {"east-scribe-0": 0, "east-scribe-1": 0.6}  # The work takes the stolen time with it.
    await asyncio.sleep(60)
    assert world.state().epoch == epoch


def test_a_starved_scribe_gives_way_with_no_failed_write_and_is_not_soon_asked_back():
    assert run_script(take_turns, SPARE).offences == []


async def stay(shares, dead, world, clients, faults, operator):
    starve(world, {f"east-scribe-{number}": share for number, share in enumerate(shares)})
    await asyncio.sleep(5)
    epoch = world.state().epoch
    for name in dead:
        world.kill(name)
    await asyncio.sleep(MEASURED_S)
    assert world.state().epoch == epoch
    for name in dead:
        world.start(name)


@pytest.mark.parametrize(("shares", "dead"), [((0.6, 0.3), []), ((0.3, 0), []), ((0.6, 0), ["west-controller-0"])])
def test_it_stays_unless_a_spare_is_healthy_and_no_switch_can_be_under_way(shares, dead):
    assert run_script(partial(stay, shares, dead), SPARE).offences == []


async def switch_after(early_s, world, clients, faults, operator):
    async def consider(self, call, usual=relief.Relief.consider):
        asked.set()
        await asyncio.sleep(0.5)
        return await usual(self, call)

    asked, relief.Relief.consider = asyncio.Event(), consider
    starve(world, {"east-scribe-0": 0.6})
    await asked.wait()
    await asyncio.sleep(0.5 - early_s)
    assert (await operator.order(Switch("west"))).outcome == "done"


@pytest.mark.parametrize("early_s", [0.4, 0.1, 0, -0.05, -0.1, -0.2])
def test_a_switch_is_done_whenever_it_meets_the_giving_way(early_s):
    assert run_script(partial(switch_after, early_s), SPARE).offences == []
