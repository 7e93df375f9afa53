"""Stores lose what they had made durable, around a move. Each case was first seen in a seed."""

import asyncio
from functools import partial

import pytest

from siteswitch.protocol.operations import Switch
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

KEYS = {"content": PAGES, "blobs": FILES}


async def write_all(clients, store):
    attempts = await asyncio.gather(*(clients.write(clients.new_put(key), "east") for key in KEYS[store]))
    await asyncio.sleep(3)
    return [(attempt.change.key, attempt.version) for attempt in attempts]


async def assert_served_or_reported(world, clients, objects):
    listed = {finding.key for finding in world.storage.sites["west"].findings()}
    reads = await asyncio.gather(*(clients.read(key, "west") for key, _ in objects))
    assert [read.key for read in reads if read.outcome != "found" and read.key not in listed] == []


async def switch_to_a_site_that_knows_of_missing_bodies(store, world, clients, faults, operator):
    faults.loses_data = True
    objects, bodies = await write_all(clients, store), world.storage.sites["west"].bodies[store]
    bodies.lose(objects[:2])
    await asyncio.gather(*(clients.read(key, "west") for key, _ in objects[:2]))
    await asyncio.sleep(5)
    assert (await operator.order(Switch("west"))).outcome == "done"
    assert set(objects) <= bodies.objects.keys()
    await assert_served_or_reported(world, clients, objects)


@pytest.mark.parametrize("store", KEYS)
def test_a_switch_does_not_end_on_a_site_that_lacks_bodies_which_it_knew_to_be_gone(store):
    assert run_script(partial(switch_to_a_site_that_knows_of_missing_bodies, store), Layout(caches=0)).offences == []


async def wipe_during_a_switch(store, after_seconds, world, clients, faults, operator):
    faults.loses_data = True
    objects = await write_all(clients, store)
    switch = asyncio.create_task(operator.order(Switch("west")))
    await asyncio.sleep(after_seconds)
    world.storage.sites["west"].bodies[store].wipe()
    if (await switch).outcome == "done":
        await assert_served_or_reported(world, clients, objects)


@pytest.mark.parametrize("after_seconds", [0, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6])
@pytest.mark.parametrize("store", KEYS)
def test_a_switch_whose_target_is_wiped_meanwhile_aborts_or_leaves_every_body_served(store, after_seconds):
    assert run_script(partial(wipe_during_a_switch, store, after_seconds), Layout(caches=0)).offences == []
