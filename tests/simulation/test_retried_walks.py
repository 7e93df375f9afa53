"""A cell's comparison whose step fails is tried ever more rarely, and for as long as any other may go on."""

import asyncio
from functools import partial

import pytest

from siteswitch.operations.scrubbing import Walks
from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script


async def fail_together(recovers, world, clients, faults, operator):
    """Both fail for 40 s. The second's retry then takes 100 s, and the first's store is back a little later."""
    walks, began, tries = Walks(None, None, {}, None), world.loop.now, []

    async def first():
        tries.append(world.loop.now)
        if world.loop.now < began + 70 or not recovers:
            raise StoreError

    async def second():
        if world.loop.now < began + 40 or not recovers:
            await asyncio.sleep(20)
            raise StoreError
        await asyncio.sleep(100)

    walks._take_steps = lambda _, ask: walks._step(ask)
    ends = await asyncio.gather(*(walks._walk("", ask) for ask in (first, second)), return_exceptions=True)
    assert len(tries) < 50
    assert [type(end) for end in ends] == [type(None) if recovers else StoreError] * 2
    assert tries[-1] < began + 80


@pytest.mark.parametrize("recovers", [True, False])
def test_a_cell_that_is_in_a_long_retry_counts_as_going_on(recovers):
    assert run_script(partial(fail_together, recovers), Layout(), 0).offences == []
