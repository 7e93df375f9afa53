"""Bytes that come back after their last sweep go again, with no audit."""

import asyncio

from siteswitch.scrub import compare
from siteswitch.stores.cassandra.timestamps import PLAIN
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def deliver_a_hint_after_a_wipe(world, clients, faults, operator):
    content = world.storage.sites["west"].content
    first = PAGES[1], (await clients.write(clients.new_put(PAGES[1]), "east")).version
    payload = await world.storage.sites["east"].content.get(first)
    await clients.write(clients.new_put(PAGES[1]), "east")
    await asyncio.sleep(5)
    content.wipe()
    await asyncio.sleep(5)
    content.receive(first, PLAIN, payload)
    await asyncio.sleep(5)
    assert await content.get(first)

    compare._LEAST_PERIOD_S = 2  # The script has a process of its own.
    with faults.stopped("west"):
        await asyncio.sleep(1)
    await asyncio.sleep(10)
    assert await content.get(first) is None


def test_a_late_hint_into_a_wiped_store_is_removed():
    assert run_script(deliver_a_hint_after_a_wipe, Layout(revisions=1)).offences == []
