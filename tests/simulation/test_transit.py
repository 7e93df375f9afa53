"""At the standby a row often arrives before its file."""

import asyncio
from dataclasses import replace

from siteswitch.replication import follower
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

FILE, PAGE = FILES[0], PAGES[0]


async def read_a_busy_file(world, clients, faults, operator):
    await clients.write(clients.new_put(FILE), "east")
    await asyncio.sleep(2)
    reads = []
    for _ in range(30):
        await clients.write(clients.new_put(FILE), "east")
        await clients.write(replace(clients.new_put(PAGE), links=(FILE,)), "east")
        reads += [asyncio.create_task(clients.read(key, "west")) for key in (FILE, PAGE)]
    assert "unavailable" not in {read.outcome for read in await asyncio.gather(*reads)}


def test_a_healthy_standby_serves_a_file_that_keeps_changing_and_the_page_that_lists_it():
    assert run_script(read_a_busy_file, Layout()).offences == []


async def read_a_file_that_does_not_come(world, clients, faults, operator):
    async def refuse(*_, **__):
        raise StoreError("the disk is full")

    blobs = world.storage.sites["west"].bodies["blobs"]
    blobs.put = refuse
    await clients.write(clients.new_put(FILE), "east")
    await asyncio.sleep(1)
    first, second = [await clients.read(FILE, "west") for _ in range(2)]
    assert first.outcome == second.outcome == "unavailable"
    assert first.end - first.start < 1.5
    assert second.end - second.start < 0.2
    for _ in range(10):
        await asyncio.sleep(0.7)
        later = await clients.read(FILE, "west")
        assert later.end - later.start < 0.2
    del blobs.put


def test_only_the_first_read_waits_for_a_store_that_is_behind():
    assert run_script(read_a_file_that_does_not_come, Layout(web_processes=1)).offences == []


async def read_a_page_whose_file_is_cached_as_absent(world, clients, faults, operator):
    evict, let_go = follower._evict_on_arrival, asyncio.Event()

    async def late(site, waiting):
        await let_go.wait()
        await evict(site, waiting)

    follower._evict_on_arrival = late  # The script has a process of its own.
    await asyncio.sleep(2)
    await clients.read(FILE, "west")
    await clients.write(clients.new_put(FILE), "east")
    await clients.write(replace(clients.new_put(PAGE), links=(FILE,)), "east")
    await asyncio.sleep(2)
    assert [(await clients.read(key, "west")).outcome for key in (FILE, PAGE, FILE)] == ["absent", "found", "found"]
    let_go.set()


def test_once_a_page_is_served_so_is_its_file_though_the_cache_trails():
    assert run_script(read_a_page_whose_file_is_cached_as_absent, Layout()).offences == []
