"""Writes while a cache node is away."""

import asyncio
import statistics

from steps import PAGE, until, write

from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def median_write_s(clients, seconds):
    writes = []
    for turn in range(100 * seconds):
        writes.append(asyncio.create_task(clients.write(clients.new_put(FILES[turn % len(FILES)]), "east")))
        await asyncio.sleep(0.01)
    return statistics.median(attempt.end - attempt.start for attempt in await asyncio.gather(*writes))


async def write_without_the_node(world, clients, faults, operator):
    [cache] = world.storage.sites["east"].servers["cache"]
    await write(clients)
    usual_s = await median_write_s(clients, 1)
    cache.down += 1
    assert await median_write_s(clients, 4) < 1.1 * usual_s
    cache.down -= 1
    async with asyncio.timeout(4):  # Though no further write uses up the versions that were covered.
        await until(lambda: cache.store.mark >= max(world.state().sites["east"].required.values()))


def test_most_take_no_longer_and_the_node_is_soon_used_again():
    assert run_script(write_without_the_node, Layout()).offences == []


async def read_beside_a_writer_that_cannot_evict(world, clients, faults, operator):
    """The auditor and the readers reach the node, so it is emptied and filled again as often as they may."""
    stores = world.services["east-web-0"]._site.stores

    async def fail(_):
        raise StoreError("it does not answer")

    stores.caches[0].evict, evict = fail, stores.caches[0].evict
    for pause_s in (0, 0.3, 0.6, 1, 1.5):
        await median_write_s(clients, 1)
        for _ in range(4):
            await asyncio.sleep(pause_s)
            await asyncio.gather(*(clients.read(PAGE, "east") for _ in range(4)))
            version = await write(clients, PAGE, links=())
            for _ in range(4):
                assert (await clients.read(PAGE, "east")).found.version == version
    stores.caches[0].evict = evict


def test_no_reader_misses_a_write_that_told_nobody():
    assert run_script(read_beside_a_writer_that_cannot_evict, Layout()).offences == []
