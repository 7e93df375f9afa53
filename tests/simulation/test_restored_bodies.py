"""A body that is being put back must not outlast a delete that overtakes it."""

import asyncio

from steps import FILE, until, write

from siteswitch.protocol.journal import Intent, Loss
from siteswitch.recovery.rejoin.collected import copy_beneath
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

CONTROLLER = "east-controller-0"


async def delete_during_the_copy(world, clients, faults, operator):
    version, blobs = await write(clients), world.storage.sites["east"].bodies["blobs"]
    await asyncio.sleep(3)
    site, storing, swept = world.services[CONTROLLER]._site, asyncio.Event(), asyncio.Event()

    async def hold(label):
        if label == "blobs.put" and world.loop.current.name == CONTROLLER:
            storing.set()
            await swept.wait()

    world.storage.weather.hold, faults.loses_data = hold, True
    blobs.lose([(FILE, version)])
    above = [Loss(Intent(FILE, version + 1), certain=True)]
    copying = asyncio.create_task(world.ask(CONTROLLER, copy_beneath(above, site.peer, site.stores, 0), 200))
    await until(storing.is_set)
    await write(clients, deleted=True)
    garbage = world.storage.sites["east"].shard(FILE).tables.garbage
    await until(lambda: garbage)
    await asyncio.sleep(1)
    garbage.clear()  # As if the next sweep of the deleted bytes were hours off.
    swept.set()
    await copying
    await asyncio.sleep(3)
    assert (FILE, version) not in blobs.objects


def test_a_rejoin_s_copy_is_removed_again_if_a_delete_has_overtaken_it():
    assert run_script(delete_during_the_copy, Layout()).offences == []
