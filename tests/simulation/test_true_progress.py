"""An operation counts only what it has done, and names what it waits for."""

import asyncio

import pytest
from steps import PAGE, write

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def running_step(world):
    status = await world.ask("west-controller-0", world.services["west-controller-0"].status(), 5)
    return status.operation.steps[-1]


async def repair_nothing_and_then_all(world, clients, faults, operator):
    with faults.lagging("rows", 5):
        await write(clients, PAGE)
        with faults.stopped("east"):
            await operator.order(Failover("west"))
            in_vain = await operator.order(Reconcile())
        await asyncio.sleep(3)
        assert "run `rejoin --site east` first" in (await operator.order(Reconcile("east", dry_run=True))).reason
    with faults.lagging("blobs", 15):
        await write(clients, site="west")
        rejoin = asyncio.create_task(operator.order(Rejoin("east")))
        await asyncio.sleep(8)
        assert (await running_step(world)).waiting_for == "east's blobs"
    repairs = [step for each in (in_vain, await rejoin) for step in each.steps if step.name == "repair"]
    assert [(step.done, step.total) for step in repairs] == [(0, 1), (1, 1)]


async def drain_behind_a_lag(world, clients, faults, operator):
    with faults.lagging("blobs", 15):
        await write(clients)
        switch = asyncio.create_task(operator.order(Switch("west")))
        await asyncio.sleep(4)
        assert (await running_step(world)).waiting_for == "west's blobs"
    assert not any(step.waiting_for for step in (await switch).steps)
    assert [step.name for step in (await switch).steps if step.total] == ["drain"]


@pytest.mark.parametrize("script", [repair_nothing_and_then_all, drain_behind_a_lag])
def test_progress(script):
    assert run_script(script, Layout()).offences == []
