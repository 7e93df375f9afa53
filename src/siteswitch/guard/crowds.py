"""Serves all who want one very hot key from a single read, so that its cache node sees a bounded rate."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from siteswitch.guard.lease import Lease
from siteswitch.protocol.keys import Key
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import Tasks

R = TypeVar("R")

_READS_PER_S = 5_000
"""Of one key, by the whole site."""
_LONGEST_ROUND_S = 0.02
_HOT = 4
"""Reads of a key within one round."""
_FEW_READERS = 20
"""So few processes cannot swamp a cache node, and a round would only make them wait."""


class Crowds(Generic[R]):
    """A reader joins only a read that has not begun, so its answer is as fresh as one of its own."""

    def __init__(self, tasks: Tasks, lease: Lease, read: Callable[[Key], Awaitable[R]]) -> None:
        self._tasks, self._lease, self._read = tasks, lease, read
        self._counts: dict[Key, int] = {}
        self._counted_until = 0.0
        self._crowds: dict[Key, Batcher[None, R]] = {}

    def read(self, key: Key) -> Awaitable[R]:
        if self._lease.readers <= _FEW_READERS:
            return self._read(key)
        if key not in self._crowds:
            round_s = min(_LONGEST_ROUND_S, self._lease.readers / _READS_PER_S)
            if (now := clock.now()) >= self._counted_until:
                self._counts, self._counted_until = {}, now + round_s
            count = self._counts[key] = self._counts.get(key, 0) + 1
            if count < _HOT:
                return self._read(key)
            self._gather(key, round_s)
        return self._crowds[key].submit(None)

    def _gather(self, key: Key, round_s: float) -> None:
        async def serve(crowd: list[None]) -> list[R]:
            if len(crowd) == 1:
                self._crowds.pop(key, None)
            return [await self._read(key)] * len(crowd)

        self._crowds[key] = Batcher(self._tasks, serve, at_once=100, size=1 << 30, linger_s=round_s)
        asyncio.get_running_loop().call_later(1, self._crowds.pop, key, None)
