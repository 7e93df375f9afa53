"""How many calls a process may have under way at one database, each on a connection of its own.

Every process of a site calls every shard now and then, if only to look up a file that a page lists. Among many shards
it gets one connection to each, and more only to those that it calls often. That a database is slow earns it none.
"""

import math

from siteswitch.runtime import clock
from siteswitch.runtime.window import Window

MOST = 6
_OVER_ALL_SHARDS = 24
_OFTEN_CALLS, _OFTEN_S = 50, 5.0
_REMEMBERED_S = 60.0


class Turns:
    def __init__(self, shards: int) -> None:
        self.least = max(1, min(MOST, _OVER_ALL_SHARDS // shards))
        self._window = Window(self.least)
        self._calls = 0
        self._counted_until = self._often_until = -math.inf

    @property
    def limit(self) -> int:
        return MOST if clock.now() < self._often_until else self.least

    async def __aenter__(self) -> None:
        if (now := clock.now()) > self._counted_until:
            self._calls, self._counted_until = 0, now + _OFTEN_S
        self._calls += 1
        if self._calls >= _OFTEN_CALLS:
            self._often_until = now + _REMEMBERED_S
        self._window.limit = self.limit
        await self._window.acquire(1)

    async def __aexit__(self, *_: object) -> None:
        self._window.release(1)
