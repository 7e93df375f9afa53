"""A bound on the work in flight."""

import asyncio
import heapq
import itertools
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from siteswitch.runtime.tasks import each

T = TypeVar("T")
_MOVING_BYTES = 64 << 20


class Window:
    """Lets work begin while the weight in flight is within a limit that may change. One piece of work always may.

    Work of a lower rank goes first, and work of one rank goes in order.
    """

    def __init__(self, limit: float) -> None:
        self.limit = limit
        self.running = 0
        self._waiting: list[tuple[int, int, int, asyncio.Future[None]]] = []
        self._order = itertools.count()

    @property
    def is_full(self) -> bool:
        return bool(self._waiting)

    async def acquire(self, weight: int, rank: int = 0) -> None:
        if not self._waiting and self._fits(weight):
            self.running += weight
            return
        granted = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (rank, next(self._order), weight, granted))
        self.release(0)
        try:
            await granted
        except asyncio.CancelledError:
            self.release(0 if granted.cancelled() else weight)
            raise

    def release(self, weight: int) -> None:
        self.running -= weight
        while self._waiting:
            _, _, wanted, granted = self._waiting[0]
            if not granted.done():
                if not self._fits(wanted):
                    return
                granted.set_result(None)
                self.running += wanted
            heapq.heappop(self._waiting)

    def _fits(self, weight: int) -> bool:
        return not self.running or self.running + weight <= self.limit


async def each_by_size(
    items: Iterable[T], size: Callable[[T], int], work: Callable[[T], Awaitable[object]], at_once: int
) -> None:
    """`each`, for moving bodies, bounded by their bytes too. The smallest go first, and the largest four at a time."""
    window = Window(_MOVING_BYTES)

    async def in_turn(item: T) -> None:
        await window.acquire(weight := min(size(item), _MOVING_BYTES // 4))
        try:
            await work(item)
        finally:
            window.release(weight)

    await each(sorted(items, key=size), in_turn, at_once)
