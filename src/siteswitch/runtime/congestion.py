"""A window for the bodies that clients are writing to one store.

A store that is given too many at once shares its time among them, until all time out and none is stored. So those that
it cannot take wait here instead. The window has no limit until the store is late. A stall counts only if it recurs, and
a straggler not at all.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator

from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.runtime import clock
from siteswitch.runtime.faults import Busy, StoreError
from siteswitch.runtime.window import Window

_LATE_S = 0.75
"""Beyond the store's own time. Background work yields sooner."""
_MOST_WAIT_S = 1.5
_LARGEST_BYTES = 1 << 20
"""A larger body would keep its place for longer than the others may wait."""
_FORGOTTEN_S = 10.0


class Congestion:
    def __init__(self) -> None:
        self._window = Window(math.inf)
        self._own_s = 0.0
        """How long the store took for its last lone request, or for any quicker one since."""
        self._judged_at = self._pressed_at = -math.inf
        self._answered_at = self._stall_ended_at = -math.inf
        self._was_late = False
        self._rank = self._begun = 0

    @contextlib.asynccontextmanager
    async def turn(self, size: int) -> AsyncIterator[None]:
        if size > _LARGEST_BYTES:
            yield
            return
        await self._enter()
        self._begun += 1
        began, number, alone = clock.now(), self._begun, self._window.running == 1
        try:
            yield
        except StoreError:
            if clock.now() - began > _LATE_S:  # A store that is down fails at once.
                self._late(number, began, clock.now() - began)
            raise
        else:
            took_s = max(0, clock.now() - began - size / SLOWEST_BYTES_PER_S)
            self._own_s = took_s if alone and self._window.running == 1 else min(self._own_s, took_s)
            if clock.now() - max(began, self._answered_at) > _LATE_S:
                self._stall_ended_at = clock.now()
            self._answered_at = clock.now()
            if took_s > self._own_s + _LATE_S:
                self._late(number, began, took_s - self._own_s)
            elif began >= self._judged_at:
                self._was_late = False
                if self._window.is_full:
                    self._window.limit += 1 if took_s < self._own_s + _LATE_S / 4 else 1 / self._window.limit
        finally:
            self._window.release(1)

    async def _enter(self) -> None:
        """The newest goes first, so that those which get a turn at all have not waited long."""
        if self._window.is_full:
            self._pressed_at = clock.now()
        elif clock.now() - self._pressed_at > _FORGOTTEN_S and not self._window.running:
            self._window.limit, self._was_late = math.inf, False
        self._rank -= 1
        try:
            async with asyncio.timeout(None if self._window.limit == math.inf else _MOST_WAIT_S):
                await self._window.acquire(1, self._rank)
        except TimeoutError:
            raise Busy("it is overloaded") from None

    def _is_straggler(self, number: int) -> bool:
        """More of the requests since have ended than are in hand, so it took over twice as long as they do."""
        return self._begun - number > 2 * (self._window.running - 1)

    def _late(self, number: int, began: float, late_s: float) -> None:
        """Requests that began before the last verdict say nothing new. One stall makes only one."""
        if began >= self._judged_at and not self._is_straggler(number):
            stalled = began < self._stall_ended_at or clock.now() - self._answered_at > _LATE_S
            if self._was_late or not stalled:
                self._window.limit = max(1, min(self._window.limit, self._window.running) / max(2, late_s / _LATE_S))
            self._judged_at = self._pressed_at = clock.now()
            self._was_late = True
