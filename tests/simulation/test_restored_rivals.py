"""A restore does not end the epoch, so a later write of that epoch may never have seen a write that it lost."""

import asyncio
from functools import partial

import pytest
from steps import until

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.sequences import PAGE, Stage


async def lose_edits_at_the_new_writer(then, *cast):
    """East is fenced but running, so west's rows still reach it."""
    stage = Stage(*cast)
    east, west = (stage.world.storage.sites[site] for site in ("east", "west"))

    async def edit():
        write = await stage.put(PAGE, "west")
        assert write.outcome == "acknowledged"
        return write

    async def lose_in_a_restore(count):
        await asyncio.sleep(3)
        restore = stage.back_up("west")
        await east.shard(PAGE).follow(west.shard(PAGE), from_now=True)
        writes = [await edit() for _ in range(count)]
        await until(lambda: writes[-1].version in east.shard(PAGE).tables.revisions)
        await asyncio.sleep(3)
        await restore()
        await until(lambda: writes[-1].version in west.shard(PAGE).tables.losses and west.shard(PAGE).serves())
        await asyncio.sleep(3)
        return writes

    await stage.put(PAGE, "east")
    await asyncio.sleep(2)
    await stage.order(Failover("west"))
    if then == "an edit that arrives":  # So east does not hear of the lines under `damage`.
        stage.world.kill("east-controller-0")
    replaced, unseen = await lose_in_a_restore(2)
    if then == "a restore":
        [last] = await lose_in_a_restore(1)
    elif then == "an edit that arrives":
        await east.shard(PAGE).follow(west.shard(PAGE), from_now=True)
        last = await edit()
        await until(lambda: last.version in east.shard(PAGE).tables.revisions)
        await asyncio.sleep(2)
        with stage.faults.stopped("west"):
            stage.world.start("east-controller-0")
            await asyncio.sleep(3)
            await stage.order(Failover("east"))
            assert unseen.version in [line.version for line in east.findings() if line.state == "open"]
    else:
        with stage.faults.lagging("rows", 30):
            last = await edit()
            await asyncio.sleep(1)
            await stage.order(Failover("east"))
    assert (await stage.order(Rejoin(stage.operator.standby), 90)).outcome == "done"
    writer = stage.operator.writer
    states = {line.version: line.state for line in stage.world.storage.sites[writer].findings(each=True)}
    assert (states[replaced.version], states[unseen.version]) == ("removed", "conflict")
    assert (await stage.clients.read(PAGE, writer)).found.data == last.change.data


@pytest.mark.parametrize("then", ["a failover", "a restore", "an edit that arrives"])
def test_a_write_that_a_restore_lost_is_replaced_only_by_one_from_before_that_restore(then):
    assert run_script(partial(lose_edits_at_the_new_writer, then), Layout()).offences == []
