"""The scribe that has a failover is killed, or cut off, before it has opened an epoch."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, until, write

from siteswitch.network.calls import NotDelivered
from siteswitch.protocol.operations import Failover
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

SCRIBE = "west-scribe-0"


async def kill_the_scribe_as_it_seals(after_s, world, clients, faults, operator):
    await write(clients, PAGE)
    await asyncio.sleep(2)
    with faults.stopped("east"):
        await asyncio.sleep(3)
        failover = asyncio.create_task(operator.order(Failover("west"), 30))
        await until(lambda: world.services[SCRIBE]._moves)
        await asyncio.sleep(after_s)
        world.kill(SCRIBE)
        if world.layout.scribes == 1:
            await asyncio.sleep(2)
            world.start(SCRIBE)
        assert (ended := await failover) and (ended.outcome, ended.complete) == ("done", True)
        await write(clients, PAGE, "west")
    if world.layout.scribes > 1:
        world.start(SCRIBE)


@pytest.mark.parametrize("scribes", [1, 2])
@pytest.mark.parametrize("after_s", [0.1, 0.35, 0.6])
def test_another_scribe_is_given_the_failover(after_s, scribes):
    layout = Layout(scribes=scribes, round_trip_seconds=0.25)
    assert run_script(partial(kill_the_scribe_as_it_seals, after_s), layout).offences == []


async def lose_the_first_opening(world, clients, faults, operator):
    """Only the witness gets it, and the controller sees it there. The two sites' keepers then make the quorum."""
    journal = world.services["west-controller-0"]._site.journal
    call, cut_off = world.network.call, set()

    async def unless_cut_off(node, *rest):
        """Killing the keepers would do it too, but restarted ones need the operator's word."""
        if cut_off & {node, world.loop.current.name}:
            await asyncio.sleep(0.001)
            raise NotDelivered(node)
        return await call(node, *rest)

    world.network.call = unless_cut_off
    await asyncio.sleep(2)
    with faults.lagging("rows", 30):
        await write(clients, PAGE)
        await asyncio.sleep(0.5)
        cut_off.add("east-keeper-0")
        for name in (stopped := [name for name in world.named("east") if name not in cut_off]):
            world.kill(name)
        failover = asyncio.create_task(operator.order(Failover("west"), 30))
        await until(lambda: world.services["witness-keeper-0"]._facts.promised > 1)
        cut_off.add("west-keeper-0")
        await until(lambda: journal.state.failover)
        first = journal.state.failover.opened
        world.kill("witness-keeper-0")
        await asyncio.sleep(3.1)  # The scribe gives that opening up.
        cut_off.clear()
        await until(lambda: journal.state.failover and journal.state.failover.opened != first)
        assert (ended := await failover)
        assert (ended.outcome, ended.complete, ended.counts) == ("done", True, {"lost": 1})
    for name in (*stopped, "witness-keeper-0"):
        world.start(name)


def test_a_report_follows_a_failover_that_has_to_seal_a_second_time():
    assert run_script(lose_the_first_opening, Layout()).offences == []
