"""Keeps this process's copying from starving the journal, with which it shares the link.

A link is shared among connections. Each copy in flight has one and the journal has one, so hundreds of copies leave it
almost nothing. That shows as this site's keepers trailing the other site's, and then fewer copies are let run.

By then writes have already waited. Copies slow down long before the journal does, and once they queue, more of them
gain nothing. So the limit rises briskly only while they are quick. While they are slow it falls if the journal has
trailed lately, and otherwise creeps up, in case it is just the store that is slow.

What is already in flight must still cross, which on a slow link takes seconds. So when no witness answers, and every
write needs this link, a burst of copies starts small and doubles for as long as they are quick.
"""

import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from siteswitch.journal.client import Journal
from siteswitch.protocol import quorum
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.tips import newest, voting
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Tasks

_WHOLE_BYTES = 16 << 10
"""A smaller body counts as part of a copy, down to an eighth. It is bytes that fill a link."""
_FEWEST = 4
_FIRST = 8
_IDLE_S = 1.0
_QUICK_S = 0.15
"""For each `_WHOLE_BYTES` of a copy, beyond the latest round trip, which a busy machine lengthens too."""
_UNLIMITED = 1024
_STARVED_S = 0.06
"""How far the journal may trail, beyond a round trip."""
_GROWTH, _CREEP = 1.05, 1.01
_WARY_S = 60.0
"""Finding the link's limit slows writes for about half a second, which must be under a hundredth of the time."""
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
    """Paces the fetches from one of the other site's stores. Pages share a connection and files do not, so a limit that
    has proved harmless for one store says nothing of the other."""

    def __init__(self, journal: Journal, site: str, peer: str, tasks: Tasks) -> None:
        self._journal, self._tasks = journal, tasks
        self._places = journal.places[site], journal.places[peer]
        self._window = Window(_UNLIMITED)
        self._ended_at = self._starved_at = -math.inf
        self._doubling = False
        self._quick_less_slow = 0.0
        """By weight, among the copies that have ended since the limit was last steered."""
        self._round_trips: deque[float] = deque(maxlen=200)
        self._steering: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def turn(self, size: int) -> AsyncIterator[None]:
        """Hold it only while the body crosses the link. Any other wait would let the limit grow untested."""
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
                if window.waiting and self._round_trips:
                    queued_s = (clock.now() - began - self._round_trips[-1]) / max(1, size / _WHOLE_BYTES)
                    self._quick_less_slow += weight if queued_s < _QUICK_S else -weight
                    if self._doubling and 2 * queued_s < _QUICK_S:
                        window.limit += weight
        finally:
            self._ended_at = clock.now()

    async def _steer(self) -> None:
        window = self._window
        while window.running > _FEWEST or window.waiting:
            if await self._is_starved():
                window.limit, self._doubling = max(_FEWEST, min(window.limit, window.running) / 2), False
                self._starved_at = clock.now()
            elif window.waiting:
                window.limit = min(_UNLIMITED, window.limit * self._growth())
                window.grant()
            self._quick_less_slow = 0
            await asyncio.sleep(_PAUSE_S)

    def _growth(self) -> float:
        if self._quick_less_slow > 0 or self._window.limit < _FIRST:
            return _GROWTH
        if clock.now() - self._starved_at > _WARY_S:
            return _CREEP
        return 1 / _GROWTH if self._quick_less_slow else 1

    async def _is_starved(self) -> bool:
        """A keeper that answers late looks a little starved, so that must be seen twice."""
        trailing_s = await self._trailing_s()
        return trailing_s > 2 * _STARVED_S or (trailing_s > _STARVED_S and await self._trailing_s() > _STARVED_S)

    async def _trailing_s(self) -> float:
        asked_at = clock.now()
        asking = (self._journal.ask(Peek(), 0.5, lambda tips: bool(voting(tips)), place) for place in self._places)
        near, far = map(voting, await asyncio.gather(*asking))
        if not near or not far:
            return 0
        self._round_trips.append(clock.now() - asked_at)
        return (newest(far).elapsed_ms - newest(near).elapsed_ms) / 1000 - min(self._round_trips)
