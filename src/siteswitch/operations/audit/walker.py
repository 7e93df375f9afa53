"""Goes through a store page by page, at the audit's pace, and keeps its place so that a takeover can go on."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from siteswitch.operations.run import Run
from siteswitch.runtime import clock
from siteswitch.runtime.retry import persist

Page = TypeVar("Page")

_KEYS_IN_PAGES = 5000
"""In one page of every shard. A page costs a round trip to the other site."""
_PAGES_AT_ONCE = 3
_RETRY_S = 30
_FINISHED = "finished"


class Walker:
    def __init__(self, run: Run, keys_per_s: float, confirm: Callable[[], None]) -> None:
        """`confirm` is called before each page, and raises if the audit must not go on."""
        self._run, self._confirm = run, confirm
        self.page_size = int(min(max(keys_per_s, 1), max(1000, _KEYS_IN_PAGES // len(run.site.stores.rows))))
        self._keys_per_s = keys_per_s
        self._next_page_at: dict[str, float] = {}

    async def walk(
        self,
        name: str,
        read: Callable[[str], Awaitable[tuple[str, int, Page]]],
        check: Callable[[Page], Awaitable[None]],
        paced_as: str = "",
    ) -> None:
        """Check every page, a few at a time, starting where the operation's record says that it had got to.

        `read` takes a cursor, at first empty, and gives the next (empty at the end), the number of keys and the page.
        Each walk may go at the audit's rate, but those that are paced as one share it.
        """
        resume, name = self._run.operation.resume, f"audit {name}"
        stored = resume.get(name, "at ")
        if stored == _FINISHED:
            return
        cursor, more = stored.removeprefix("at "), True
        checks: deque[tuple[str, int, asyncio.Task[None]]] = deque()
        try:
            while more or checks:
                if more and len(checks) < _PAGES_AT_ONCE and not (checks and checks[0][2].done()):
                    self._confirm()
                    cursor, keys, page = await persist(partial(read, cursor), _RETRY_S)
                    checks.append((cursor, keys, asyncio.create_task(persist(partial(check, page), _RETRY_S))))
                    more = bool(cursor)
                    await self._pace(paced_as or name, keys)
                else:
                    reached, keys, checked = checks.popleft()
                    await checked
                    resume[name] = f"at {reached}" if reached else _FINISHED
                    self._run.advance(self._run.operation.steps[-1].done + keys)
        finally:
            for _, _, unfinished in checks:
                unfinished.cancel()

    async def _pace(self, name: str, keys: int) -> None:
        now = clock.now()
        self._next_page_at[name] = max(self._next_page_at.get(name, now), now - 1) + keys / self._keys_per_s
        await asyncio.sleep(self._next_page_at[name] - now)
