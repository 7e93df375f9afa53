"""A failover goes to a standby that was restored to before the last switch."""

import asyncio

import pytest
from steps import PAGE, holds, write

from siteswitch.protocol.cases import Rejoin, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.sequences import Stage


async def lose_both_sides_of_a_switch(*cast):
    stage = Stage(*cast)
    await asyncio.sleep(2)
    restore = stage.back_up("east")
    await write(stage.clients, PAGE)
    assert (await stage.order(Switch("west"))).outcome == "done"
    newest = await write(stage.clients, PAGE, "west")
    await asyncio.sleep(2)
    with stage.faults.lagging("rows", 60):
        await restore()
        await asyncio.sleep(4)
        with stage.faults.stopped("west"):
            assert (await stage.fail_over("east")).counts == {"lost": 1}
    rejoin = await stage.order(Rejoin("west"))
    assert (await stage.clients.read(PAGE, "east")).found.data == stage.world.storage.committed[newest].revision.data
    return "conflict" not in rejoin.counts


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="A switch between two lost writes looks like a failover.")
def test_a_write_that_was_replaced_after_a_switch_is_no_conflict():
    assert holds(lose_both_sides_of_a_switch, Layout())
