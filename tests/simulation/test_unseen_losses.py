"""A rejoin lists what the other site wrote alone. From then on no cache serves those keys' older versions."""

import asyncio
from unittest import mock

from steps import PAGE, write

from siteswitch.operations import rejoin
from siteswitch.protocol.operations import Failover, Rejoin
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def read_between_the_listing_and_the_repair(world, clients, faults, operator):
    async def read_first(site):
        seen.append((await clients.read(PAGE, "east")).outcome)
        await share(site)

    share, seen = rejoin.share_voided_requests, []
    await write(clients, PAGE, links=())
    await asyncio.sleep(3)
    with faults.stopped("east"):
        await operator.order(Failover("west", confirm_down=("east",)))
        await write(clients, PAGE, "west", links=())
    with faults.stopped("west"):
        await asyncio.sleep(5)
        await operator.order(Failover("east", confirm_down=("west",)))
        await asyncio.sleep(3)
        for _ in range(3):  # They fill the cache.
            assert (await clients.read(PAGE, "east")).found
    with mock.patch.object(rejoin, "share_voided_requests", read_first):
        assert (await operator.order(Rejoin("west"))).outcome == "done"
    assert seen == ["unavailable"]


def test_a_cached_key_is_unavailable_once_its_unseen_write_is_listed():
    assert run_script(read_between_the_listing_and_the_repair, Layout(witness=False)).offences == []
