"""What `status` says that a failover would lose."""

import asyncio

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.application import transact
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def commit_alone(world, clients, faults, operator):
    await asyncio.sleep(2)
    with faults.stopped("west", "witness"):
        await operator.order(Failover("east", confirm_down=("west", "witness"), accept_missed_deletes=True))
        assert (await transact(world, "east-web-0", ["row-0", "row-1"])).outcome == "acknowledged"
        await asyncio.sleep(3)
        status = await world.ask("east-controller-0", world.services["east-controller-0"].status(), 10)
        assert status.at_risk_keys == 2


def test_a_transaction_is_at_risk_while_the_writer_is_alone():
    assert run_script(commit_alone, Layout()).offences == []


async def ask_before_the_rejoin(world, clients, faults, operator):
    async def at_risk():
        await asyncio.sleep(5)
        return (await world.ask("west-controller-0", world.services["west-controller-0"].status(), 10)).at_risk_keys

    assert await at_risk() == 0
    with faults.stopped("east"):
        await operator.order(Failover("west"))
    assert await at_risk() is None
    await operator.order(Rejoin("east"))
    assert await at_risk() == 0


def test_the_risk_of_failing_over_to_a_fenced_site_is_unknown():
    assert run_script(ask_before_the_rejoin, Layout()).offences == []
