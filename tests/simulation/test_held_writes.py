"""The writes that a switch holds back keep no others out."""

import asyncio

from steps import write

from siteswitch.guard.write.admission import Admission
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def stall_beside_a_hold(world, clients, faults, operator):
    def begin(keys, number):
        puts = (clients.new_put(keys[index % len(keys)]) for index in range(number))
        return [asyncio.create_task(clients.write(put, "east")) for put in puts]

    is_held = Admission._is_held
    Admission._is_held = lambda _, intent: intent.key in FILES
    writes = begin(FILES, 60)
    with faults.hung(world.storage.sites["east"].servers["rows"]):
        writes += begin(PAGES, 20)
        await asyncio.sleep(2)
        writes += begin(PAGES, 1)
        await asyncio.sleep(0.2)
    for _ in range(10):
        await asyncio.sleep(0.3)
        writes += begin(PAGES, 1)
    await write(clients, PAGES[0])
    Admission._is_held = is_held
    await asyncio.gather(*writes)


def test_small_writes_are_admitted_again_after_a_stall_though_large_ones_are_held():
    assert run_script(stall_beside_a_hold, Layout(web_processes=1)).offences == []
