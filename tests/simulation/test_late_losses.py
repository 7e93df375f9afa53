"""A restored writer declares a row lost, and its word reaches the journal only after a failover away from it."""

import asyncio
import copy
from functools import partial

import pytest
from steps import PAGE, holds, until, write

from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout


async def send_a_loss_again_as_the_rejoin_begins(is_sent, world, clients, faults, operator):
    faults.loses_data, east = True, world.storage.sites["east"]
    [rows] = world.storage.sites["west"].rows
    await asyncio.sleep(2)
    assert (await operator.order(Failover("west"))).outcome == "done"
    await asyncio.sleep(2)
    backup, call, held = copy.deepcopy(rows.tables), world.network.call, []

    async def hold_the_loss(node, message, timeout_s):
        if isinstance(message, Lose) and message.site == "west":
            held.append(message)
            await asyncio.Event().wait()
        return await call(node, message, timeout_s)

    with faults.lagging("rows", 60):
        await write(clients, PAGE, "west")
        await asyncio.sleep(1)
        world.network.call = hold_the_loss
        rows.restore(backup)
        await until(lambda: held)
        assert (await operator.order(Failover("east"))).counts == {"lost": 1}
        world.network.call = call
        rejoin = asyncio.create_task(operator.order(Rejoin("west")))
        await until(lambda: world.state().sites["west"].standing == "rejoining")
        if is_sent:
            await world.ask("west-auditor-0", call("east-scribe-0", held[0], 2), 3)
        await rejoin
    return all(line.operation != DAMAGE for line in east.findings(each=True))


@pytest.mark.parametrize("is_sent", [False, True])
def test_a_write_that_a_failover_has_listed_is_not_listed_again_on_the_old_writer_s_late_word(is_sent):
    assert holds(partial(send_a_loss_again_as_the_rejoin_begins, is_sent), Layout())
