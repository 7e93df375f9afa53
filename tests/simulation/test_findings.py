"""A finding's life, from one loss to the next."""

import asyncio

from siteswitch.protocol.operations import Reconcile
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def lose_a_body_twice(world, clients, faults, operator):
    faults.loses_data, file = True, FILES[0]
    object_ = file, (await clients.write(clients.new_put(file), "east")).version
    await asyncio.sleep(5)
    stores = [site.bodies["blobs"] for site in world.storage.sites.values()]
    backup = stores[0].objects[object_]
    for _ in range(2):
        for store in stores:
            store.lose([object_])
        await clients.read(file, "east")
        await asyncio.sleep(30)
        assert [line.state for line in world.storage.sites["east"].findings()] == ["open"]
        stores[1].objects[object_] = backup
        assert (await operator.order(Reconcile())).outcome == "done"
        assert [line.state for line in world.storage.sites["west"].findings()] == ["restored"]


def test_a_body_that_is_lost_again_after_its_repair_is_reported_again():
    assert run_script(lose_a_body_twice, Layout()).offences == []
