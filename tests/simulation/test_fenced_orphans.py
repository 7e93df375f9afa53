"""An operation is running when its site loses power, and the site comes back after a failover."""

import asyncio
from functools import partial

import pytest
from steps import write

from siteswitch.protocol.operations import Audit, Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def lose_power_during(order, world, clients, faults, operator):
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"), 30)).outcome == "done"
    if isinstance(order, Audit):
        assert (await operator.order(Rejoin("east"), 60)).outcome == "done"
    with faults.hung(faults._servers("east", "blobs")):
        await write(clients, site="west")
        waiting = asyncio.create_task(operator.order(order, 120))
        await asyncio.sleep(3)
        assert not waiting.done()
        world.kill("west-controller-0")
    with faults._down(faults._servers("west", "rows")):
        for rows in world.storage.sites["west"].rows:
            rows.restart()
        assert (await operator.order(Failover("east"), 60)).writer == "east"
    world.start("west-controller-0")
    ended = await waiting
    assert ended
    assert ended.outcome == "unknown"
    assert "west is fenced" in ended.reason


@pytest.mark.parametrize("order", [Rejoin("east"), Audit()], ids=["rejoin", "audit"])
def test_the_operation_ends_before_that_site_has_rejoined(order):
    assert run_script(partial(lose_power_during, order), Layout(controllers=1)).offences == []
