"""The one limiter. A process has one for each store of each shard, so that trouble in one slows no other.
A web process has two more for its own processor, one for reads and one for writes.

Live requests are refused while the store is jammed, so that those already admitted finish in time.
Recovery, and after it scrubbing, share a window that narrows when the store answers late or fails, and widens while it
is quick. That keeps the store's queue at a third of what jams it, which is how work in one process yields to live
requests in another. If the narrowest window is still too much, recovery rests between turns and scrubbing stops.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from enum import IntEnum
from itertools import islice
from typing import TypeVar

from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.runtime import clock
from siteswitch.runtime.congestion import Congestion
from siteswitch.runtime.faults import Busy, StoreError
from siteswitch.runtime.window import Window

T = TypeVar("T")

_JAMMED_S = 1.5
_ALWAYS_ADMITTED = 17
"""So that one stuck request jams nothing, and a store that has recovered is noticed."""
_PLACE_S = _JAMMED_S / 2
"""A request counts against a processor for only so long, which is longer than any takes in a flood. After that it is
waiting for a store or a busy machine, and refusing others would not hasten it."""
_SLOW_S = _JAMMED_S / 3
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


class _Live:
    __slots__ = ("_ended",)

    def __init__(self, ended: Callable[[object], None]) -> None:
        self._ended = ended

    def __enter__(self) -> None:
        pass

    def end(self, *_: object) -> None:
        self._ended(self)

    __exit__ = end


class Limiter:
    def __init__(
        self, narrowest: int = 1, always_admitted: int = _ALWAYS_ADMITTED, is_late: Callable[[], object] | None = None
    ) -> None:
        """`is_late` is for a resource that has a better sign of a jam than how long its requests take."""
        self.narrowest, self._always_admitted = narrowest, always_admitted
        self._is_late = is_late
        self.congestion = Congestion()
        self._window = Window(_FIRST_TIMES * narrowest)
        self._quickest_s = math.inf
        self._narrowed_at = self._swamped_at = self._rest_until = -math.inf
        self._slow = False
        self._scrubbing = asyncio.Lock()
        self._late_at: dict[object, float] = {}
        self._late_in_a_row = 0

    @property
    def in_hand(self) -> int:
        return len(self._late_at)

    @property
    def is_jammed(self) -> bool:
        """Whether a further live request should be refused at once."""
        if len(self._late_at) < self._always_admitted:
            return False
        if self._is_late is None:
            return self._are_answers_late()
        if not self._is_late():
            return False
        newest_first = reversed(self._late_at.values())
        return next(islice(newest_first, self._always_admitted - 1, None)) - _JAMMED_S + _PLACE_S > clock.now()

    def _are_answers_late(self) -> bool:
        now = clock.now()
        # Requests that time out leave the queue, though the store is no better.
        late = sum(at < now for at in self._late_at.values()) if min(self._late_at.values()) < now else 0
        return max(late, self._late_in_a_row) >= self._always_admitted

    def live(self, size: int = 0) -> "_Live":
        """A live request of so many bytes is in flight, from now until the block ends or `end` is called."""
        request = _Live(self._ended)
        self._late_at[request] = clock.now() + _JAMMED_S + size / SLOWEST_BYTES_PER_S
        return request

    def _ended(self, request: object) -> None:
        self._late_in_a_row = self._late_in_a_row + 1 if self._late_at.pop(request) < clock.now() else 0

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
                self._narrow(began, max(clock.now() - began, _FIRST_TIMES * _SLOW_S * isinstance(error, Busy)))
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
