"""A process has one limiter for each store of each shard, so that trouble in one slows no other.

Clients' writes are admitted by its `capacity`, and their bodies take turns by its `congestion`.
Recovery, and after it scrubbing, share a window that narrows when the store answers late or fails, and widens while it
is quick. That keeps the store's queue at a third of what is late, which is how work in one process yields to live
requests in another. If the narrowest window is still too much, recovery rests between turns and scrubbing stops.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from enum import IntEnum
from typing import TypeVar

from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.runtime import clock
from siteswitch.runtime.capacity import LATE_S, Capacity
from siteswitch.runtime.congestion import Congestion
from siteswitch.runtime.faults import Busy, StoreError
from siteswitch.runtime.window import Window

T = TypeVar("T")

_SLOW_S = LATE_S / 3
"""Beyond the store's quickest answer."""
_FIRST_TIMES, _WIDEST_TIMES = 4, 16
_GROWTH = 0.25
_MOST_REST_S = 2.0
_RECOVERY_S = 10.0
_MOST_SCRUB_WAIT_S = 60.0


class Priority(IntEnum):
    JOURNAL = 0
    """Fences, watermarks and probes. They neither wait nor are refused."""
    LIVE = 1
    RECOVERY = 2
    SCRUB = 3
    """Also the removal of bodies."""


class Limiter:
    def __init__(self, narrowest: int = 1) -> None:
        self.narrowest = narrowest
        self.capacity = Capacity()
        self.congestion = Congestion()
        self._window = Window(_FIRST_TIMES * narrowest)
        self._quickest_s = math.inf
        self._narrowed_at = self._swamped_at = self._rest_until = -math.inf
        self._slow = False
        self._scrubbing = asyncio.Lock()

    def set_narrowest(self, narrowest: int) -> None:
        if narrowest != self.narrowest:
            self.narrowest = narrowest
            self._window.limit = min(max(self._window.limit, narrowest), _WIDEST_TIMES * narrowest)

    async def in_turn(
        self, priority: Priority, request: Callable[[], Awaitable[T]], weight: int, size: Callable[[T], int]
    ) -> T:
        """`size` tells from the answer how many bytes were moved, which excuses some lateness."""
        if priority == Priority.SCRUB:
            await self._await_calm()
        await self._window.acquire(weight, priority)
        try:
            if (rest_s := self._rest_until - clock.now()) > 0:
                await asyncio.sleep(rest_s)
            began = clock.now()
            try:
                answer = await request()
            except StoreError as error:
                late_s = max(clock.now() - began, _FIRST_TIMES * _SLOW_S * isinstance(error, Busy))
                if priority != Priority.SCRUB or late_s > _SLOW_S:  # A store that refuses removals is not overloaded.
                    self._narrow(began, late_s)
                raise
            took_s = clock.now() - began
            self._quickest_s = min(self._quickest_s, took_s)
            self._steer(began, took_s - self._quickest_s - size(answer) / SLOWEST_BYTES_PER_S, weight)
            return answer
        finally:
            self._window.release(weight)

    async def _await_calm(self) -> None:
        async with self._scrubbing:
            latest = clock.now() + _MOST_SCRUB_WAIT_S
            while (wait_s := min(self._swamped_at + _RECOVERY_S, latest) - clock.now()) > 0:
                await asyncio.sleep(wait_s + 0.01)

    def _steer(self, began: float, late_s: float, weight: int) -> None:
        window = self._window
        if late_s > _SLOW_S:
            if self._narrow(began, late_s):
                if self._slow and window.limit == self.narrowest:  # One late answer may only be the end of an outage.
                    self._rest_until = clock.now() + min(late_s - _SLOW_S, _MOST_REST_S)
                self._slow = True
        elif began >= self._narrowed_at:
            self._slow = False
            if window.is_full and late_s < _SLOW_S / 2:  # Answers lag behind the window, which would overshoot.
                window.limit = min(window.limit + _GROWTH * min(weight, window.limit), _WIDEST_TIMES * self.narrowest)

    def _narrow(self, began: float, late_s: float) -> bool:
        """By half, or by as much as would have made the answer timely. Requests from before that say nothing new."""
        if began < self._narrowed_at:
            return False
        self._window.limit = max(self.narrowest, self._window.limit / max(2, late_s / _SLOW_S))
        self._narrowed_at = clock.now()
        if self._window.limit == self.narrowest and late_s > _SLOW_S:  # A quick failure may be one body's own.
            self._swamped_at = clock.now()
        return True
