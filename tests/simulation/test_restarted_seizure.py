"""The scribe that has a failover is killed before it has opened an epoch."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, until, write

from siteswitch.protocol.cases import Failover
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
