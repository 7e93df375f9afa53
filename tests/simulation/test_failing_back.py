"""The controller of a failover dies at a site that has not rejoined, whose database has restarted."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, until, write

from siteswitch.protocol.cases import Failover
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.servers import at_once

CONTROLLER = "east-controller-0"


async def kill_the_controller_before_the_seal(overtaken, world, clients, faults, operator):
    await write(clients, PAGE)
    await asyncio.sleep(2)
    with faults.stopped("east"):
        assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(3)
    world.events.tripwires["Inquire"] = partial(world.kill, CONTROLLER)
    assert not await operator.order(Failover("east"), 3)
    if overtaken:
        epoch = world.state().epoch
        world.kill("west-scribe-0")
        world.start("west-scribe-0")
        await until(lambda: world.state().epoch > epoch)
    world.start(CONTROLLER)
    record = partial(world.storage.sites["east"].casebook.operation, operator.commands[-1].id)
    await until(lambda: at_once(record()).outcome)
    assert (at_once(record()).outcome, world.state().writer) == (("unknown", "west") if overtaken else ("done", "east"))


@pytest.mark.parametrize("overtaken", [False, True])
def test_a_failover_back_ends_without_waiting_for_a_rejoin(overtaken):
    assert run_script(partial(kill_the_controller_before_the_seal, overtaken), Layout()).offences == []
