"""The controller of a failover dies at a site that has not rejoined, whose database has restarted."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, until, write

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage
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


async def restore_a_fenced_site_to_the_middle_of_its_failover(world, clients, faults, operator):
    """No controller at east is there to give it the true record."""
    stage, casebook = Stage(world, clients, faults, operator), world.storage.sites["west"].casebook
    await asyncio.sleep(2)
    failover = asyncio.create_task(operator.order(Failover("west")))
    await until(lambda: (record := at_once(casebook.operation("op1"))) and "after" in record.resume)
    restore, revision = stage.back_up("west"), at_once(casebook.operation("op1")).revision
    assert (await failover).outcome == (await operator.order(Rejoin("east"))).outcome == "done"
    with faults.stopped("west"):
        assert (await operator.order(Failover("east"))).outcome == "done"
        world.kill(CONTROLLER)
        restored = restore()
    await restored
    await asyncio.sleep(20)
    assert at_once(casebook.operation("op1")).revision == revision
    world.start(CONTROLLER)


def test_a_fenced_site_takes_up_no_failover_that_it_has_written_since():
    assert run_script(restore_a_fenced_site_to_the_middle_of_its_failover, Layout()).offences == []
