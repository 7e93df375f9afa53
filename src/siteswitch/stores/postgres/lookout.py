"""Finds out that another node has taken over from a primary which keeps its callers waiting.

A dead machine closes no connection, so each call to it would last its whole timeout. Silence alone ends no call here:
only another node's own word that it is the primary does.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import asyncpg

from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal

FAILURES = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)
OVERDUE_S = 0.3
_OFTEN_S, _SELDOM_S = 0.05, 1.0
_ANSWER_S = 5.0
_LINGER_S = 5.0
"""Its connection is kept this long, or a database that is merely busy would cost a new one for each slow call."""
_TIMELINE = """SELECT CASE WHEN NOT pg_is_in_recovery()
               THEN (pg_split_walfile_name(pg_walfile_name(pg_current_wal_lsn()))).timeline_id END"""


class Lookout:
    def __init__(
        self,
        urls: list[str],
        connect: Callable[[str], Awaitable[asyncpg.Connection]],
        spawn: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]],
        on_takeover: Callable[[str], None],
    ) -> None:
        self._urls, self._connect, self._spawn, self._on_takeover = urls, connect, spawn, on_takeover
        self._primary = ""
        self.deposed = ""
        """The node that was last replaced. It may wake, and call itself the primary for a moment."""
        self._timelines: dict[str, int] = {}
        self._takeovers = 0
        self._overdue: dict[object, float] = {}
        """Since when each caller has been so, the latest last."""
        self._watches: dict[str, asyncio.Task[None]] = {}
        self._changed = Signal()

    async def is_behind(self, url: str, connection: asyncpg.Connection) -> bool:
        """For a node that calls itself the primary: whether it is on an earlier timeline than the one followed."""
        if len(self._urls) < 2 or url == self._primary:
            return False
        self._timelines[url] = await connection.fetchval(_TIMELINE) or 0
        return self._timelines[url] < self._timelines.get(self._primary, 0)

    def connected(self, url: str) -> None:
        """That node has just accepted a connection as the primary."""
        if self._primary and url != self._primary:
            self._follow(url)
        self._primary = url

    def begin(self, caller: object, waited_s: float = 0) -> None:
        """The other nodes are asked for as long as any caller is overdue."""
        self._overdue[caller] = clock.now() - waited_s
        self._changed.notify()
        for url in self._urls if len(self._urls) > 1 else ():
            if url != self._primary and (url not in self._watches or self._watches[url].done()):
                self._watches[url] = self._spawn(self._watch(url))

    def end(self, caller: object) -> None:
        self._overdue.pop(caller, None)

    def look(self) -> None:
        """Asks the other nodes for a moment, in the background."""
        self.begin(caller := object(), math.inf)
        asyncio.get_running_loop().call_later(_ANSWER_S, self.end, caller)

    async def takeover(self, timeout_s: float) -> bool:
        """Whether one is found in this time."""
        before = self._takeovers
        return await self._changed.until(lambda: self._takeovers > before, timeout_s)

    async def _watch(self, url: str) -> None:
        while self._overdue and url != self._primary:
            with contextlib.suppress(*FAILURES):
                await self._keep_asking(url)
                continue
            await asyncio.sleep(_SELDOM_S)

    async def _keep_asking(self, url: str) -> None:
        connection = await asyncio.wait_for(self._connect(url), _ANSWER_S)
        try:
            while await self._changed.until(lambda: self._overdue, _LINGER_S) and url != self._primary:
                timeline = await asyncio.wait_for(connection.fetchval(_TIMELINE), _ANSWER_S)
                if timeline and url != self._primary and timeline >= self._timelines.get(self._primary, 0):
                    self._timelines[url] = timeline
                    self._follow(url)
                waited_s = clock.now() - next(reversed(self._overdue.values()), math.inf)
                await asyncio.sleep(min(max(waited_s / 20, _OFTEN_S), _SELDOM_S))
        finally:
            connection.terminate()

    def _follow(self, url: str) -> None:
        self.deposed, self._primary = self._primary, url
        self._takeovers += 1
        self._on_takeover(url)
        self._changed.notify()
