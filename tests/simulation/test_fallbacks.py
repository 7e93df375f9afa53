"""A body that a failover found missing: what its key falls back on, and what a restore does to its repair."""

import asyncio
from contextlib import nullcontext
from functools import partial

import pytest
from steps import FILE, until, write
from test_full_copies import wipe

from siteswitch.protocol.operations import Failover, Reconcile, Rejoin, Switch
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def give_up_at_a_rebuilt_site(is_peer_lost, world, clients, faults, operator):
    """Its full copy has only the head, whose body no site has."""
    east = world.storage.sites["east"]
    await asyncio.sleep(2)
    first = await write(clients, FILE)
    await asyncio.sleep(5)
    whole = (await clients.read(FILE, "east")).found.data
    with faults.lagging("blobs", 30):
        assert await write(clients, FILE) > first
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"dangling": 1}
            wipe(faults, east.rows[0]), east.bodies["blobs"].wipe()
    assert (await operator.order(Rejoin("east"))).outcome == "needs_attention"
    await asyncio.sleep(10)
    assert (await operator.order(Switch("east"))).outcome == "done"
    with faults.stopped("west") if is_peer_lost else nullcontext():
        assert (await operator.order(Reconcile(give_up_on="west"))).outcome == "done"
        assert (await clients.read(FILE, "east")).found.data == whole
    await operator.order(Rejoin("west"))


@pytest.mark.parametrize("is_peer_lost", [False, True])
def test_a_give_up_at_a_rebuilt_site_falls_back_on_what_the_other_had(is_peer_lost):
    assert run_script(partial(give_up_at_a_rebuilt_site, is_peer_lost), Layout()).offences == []


async def restore_a_backup_from_amid_an_emergency(world, clients, faults, operator):
    blobs = world.storage.sites["west"].bodies["blobs"]
    await asyncio.sleep(2)
    with faults.lagging("blobs", 30):
        version = await write(clients, FILE)
        await asyncio.sleep(0.5)
        with faults.stopped("east"):
            assert (await operator.order(Failover("west"))).counts == {"dangling": 1}
            await asyncio.sleep(5)
            beacons = dict(blobs._beacons)
    assert (await operator.order(Rejoin("east"))).outcome == "done"
    assert (await operator.order(Switch("east"))).outcome == "done"
    await asyncio.sleep(30)
    faults.loses_data = True
    blobs.lose([(FILE, version)])
    blobs._beacons = beacons
    await until(lambda: (FILE, version) in blobs.objects)


def test_a_store_that_goes_back_to_before_a_repair_gets_that_body_again():
    assert run_script(restore_a_backup_from_amid_an_emergency, Layout()).offences == []
