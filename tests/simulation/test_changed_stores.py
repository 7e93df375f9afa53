"""A site's auditors are given another bucket, one at a time."""

import asyncio
from functools import partial

import pytest
from steps import until
from test_rival_orders import restart
from test_vanished_bodies import many, written

from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script
from siteswitch_lab.simulation.stores.bodies import MemoryBlobs


async def change_the_bucket(order, copied, world, clients, faults, operator):
    west = world.storage.sites["west"]
    await written(clients, many("blobs", 20)[:10])
    [new], old = west.servers["blobs"], MemoryBlobs()
    old.objects, old._beacons = dict(new.store.objects), dict(new.store._beacons)
    for cell in world.services[order[1]]._site.stores.cells:
        cell.bodies["blobs"]._server = type(new)(new.role, old, new.process)
        for method in ("put", "get", "digests", "remove", "beacon", "set_beacon"):
            vars(cell.bodies["blobs"]).pop(method, None)
    if not copied:
        new.store.wipe()
    restart(world, order[0])
    await asyncio.sleep(5)
    objects = await written(clients, many("blobs", 30)[10:])
    await asyncio.sleep(5)
    restart(world, order[1])
    await until(lambda: world.state().sites["west"].marks["blobs"] > max(version for _, version in objects))
    assert set(objects) <= new.store.objects.keys()


@pytest.mark.parametrize("copied", [False, True], ids=["empty", "copied"])
@pytest.mark.parametrize("order", [("west-auditor-0", "west-auditor-1"), ("west-auditor-1", "west-auditor-0")])
def test_what_was_copied_to_the_old_bucket_does_not_count_for_the_new_one(order, copied):
    script = partial(change_the_bucket, order, copied)
    assert run_script(script, Layout(auditors=2, slices=2), 0).offences == []
