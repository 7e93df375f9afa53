"""A rejoin ends though the old site's content store has less capacity than the writes need."""

import asyncio

from steps import write

from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def keep_writing(clients):
    while True:
        await asyncio.gather(*(clients.write(clients.new_put(page), "west") for page in PAGES[:4]))
        await asyncio.sleep(2)


async def rejoin_a_starved_site(world, clients, faults, operator):
    [server] = world.storage.sites["east"].servers["content"]
    with faults.stopped("east"):
        await operator.order(Failover("west"))
        for number in range(60):
            await write(clients, ("page", f"Page-{number}"), "west", links=())
        server.bodies_per_second = 2
    writing = asyncio.create_task(keep_writing(clients))
    await asyncio.sleep(4)
    ended = await operator.order(Rejoin("east"), 1200)
    assert ended.outcome == "done" or "east is not catching up on content" in ended.reason
    server.bodies_per_second = server.busy_until = 0
    writing.cancel()
    assert (await operator.order(Rejoin("east"), 300)).outcome == "done"


def test_it_is_done_or_names_the_store_that_is_not_catching_up():
    assert run_script(rejoin_a_starved_site, Layout(), 0).offences == []
