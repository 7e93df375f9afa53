"""Once `status` names the new writer, `report` must not call an earlier report, or none, the latest."""

import asyncio
from functools import partial

import pytest
from steps import holds, write

from siteswitch.protocol.operations import Arm, Failover
from siteswitch_lab.simulation.layout import ALL, Layout

CONTROLLER = "west-controller-0"


async def ask_for_the_report(armed, after_s, world, clients, faults, operator):
    await write(clients)
    await asyncio.sleep(5)
    if armed:
        assert (await operator.order(Arm("west"))).outcome == "done"
        await asyncio.sleep(3)
    desk = world.services[CONTROLLER]
    with faults.stopped("east"):
        ordered = [] if armed else [asyncio.create_task(operator.order(Failover("west")))]
        while (await world.ask(CONTROLLER, desk.status(), 5)).writer != "west":
            await asyncio.sleep(0.01)
        await asyncio.sleep(after_s)
        found = await world.ask(CONTROLLER, desk.report(None), 15)
        await asyncio.gather(*ordered)
        await asyncio.sleep(10)
    return bool(found and isinstance(found[0].order, Failover))


@pytest.mark.parametrize("armed", [False, True], ids=["ordered", "armed"])
@pytest.mark.parametrize("after_s", [0, 5])
def test_the_latest_report_is_that_of_the_failover_that_status_shows(armed, after_s):
    assert holds(partial(ask_for_the_report, armed, after_s), Layout(carry_bytes=ALL))
