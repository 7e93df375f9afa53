"""Steps that many scripts share."""

import asyncio
from dataclasses import replace
from functools import partial
from itertools import count

from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES
from siteswitch_lab.simulation.run import run_script

FILE, PAGE = FILES[1], PAGES[1]
"""The recovery writes to neither."""


async def write(clients, key=FILE, site="east", **changes):
    attempt = await clients.write(replace(clients.new_put(key), **changes), site)
    assert attempt.outcome == "acknowledged"
    return attempt.version


async def until(condition):
    for turn in count():
        if condition():
            return
        assert turn < 3000
        await asyncio.sleep(0.01)


async def refuse(*_):
    raise StoreError


def lines(world, site, operation, key):
    findings = world.storage.sites[site].findings()
    return [(f.finding, f.version) for f in findings if f.key == key and f.operation == operation.id]


def holds(script, layout):
    """What the script returns, for the test of an open bug. A set-up that fails raises no `AssertionError`."""
    return "it holds" in run_script(partial(_note_verdict, script), layout).reached


async def _note_verdict(script, world, *cast):
    try:
        world.events.reach("it holds" if await script(world, *cast) else "it does not hold")
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
