"""What `status` says that a failover would lose."""

import asyncio

from siteswitch.protocol.operations import Failover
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
