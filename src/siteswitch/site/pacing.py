"""Keeps this process's copying from starving the journal, with which it shares the link.

A link is shared among connections. Each copy in flight has one and the journal has one, so hundreds of copies leave it
almost nothing. That shows as this site's keepers trailing the other site's, and then fewer copies are let run.

What is already in flight must still cross, which on a slow link takes seconds. So when no witness answers, and every
write needs this link, a burst of copies starts small and doubles for as long as they are quick.
"""

import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from siteswitch import clock
from siteswitch.journal.client import Journal
from siteswitch.protocol import quorum
from siteswitch.protocol.messages import Peek
from siteswitch.protocol.tips import newest, voting
from siteswitch.waiting import Tasks

_WHOLE_BYTES = 16 << 10
"""A smaller body counts as part of a copy, down to an eighth. It is bytes that fill a link."""
_FEWEST = 4
_FIRST = 8
_IDLE_S = 1.0
_QUICK_ROUND_TRIPS = 3
"""A copy may have to connect, fetch, and be stored."""
_UNLIMITED = 1024
_STARVED_S = 0.06
"""How far the journal may trail, beyond a round trip."""
_GROWTH = 1.05
_PAUSE_S = 0.05


class Window:
    """Lets work begin in order, while the weight in flight is within a limit that may change. One always may."""

    def __init__(self, limit: float) -> None:
        self.limit = limit
        self.running = 0.0
        self.waiting: deque[tuple[asyncio.Future[None], float]] = deque()

    @asynccontextmanager
    async def turn(self, weight: float) -> AsyncIterator[None]:
        """Weights must add up exactly, as whole numbers and their eighths do."""
        granted = asyncio.get_running_loop().create_future()
        self.waiting.append((granted, weight))
        self.grant()
        try:
            await granted
            yield
        finally:
            if granted.done() and not granted.cancelled():
                self.running -= weight
            self.grant()

    def grant(self) -> None:
        while self.waiting:
            granted, weight = self.waiting[0]
            if not granted.done():
                if self.running and self.running + weight > self.limit:
                    return
                granted.set_result(None)
                self.running += weight
            self.waiting.popleft()


class Pacer:
    def __init__(self, journal: Journal, site: str, peer: str, tasks: Tasks) -> None:
        self._journal, self._tasks = journal, tasks
        self._places = journal.places[site], journal.places[peer]
        self._window = Window(_UNLIMITED)
        self._ended_at = -math.inf
        self._doubling = False
        self._round_trips: deque[float] = deque(maxlen=200)
        self._steering: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def turn(self, size: int) -> AsyncIterator[None]:
        window, weight = self._window, min(8, 1 + 8 * size // _WHOLE_BYTES) / 8
        idle = not window.running and clock.now() - self._ended_at > _IDLE_S
        if idle and len(quorum.holding(self._journal.places, self._journal.tips)) < 3:
            window.limit, self._doubling = _FIRST, True
        if window.running + weight > _FEWEST and (self._steering is None or self._steering.done()):
            self._steering = self._tasks.spawn(self._steer())
        try:
            async with window.turn(weight):
                began = clock.now()
                yield
                if self._doubling and window.waiting and self._round_trips:
                    window.limit += weight * (clock.now() - began < _QUICK_ROUND_TRIPS * min(self._round_trips))
        finally:
            self._ended_at = clock.now()

    async def _steer(self) -> None:
        window = self._window
        while window.running > _FEWEST or window.waiting:
            if await self._trailing_s() > _STARVED_S:
                window.limit, self._doubling = max(_FEWEST, min(window.limit, window.running) / 2), False
            elif window.waiting:
                window.limit = min(_UNLIMITED, window.limit * _GROWTH)
                window.grant()
            await asyncio.sleep(_PAUSE_S)

    async def _trailing_s(self) -> float:
        asked_at = clock.now()
        asking = (self._journal.ask(Peek(), 0.5, lambda tips: bool(voting(tips)), place) for place in self._places)
        near, far = map(voting, await asyncio.gather(*asking))
        if not near or not far:
            return 0
        self._round_trips.append(clock.now() - asked_at)
        return (newest(far).elapsed_ms - newest(near).elapsed_ms) / 1000 - min(self._round_trips)
