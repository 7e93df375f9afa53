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


class Pacer:
    def __init__(self, journal: Journal, site: str, peer: str, tasks: Tasks) -> None:
        self._journal, self._tasks = journal, tasks
        self._places = journal.places[site], journal.places[peer]
        self._limit: float = _UNLIMITED
        self._running = 0
        self._ended_at = -math.inf
        self._doubling = False
        self._waiting: deque[asyncio.Future[None]] = deque()
        self._round_trips: deque[float] = deque(maxlen=200)
        self._steering: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        idle = not self._running and clock.now() - self._ended_at > _IDLE_S
        if idle and len(quorum.holding(self._journal.places, self._journal.tips)) < 3:
            self._limit, self._doubling = _FIRST, True
        granted = asyncio.get_running_loop().create_future()
        self._waiting.append(granted)
        self._grant()
        try:
            await granted
            began = clock.now()
            yield
            if self._doubling and self._waiting and self._round_trips:
                self._limit += clock.now() - began < _QUICK_ROUND_TRIPS * min(self._round_trips)
        finally:
            self._ended_at = clock.now()
            self._running -= granted.done() and not granted.cancelled()
            self._grant()

    def _grant(self) -> None:
        while self._waiting and self._running < math.floor(self._limit):
            if not (granted := self._waiting.popleft()).done():
                granted.set_result(None)
                self._running += 1
        if self._busy and (self._steering is None or self._steering.done()):
            self._steering = self._tasks.spawn(self._steer())

    @property
    def _busy(self) -> bool:
        return self._running > _FEWEST or bool(self._waiting)

    async def _steer(self) -> None:
        while self._busy:
            if await self._trailing_s() > _STARVED_S:
                self._limit, self._doubling = max(_FEWEST, min(self._limit, self._running) / 2), False
            elif self._waiting:
                self._limit = min(_UNLIMITED, self._limit * _GROWTH)
                self._grant()
            await asyncio.sleep(_PAUSE_S)

    async def _trailing_s(self) -> float:
        asked_at = clock.now()
        asking = (self._journal.ask(Peek(), 0.5, lambda tips: bool(voting(tips)), place) for place in self._places)
        near, far = map(voting, await asyncio.gather(*asking))
        if not near or not far:
            return 0
        self._round_trips.append(clock.now() - asked_at)
        return (newest(far).elapsed_ms - newest(near).elapsed_ms) / 1000 - min(self._round_trips)
