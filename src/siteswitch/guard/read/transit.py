"""Lets a read wait for a body that is on its way.

Each store is copied by itself, so a row often arrives a few tenths of a second before its content or file. At the
writer that happens only just after a switch: see `protocol/owed.py`.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import TypeVar

from siteswitch.protocol.journal import Lane
from siteswitch.protocol.keys import Key
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.owed import may_be_owed
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.site import Site

T = TypeVar("T")

_PAUSES_S = (0.02, 0.04, 0.09, 0.1, 0.1, 0.15, 0.2, 0.3)
_WRITERS_PAUSES_S = (*_PAUSES_S, *[0.25] * 8)
"""Its readers have no other site to ask."""
_LAGGING_S = 3.0
"""After a wait in vain no read waits, since each would tie up a connection for a second. One trial at a time waits in
the background instead, so a lag that goes on delays only the first reads."""
_BUSY_S = 1.0
ON_WAIT = ContextVar[Callable[[], None]]("on_wait", default=lambda: None)
"""Tells those of a read's clients that would rather ask the writer. The read goes on for the others."""


class Transit:
    def __init__(self, site: Site, holder: Holder) -> None:
        self._site, self._holder = site.name, holder
        self._bodies: tuple[Lane, ...] = tuple(site.stores.bodies)
        self._stores: tuple[Lane, ...] = ("rows", *self._bodies)
        self._tasks, self._lagging_until = site.tasks, 0.0
        self._trial: asyncio.Task[object] | None = None
        self._busy_until: dict[Key, float] = {}

    def is_busy(self, key: Key, version: Version, *, overlapping: bool) -> bool:
        """Whether this write is on its way, and reads of its key have lately overlapped."""
        busy, now = self._busy_until, clock.now()
        while busy and busy[oldest := next(iter(busy))] < now:
            del busy[oldest]
        if overlapping:
            busy.pop(key, None)
            busy[key] = now + _BUSY_S
        return key in busy and self._is_due(version)

    async def arrival(self, version: Version, look: Callable[[], Awaitable[T | None]]) -> T | None:
        """The first thing that `look` finds, for as long as some part of this write may be about to arrive."""
        if clock.now() >= self._lagging_until:
            return await self._wait(version, look)
        if self._is_due(version) and (not self._trial or self._trial.done()):
            self._trial = self._tasks.spawn(self._wait(version, look, trial=True))
        return None

    async def _wait(
        self, version: Version, look: Callable[[], Awaitable[T | None]], *, trial: bool = False
    ) -> T | None:
        is_writer = (state := self._holder.state) is not None and state.writer == self._site
        for pause_s in _WRITERS_PAUSES_S if is_writer else _PAUSES_S:
            if not self._is_due(version) or (clock.now() < self._lagging_until and not trial):
                return None
            if not is_writer:
                ON_WAIT.get()()
            await asyncio.sleep(pause_s)
            if found := await look():
                return found
        self._lagging_until = clock.now() + _LAGGING_S
        return None

    def _is_due(self, version: Version) -> bool:
        state = self._holder.state
        if not state or state.writer == self._site:
            return state is not None and may_be_owed(state, self._site, version, self._bodies)
        return any(version > state.sites[self._site].marks.get(store, 0) for store in self._stores)
