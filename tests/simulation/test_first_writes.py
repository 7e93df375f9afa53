"""A move has ended only when its new site has taken a write of each kind."""

import asyncio
from contextlib import ExitStack, contextmanager

import pytest

from siteswitch.protocol.cases import Failover, Switch
from siteswitch.protocol.messages.moves import Yield
from siteswitch.protocol.messages.readiness import Probe
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


@contextmanager
def hanging_once_open(world, faults, servers):
    """After the switch's own trial and its drain."""
    call = world.network.call

    async def watching(node, message, timeout_s):
        if isinstance(message, Probe) and message.depth == "write":
            world.network.call = call
            fault.enter_context(faults.hung(servers))
        return await call(node, message, timeout_s)

    with ExitStack() as fault:
        world.network.call = watching
        yield


async def lose_the_bucket(world, clients, faults, operator):
    await asyncio.sleep(5)
    with hanging_once_open(world, faults, world.storage.sites["west"].servers["blobs"]):
        switch = asyncio.create_task(operator.order(Switch("west")))
        await asyncio.sleep(4)
        written = await clients.write(clients.new_put(PAGES[0]), "west")
        assert written.outcome == "acknowledged"
        ended = await switch
    assert (ended.outcome, ended.writer) == ("aborted", "east"), ended.reason
    assert "west blobs" in ended.reason
    assert 10 < ended.write_pause_seconds < 60
    assert (await clients.read(PAGES[0], "east")).found.version == written.version


async def lose_a_database(world, clients, faults, operator):
    await asyncio.sleep(5)
    with hanging_once_open(world, faults, world.storage.sites["west"].servers["rows"][1:]):
        ended = await operator.order(Switch("west"), 70)
        assert (ended.outcome, ended.writer) == ("needs_attention", "west"), ended.reason
        assert "west rows 1" in ended.reason and "failover --to east" in ended.reason
        assert ended.seconds < 60
        assert (await operator.order(Failover("east"))).writer == "east"
        assert world.storage.sites["east"].findings() == []


async def switch_to_a_dead_store(world, clients, faults, operator):
    call, yields = world.network.call, []

    async def watching(node, message, timeout_s):
        yields.extend([message] if isinstance(message, Yield) else [])
        return await call(node, message, timeout_s)

    await asyncio.sleep(5)
    world.network.call = watching
    with faults.hung(world.storage.sites["west"].servers["content"]):
        ended = await operator.order(Switch("west"))
        assert (ended.outcome, yields) == ("refused", []), ended.reason
        assert "west content" in ended.reason
        ended = await operator.order(Failover("west"), 300)
        assert (ended.outcome, ended.writer) == ("needs_attention", "west"), ended.reason


@pytest.mark.parametrize("script", [lose_the_bucket, lose_a_database, switch_to_a_dead_store])
def test_no_move_ends_well_on_a_site_that_cannot_write(script):
    assert run_script(script, Layout(shards=2)).offences == []
