"""A lost write that no site has stays open. Its key serves an older revision meanwhile."""

import asyncio

from steps import FILE, write

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def lose_a_body_beneath_a_write_that_is_gone(world, clients, faults, operator):
    """The first upload's row has crossed, but not its body. Nobody reads the key, which would fetch that."""
    faults.loses_data = True
    east, west = world.storage.sites["east"], world.storage.sites["west"]
    await asyncio.sleep(2)
    with faults.lagging("blobs", 30):
        first = await write(clients, FILE)
        await asyncio.sleep(0.2)
        with faults.lagging("rows", 30):
            second = await write(clients, FILE)
            await asyncio.sleep(0.2)
            with faults.stopped("east"):
                assert (await operator.order(Failover("west"))).counts == {"lost": 1}
                east.bodies["blobs"].lose([(FILE, second)])
                await asyncio.sleep(5)
    head = west.shard(FILE).head(FILE)
    assert head.version == first and not west.is_whole(head)
    assert (await operator.order(Rejoin("east"))).outcome == "needs_attention"
    assert [(line.version, line.state) for line in west.findings(each=True)] == [(second, "open")]
    assert west.shard(FILE).head(FILE) == head and west.is_whole(head)


def test_a_rejoin_puts_back_the_body_beneath_a_lost_write_that_stays_open():
    assert run_script(lose_a_body_beneath_a_write_that_is_gone, Layout()).offences == []
