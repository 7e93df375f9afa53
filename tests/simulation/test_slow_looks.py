"""A switch and `check` judge a site as it is now, though its stores or nodes are slow to say."""

import asyncio
from functools import partial

import pytest

from siteswitch.auditor.probes import Prober
from siteswitch.guard.health import Health
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

LOOKS = {"a store's settings": (Prober, "_review"), "a guard's new connection": (Health, "_try_new_connection")}
CAUSE, faults_in_force = "Somebody has just changed it.", []


async def switch(world, operator):
    ended = await operator.order(Switch("west", dry_run=True))
    assert ended.outcome == "refused", ended.reason
    return ended.reason


async def check(world, operator):
    return str((await world.ask("west-controller-0", world.services["west-controller-0"].check(), 60))[0])


async def change_and_ask(ask, world, clients, faults, operator):
    await asyncio.sleep(20)
    faults_in_force.append(Problem("west rows 0", CAUSE, "Undo that.", "blocker"))
    assert CAUSE in await ask(world, operator)
    faults_in_force.clear()
    assert (await operator.order(Switch("west"))).outcome == "done"


@pytest.mark.parametrize("ask", [switch, check])
@pytest.mark.parametrize("look", LOOKS)
def test_a_slow_look_is_waited_for(monkeypatch, look, ask):
    async def slowly(*_):
        return await asyncio.sleep(4, list(faults_in_force))

    monkeypatch.setattr(*LOOKS[look], slowly)
    assert run_script(partial(change_and_ask, ask), Layout()).offences == []


async def freeze_the_scribes_and_switch(world, clients, faults, operator):
    scribes = [world.process(name) for name in world.config.places["west"].scribes]
    await asyncio.sleep(10)
    for scribe in scribes:
        world.loop.pause(scribe)
    assert "No scribe at west" in await switch(world, operator)
    for scribe in scribes:
        world.loop.resume(scribe)


def test_nodes_that_have_just_frozen_do_not_count():
    assert run_script(freeze_the_scribes_and_switch, Layout()).offences == []
