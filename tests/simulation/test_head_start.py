"""A failover takes carried bodies from the journal while it is still promoting their rows."""

import asyncio
import contextlib
from functools import partial

import pytest
from steps import until, write

from siteswitch.protocol.operations import Failover
from siteswitch.recovery.promote import Promotion
from siteswitch_lab.simulation.clients import PAGES
from siteswitch_lab.simulation.layout import ALL, Layout
from siteswitch_lab.simulation.run import run_script


async def fail_over_with_a_slow_promotion(emptied, world, clients, faults, operator):
    west, decide, promoting, freed = world.storage.sites["west"], Promotion._decide, asyncio.Event(), asyncio.Event()

    async def held(*args):
        promoting.set()
        await freed.wait()
        return await decide(*args)

    Promotion._decide = held  # The script has a process of its own.
    await asyncio.sleep(3)
    with faults.lagging("content", 1000), contextlib.ExitStack() as outage:
        outage.enter_context(faults._down(west.servers["content"]))
        for page in PAGES:
            await write(clients, page, links=())
        await asyncio.sleep(1)
        with faults.stopped("east"):
            failover = asyncio.create_task(operator.order(Failover("west")))
            await promoting.wait()
            await asyncio.sleep(1)
            outage.close()
            await until(lambda: {key for key, _ in west.content.objects} >= set(PAGES))
            if emptied:
                west.content.wipe()
            freed.set()
            assert (await failover).counts.keys() <= {"stale"}
            assert {(await clients.read(page, "west")).outcome for page in PAGES} == {"found"}


@pytest.mark.parametrize("emptied", [False, True], ids=["kept", "emptied before the report"])
def test_carried_bodies_are_stored_before_writes_open(emptied):
    script = partial(fail_over_with_a_slow_promotion, emptied)
    assert run_script(script, Layout(carry_bytes=ALL), 0).offences == []
