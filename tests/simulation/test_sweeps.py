"""A backlog of removals waits for the other site's content store if that is slow, but not if it is away."""

import asyncio
from functools import partial

import pytest

from siteswitch.stores.base import Busy, Garbage, NotSent
from siteswitch_lab.simulation.layout import Layout
from siteswitch_lab.simulation.run import run_script

BACKLOG = 5_000


async def sweep_a_backlog(error, world, clients, faults, operator):
    content = world.storage.sites["east"].content
    set_beacon = content.set_beacon

    async def as_the_store_is(version, name=""):
        if error and name:
            raise error
        await set_beacon(version, name)

    content.set_beacon = as_the_store_is
    [rows] = world.storage.sites["west"].rows
    remove, removed = (theirs := world.storage.sites["west"].content).remove, set()

    async def counted(objects):
        removed.update(objects)
        await remove(objects)

    theirs.remove = counted
    await rows.discard([Garbage("content", (("page", f"Gone-{n}"), 5)) for n in range(BACKLOG)])
    await asyncio.sleep(8)
    assert 0 < len(removed) < 200 if isinstance(error, Busy) else len(removed) == BACKLOG
    content.set_beacon = set_beacon
    await asyncio.sleep(12)
    assert len(removed) == BACKLOG


@pytest.mark.parametrize("error", [None, Busy("write timeout"), NotSent("no route")], ids=["well", "busy", "away"])
def test_only_a_busy_store_at_the_other_site_holds_a_sweep_back(error):
    assert run_script(partial(sweep_a_backlog, error), Layout(), 0).offences == []
