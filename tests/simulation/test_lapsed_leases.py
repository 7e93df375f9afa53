"""Reads that find their process's lease run out."""

import asyncio
from dataclasses import replace

import pytest

from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

KEPT, DELETED = FILES[:2]


async def read_as_the_process_wakes(world, clients, faults, operator):
    for key in (KEPT, DELETED):
        await clients.write(clients.new_put(key), "east")
    await asyncio.sleep(2)
    assert (await clients.read(DELETED, "west")).outcome == "found"
    [web] = map(world.process, world.named("west", "web"))
    for _ in range(2):
        world.loop.pause(web)
        await clients.write(replace(clients.new_put(DELETED), deleted=True), "east")
        await asyncio.sleep(4)
        reads = [asyncio.create_task(clients.read(key, "west")) for key in (KEPT, DELETED)]
        await asyncio.sleep(0.1)
        world.loop.resume(web)
        assert [read.outcome for read in await asyncio.gather(*reads)] == ["found", "absent"]


@pytest.mark.parametrize("relays", [0, 1])
def test_a_process_that_was_frozen_answers_the_reads_that_waited_for_it(relays):
    assert run_script(read_as_the_process_wakes, Layout(relays=relays)).offences == []


async def read_while_cut_off(world, clients, faults, operator):
    await clients.write(clients.new_put(KEPT), "east")
    await asyncio.sleep(2)
    with faults.isolated("west"):
        await asyncio.sleep(4)
        first, second = [await clients.read(KEPT, "west") for _ in range(2)]
    assert first.outcome == second.outcome == "unavailable"
    assert first.end - first.start < 0.6
    assert second.end - second.start < 0.05


@pytest.mark.parametrize("relays", [0, 1])
def test_only_the_first_read_waits_at_a_site_that_is_cut_off(relays):
    assert run_script(read_while_cut_off, Layout(relays=relays)).offences == []
