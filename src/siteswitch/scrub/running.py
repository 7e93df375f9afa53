"""Keeps a failover's walks going between the controller's calls.

A walk has many requests under way, which would be lost at the end of each step. So it runs by itself, and a step only
collects what it has done. Its cursors are those of any walk, so another auditor can carry on from the last of them.
"""

import asyncio
import logging
import math
from collections import Counter
from contextlib import aclosing

from siteswitch.protocol.messages.scrubbing import Coverage, Scrub
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal, first_to_end
from siteswitch.scrub.walk import STEP_S, Job, Unsettled, Walk

log = logging.getLogger(__name__)
_UNHEEDED_S, _UNWANTED_S = 3.0, 60.0
"""A walk rests, and then ends, once no controller has asked about it for so long. Another auditor may have it."""
_KEPT_CURSORS = 32
"""A controller that takes over knows only the last cursor that was stored."""
_LOGGED_S = 60.0
_WHAT = {"blobs": "files", "content": "content", "unstamped": "unstamped files"}


def _since(earlier: Coverage, later: Coverage) -> Coverage:
    found, compared = Counter(later.found), Counter(later.compared)
    found.subtract(earlier.found)
    compared.subtract(earlier.compared)
    return Coverage(
        later.cursor, later.keys - earlier.keys, dict(+found), later.unread - earlier.unread, dict(compared)
    )


class Running:
    def __init__(self, job: Job, call: Scrub, walk: Walk, basis: object) -> None:
        self.basis = basis
        """What it takes for granted. Its owner replaces it if that changes."""
        self.is_spent = False
        """It has ended, and has said so."""
        self._job, self._call, self.began = job, call, clock.now()
        self._reached = Coverage(call.cursor, 0, {}, 0)
        """All that it had done when it gave its last cursor. What it has done beyond that may be done again."""
        self._given = {call.cursor: self._reached}
        self._moved, self._callers, self._asked_at = Signal(), 0, clock.now()
        job.until_heeded = self._until_heeded
        self.task = job.site.tasks.spawn(first_to_end([self._take(walk), self._watch()]))
        self.task.add_done_callback(lambda _: self._moved.notify())

    def goes_on_from(self, cursor: str) -> bool:
        """A caller that begins again must not be told of work whose findings it may have reason to doubt."""
        return cursor in self._given and bool(cursor or len(self._given) == 1)

    async def step(self, cursor: str) -> Coverage:
        """What it has done since it gave that cursor. A fault is raised only once all before it has been given."""
        given = self._given[cursor]
        self._callers += 1
        self._moved.notify()
        try:
            await self._moved.until(self.task.done, STEP_S)
            await self._moved.until(lambda: self.task.done() or self._reached is not given, math.inf)
        finally:
            self._callers, self._asked_at = self._callers - 1, clock.now()
        self.is_spent = self._reached is given or self._reached.cursor is None
        if self._reached is given:
            raise (not self.task.cancelled() and self.task.exception()) or Unsettled("the walk was given up")
        if self._reached.cursor is not None:
            self._given = dict([*self._given.items(), (self._reached.cursor, self._reached)][-_KEPT_CURSORS:])
        return _since(given, self._reached)

    async def _take(self, walk: Walk) -> None:
        async with aclosing(walk):
            async for cursor, keys in walk:
                self._reached = self._job.coverage(cursor, self._reached.keys + keys)
                self._moved.notify()
                await self._until_heeded()
        self._reached = self._job.coverage(None, self._reached.keys)
        if self._call.walk != "unstamped" or self._reached.keys:
            self._log("took")

    async def _until_heeded(self) -> None:
        await self._moved.until(lambda: self._is_wanted(_UNHEEDED_S), math.inf)

    def _is_wanted(self, within_s: float) -> bool:
        return bool(self._callers) or clock.now() < self._asked_at + within_s

    async def _watch(self) -> None:
        logged_at = clock.now()
        while self._is_wanted(_UNWANTED_S):
            await asyncio.sleep(STEP_S)
            if clock.now() >= logged_at + _LOGGED_S:
                logged_at = clock.now()
                self._log("has so far taken")

    def _log(self, verb: str) -> None:
        job, call, seconds = self._job, self._call, max(clock.now() - self.began, 1e-3)
        what = _WHAT[call.store] if call.store and call.walk == "names" else _WHAT.get(call.walk, call.walk)
        waits = ", ".join(f"{name} {waited_s:.1f} s" for name, waited_s in job.waited.items())
        log.info(
            "cell %d: comparing the %s %s %.1f s%s: %d names, %.0f a second; it waited for %s",
            *(call.part, what, verb, seconds, " from a cursor" * bool(call.cursor)),
            *(self._reached.keys, self._reached.keys / seconds, (waits or "nothing") + job.account),
        )
