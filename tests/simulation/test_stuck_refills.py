"""A keeper that cannot finish its refill still takes every parcel that another has."""

import asyncio

from steps import PAGE, until
from test_carried import offences

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.messages.parcels import FetchParcels, Keep
from siteswitch_lab.simulation.layout import ALL, Layout


async def empty_two_keepers_in_turn_above_a_parcel_that_none_has(scene):
    refusing, slow = [True], [True]

    async def keep(node, message, real):
        return [] if refusing else await real()

    async def fetch(node, message, real):
        if slow:
            raise Unreachable
        return await real()

    scene.world.kill("west-auditor-0")
    scene.ending.callback(scene.world.start, "west-auditor-0")
    scene.stall()
    scene.intercept(Keep, keep)
    bare = await scene.put(PAGE)
    refusing.clear()
    await asyncio.sleep(3)
    put = await scene.put()
    assert (bare.outcome, bare.carried, put.carried) == ("acknowledged", False, True)
    scene.intercept(FetchParcels, fetch)
    for keeper in ("witness-keeper-0", "west-keeper-0"):
        await scene.faults.replace_disk(keeper)
        await until(lambda: not scene.faults._mending_keeper)
    slow.clear()
    await asyncio.sleep(10)
    async with scene.failed_over():
        assert await scene.shown() == put.version


def test_a_parcel_that_no_keeper_has_does_not_hold_up_the_others():
    assert offences(empty_two_keepers_in_turn_above_a_parcel_that_none_has, Layout(carry_bytes=ALL)) == []
