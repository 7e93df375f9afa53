"""When a standby's web process asks its load balancer to send the reads to the writer."""

import asyncio
import itertools
from functools import partial

import pytest

from siteswitch.guard import Share
from siteswitch.guard.read.reads import AS_FOUND
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CELLS = Layout(shards=2, auditors=2, web_processes=2)
WEBS = [f"{site}-web-{cell}" for site in ("east", "west") for cell in range(2)]


async def start(world, clients):
    async def keep_filled(name):
        world.services[name].keep_filled("page", AS_FOUND, Share(int(name[-1])))

    async def keep_writing():
        for number in itertools.count():
            await asyncio.shield(clients.write(clients.new_put(("page", f"n{number}")), "east"))
            await asyncio.sleep(0.3)

    await asyncio.sleep(2)
    for name in WEBS:
        await world.ask(name, keep_filled(name), 1)
    assert await giving_way(world) == []
    return asyncio.create_task(keep_writing())


async def giving_way(world):
    async def is_due(name):
        return world.services[name].reader.giving_way.is_due()

    return [name for name in WEBS if await world.ask(name, is_due(name), 1)]


async def with_a_swamped_database(ending, world, clients, faults, operator):
    """Its reads take all its time, so each call takes 0.3 s and nothing is applied."""

    async def refuse(*_, **__):
        raise StoreError("no answer")

    async def slowly(label):
        await asyncio.sleep(0.15 * (label.startswith("rows") and world.loop.current.name == "west-web-1"))

    writing, rows = await start(world, clients), world.storage.sites["west"].rows[1]
    rows.advance, world.storage.weather.hold = refuse, slowly
    await asyncio.sleep(8)
    assert await giving_way(world) == []
    await asyncio.sleep(10)
    assert await giving_way(world) == ["west-web-1"]
    world.storage.weather.hold = None
    await asyncio.sleep(10)
    assert await giving_way(world) == ["west-web-1"], "It took its reads back before it had caught up."
    writing.cancel()
    await ending(world, faults, rows)


async def catch_up(world, faults, rows):
    del rows.advance
    await asyncio.sleep(5)
    assert await giving_way(world) == []


async def lose_the_writer(world, faults, rows):
    with faults.stopped("east"):
        await asyncio.sleep(6)
        assert not world.services["west-web-1"].reader.giving_way.is_due()
    del rows.advance


@pytest.mark.parametrize("ending", [catch_up, lose_the_writer])
def test_a_cell_that_is_slow_and_trails_gives_way_until_it_has_caught_up_or_the_writer_is_lost(ending):
    assert run_script(partial(with_a_swamped_database, ending), CELLS).offences == []


async def with_a_stalled_link(world, clients, faults, operator):
    writing = await start(world, clients)
    with faults.lagging("rows", 25):
        for _ in range(20):
            await asyncio.sleep(1)
            assert await giving_way(world) == []
    writing.cancel()


def test_a_cell_that_trails_for_another_reason_keeps_its_reads():
    assert run_script(with_a_stalled_link, CELLS).offences == []


async def read_a_file_that_is_on_its_way(world, clients, faults, operator):
    async def read():
        began, told = world.loop.now, []
        copy = await guard.reader.refresh(FILES[0], AS_FOUND, lambda: told.append(world.loop.now - began))
        return told, copy.version

    await asyncio.sleep(2)
    guard = world.services["west-web-0"]
    with faults.lagging("blobs", 0.5):
        written = await clients.write(clients.new_put(FILES[0]), "east")
        await asyncio.sleep(0.1)
        [after_s], version = await world.ask("west-web-0", read(), 5)
        assert after_s < 0.02 and version == written.version
        assert await world.ask("west-web-0", read(), 5) == ([], version)


def test_an_impatient_client_is_told_at_once_and_the_read_goes_on_for_the_others():
    assert run_script(read_a_file_that_is_on_its_way, Layout()).offences == []
