"""A switch under a lag that stays, or passes."""

import asyncio

from siteswitch.protocol.cases import Switch
from siteswitch_lab.simulation.clients import FILES
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def keep_uploading(clients):
    while True:
        await clients.write(clients.new_put(FILES[0]), "east")
        await asyncio.sleep(0.2)


async def switch_through_a_passing_lag(world, clients, faults, operator):
    uploading = asyncio.create_task(keep_uploading(clients))
    with faults.lagging("blobs", 3):
        switch = asyncio.create_task(operator.order(Switch("west"), 100))
        await asyncio.sleep(25)
    assert ((await switch).outcome, (await switch).write_pause_seconds < 0.5) == ("done", True)
    uploading.cancel()


def test_a_switch_waits_out_a_lag_rather_than_pause_for_it():
    assert run_script(switch_through_a_passing_lag, Layout()).offences == []


async def switch_through_a_lasting_lag(world, clients, faults, operator):
    uploading = asyncio.create_task(keep_uploading(clients))
    with faults.lagging("blobs", 3):
        switch = await operator.order(Switch("west", drain_timeout_s=40), 100)
    assert switch.outcome == "done"
    assert "accepted a longer pause" in switch.reason
    uploading.cancel()


def test_it_accepts_a_longer_pause_before_its_time_is_up_and_says_so():
    assert run_script(switch_through_a_lasting_lag, Layout()).offences == []
