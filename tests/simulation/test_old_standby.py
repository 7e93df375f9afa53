"""A failover goes to a standby that was restored to before the last switch."""

import asyncio
from functools import partial

import pytest
from steps import PAGE, write

from siteswitch.protocol.operations import Rejoin, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import Stage


async def lose_both_sides_of_a_switch(edits, arrived, *cast):
    stage = Stage(*cast)
    storage = stage.world.storage
    await asyncio.sleep(2)
    restore = stage.back_up("east")
    await write(stage.clients, PAGE)
    assert (await stage.order(Switch("west"))).outcome == "done"
    for _ in range(edits):
        newest = await write(stage.clients, PAGE, "west")
    await asyncio.sleep(6)
    with stage.faults.lagging("rows", 60):
        await restore()
        if arrived:
            await storage.sites["east"].shard(PAGE).copy_in([storage.committed[newest].revision])
        await asyncio.sleep(4)
        with stage.faults.stopped("west"):
            assert ("lost" in (await stage.fail_over("east")).counts) != arrived
    rejoin = await stage.order(Rejoin("west"))
    assert (await stage.clients.read(PAGE, "east")).found.data == storage.committed[newest].revision.data
    assert (rejoin.outcome, "conflict" in rejoin.counts) == ("done", False)


@pytest.mark.parametrize("arrived", [False, True])
@pytest.mark.parametrize("edits", [1, 4])
def test_a_write_that_was_replaced_after_a_switch_is_no_conflict(edits, arrived):
    assert run_script(partial(lose_both_sides_of_a_switch, edits, arrived), Layout()).offences == []
