"""Other calls to a cache node ride with its rounds of checks."""

import asyncio
from types import SimpleNamespace

import pytest

from siteswitch.guard.read.doubts import Doubts
from siteswitch.guard.read.freshness import _FULL_ROUND, _CacheNode
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Tasks
from siteswitch_lab.simulation.stores.cache import MemoryCache

KEY = "page", "a"


@pytest.mark.parametrize("turns", range(8))
async def test_a_look_up_is_answered_whenever_it_comes_around_the_last_round(turns):
    site = SimpleNamespace(tasks=Tasks(), stores=SimpleNamespace(caches=[MemoryCache()]))
    lease = SimpleNamespace(holder=SimpleNamespace(floor=0, era=0, required={}, judge=None), readers=1, valid=True)
    lease.cache_floor = 0
    node = _CacheNode(site, lease, Doubts(lease.holder, 1), 0, lambda *_: None)
    node._next_round_at = clock.now() + 60
    node.ask(ask := (SimpleNamespace(key=KEY, version=1), None))
    rider = node.get.submit(KEY)
    await asyncio.sleep(0.01)

    async def fill_the_round():
        for _ in range(3):
            await asyncio.sleep(0)
        for _ in range(_FULL_ROUND - 1):
            node.ask(ask)

    site.tasks.spawn(fill_the_round())
    for _ in range(turns):
        await asyncio.sleep(0)
    async with asyncio.timeout(5):
        await asyncio.gather(rider, node.get.submit(KEY))
