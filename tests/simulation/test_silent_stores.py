"""Reads and filling end in time while a database or a body store is silent."""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial

import pytest

from siteswitch.guard import Share, Unavailable
from siteswitch.guard.read.reads import AS_FOUND
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

WEB = "east-web-0"


def silence(world, *labels):
    """The web process's calls with such a label time out, as a driver's do."""

    async def hold(label):
        if world.loop.current.name == WEB and label.startswith(labels):
            await asyncio.sleep(5)
            raise StoreError("no answer in 5 s")

    world.storage.weather.hold = hold


async def write(clients, key, **fields):
    assert (await clients.write(replace(clients.new_put(key), **fields), "east")).outcome == "acknowledged"


async def read_while_the_database_is_silent(world, clients, faults, operator):
    async def read(number):
        await asyncio.sleep(number / 250)
        began = world.loop.now
        with contextlib.suppress(Unavailable):
            await guard.get("page", f"Cold-{number}")
        return world.loop.now - began

    async def flood():
        return await asyncio.gather(*map(read, range(4000)))

    await write(clients, PAGES[0])
    guard = world.services[WEB]
    silence(world, "rows.read")
    assert max(await world.ask(WEB, flood(), 200)) < 6
    silence(world)


async def fill_beside(store, world, clients, faults, operator):
    async def fill():
        guard.keep_filled("page", AS_FOUND, Share(0))
        await asyncio.sleep(30.5)

    await write(clients, PAGES[0])
    await asyncio.sleep(1)
    guard = world.services[WEB]
    silence(world, store)
    await world.ask(WEB, fill(), 40)
    assert guard.filled() and not guard.is_warm()
    silence(world)
    await asyncio.sleep(25)
    assert guard.is_warm()


def test_reads_do_not_queue_behind_a_silent_database():
    assert run_script(read_while_the_database_is_silent, Layout()).offences == []


@pytest.mark.parametrize("store", ["rows", "content"])
def test_filling_waits_30_s_for_a_silent_store(store):
    assert run_script(partial(fill_beside, store), Layout()).offences == []


async def read_a_held_page_whose_file_was_deleted(world, clients, faults, operator):
    await write(clients, FILES[0])
    await write(clients, PAGES[0], links=(FILES[0],))
    await asyncio.sleep(3)
    assert (await clients.read(PAGES[0], "east")).outcome == "found"
    await write(clients, FILES[0], deleted=True)
    assert (await clients.read(PAGES[0], "east")).outcome == "found"
    [server] = world.storage.sites["east"].servers["rows"]
    server.down += 1
    await asyncio.sleep(8)
    assert (await clients.read(PAGES[0], "east")).outcome == "found"
    server.down -= 1


def test_a_held_page_that_lists_a_deleted_file_outlasts_its_database():
    assert run_script(read_a_held_page_whose_file_was_deleted, Layout()).offences == []
