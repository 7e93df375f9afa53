"""Keeps an auditor's backlog from swamping a body store, so that the application's requests still get through.

All the process's requests to one store share a window of bodies in flight. It narrows when the store is slow to answer
or fails, and widens while it is quick. The store's queue then stays far shorter than anyone's timeout. If the
narrowest window is still too much, requests rest between turns, and removals, which can wait, all but stop.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any, TypeVar, cast

from siteswitch.config import BodyStore
from siteswitch.payload import Payload
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each
from siteswitch.site.pacing import Window
from siteswitch.stores.base import Bodies, ObjectId, StoreError

T = TypeVar("T")

_FEWEST: dict[BodyStore, int] = {"content": 50, "blobs": 16}
"""Also how many are checked or removed in one call."""
_REMOVALS_AT_ONCE: dict[BodyStore, int] = {"content": 2, "blobs": 1}
_REMOVAL_WEIGHT: dict[BodyStore, int] = {"content": 8, "blobs": 1}
"""How many checks one removal counts as. In Cassandra it is a read and a synced write."""
_WIDEST_TIMES = 16
_SLOW_S = 0.5
"""Beyond the store's quickest answer. Guards begin to refuse writes at three times this."""
_GROWTH = 0.25
_MOST_REST_S = 2.0
_RECOVERY_S = 10.0
_MOST_REMOVAL_WAIT_S = 60.0


def throttled(stores: dict[BodyStore, Bodies]) -> dict[BodyStore, Bodies]:
    return {name: cast(Bodies, _Throttled(bodies, name)) for name, bodies in stores.items()}


class _Throttled:
    def __init__(self, bodies: Bodies, name: BodyStore) -> None:
        self._bodies, self._fewest, self._removals = bodies, _FEWEST[name], _REMOVALS_AT_ONCE[name]
        self._removal_weight = _REMOVAL_WEIGHT[name]
        self._window = Window(4 * self._fewest)
        self._quickest_s = math.inf
        self._narrowed_at = self._swamped_at = self._rest_until = -math.inf
        self._slow = False
        self._removing = asyncio.Lock()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._bodies, name)

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        async def check(part: Sequence[ObjectId]) -> list[bytes | None]:
            return await self._call(partial(self._bodies.digests, part), bodies=len(part))

        found = await each(batches(objects, self._fewest), check, _WIDEST_TIMES)
        return [digest for part in found for digest in part]

    async def get(self, object_: ObjectId) -> Payload | None:
        return await self._call(partial(self._bodies.get, object_), size=lambda found: found.size if found else 0)

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        await self._call(partial(self._bodies.put, object_, payload, replace=replace), size=lambda _: payload.size)

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        async def remove(part: Sequence[ObjectId]) -> None:
            async with self._removing:
                latest = clock.now() + _MOST_REMOVAL_WAIT_S
                while (wait_s := min(self._swamped_at + _RECOVERY_S, latest) - clock.now()) > 0:
                    await asyncio.sleep(wait_s + 0.01)
            await self._call(partial(self._bodies.remove, part), bodies=self._removal_weight * len(part))

        await each(batches(objects, self._fewest), remove, self._removals)

    async def _call(
        self, request: Callable[[], Awaitable[T]], bodies: int = 1, size: Callable[[T], int] = lambda _: 0
    ) -> T:
        window = self._window
        async with window.turn(bodies):
            if (rest_s := self._rest_until - clock.now()) > 0:
                await asyncio.sleep(rest_s)
            began = clock.now()
            try:
                answer = await request()
            except StoreError:
                self._narrow(began, clock.now() - began)
                raise
            took_s = clock.now() - began
            self._quickest_s = min(self._quickest_s, took_s)
            if (late_s := took_s - self._quickest_s - size(answer) / SLOWEST_BYTES_PER_S) > _SLOW_S:
                if self._narrow(began, late_s):
                    # One late answer may only be the end of an outage.
                    if self._slow and window.limit == self._fewest:
                        self._rest_until = clock.now() + min(late_s - _SLOW_S, _MOST_REST_S)
                    self._slow = True
            elif began >= self._narrowed_at:
                self._slow = False
                if window.waiting and late_s < _SLOW_S / 2:  # Answers lag behind the window, which would overshoot.
                    growth = _GROWTH * min(bodies, window.limit)
                    window.limit = min(window.limit + growth, _WIDEST_TIMES * self._fewest)
            return answer

    def _narrow(self, began: float, late_s: float) -> bool:
        """By half, or by as much as would have made the answer timely. Requests from before that say nothing new."""
        if began < self._narrowed_at:
            return False
        self._window.limit = max(self._fewest, self._window.limit / max(2, late_s / _SLOW_S))
        self._narrowed_at = clock.now()
        if self._window.limit == self._fewest and late_s > _SLOW_S:  # A quick failure may be one body's own.
            self._swamped_at = clock.now()
        return True
