"""Steps that many scripts share."""

import asyncio
from dataclasses import replace
from itertools import count

from siteswitch.stores.base import StoreError
from siteswitch_lab.simulation.clients import FILES, PAGES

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
