"""In a long backlog, only the newest body of each key is copied.

A watermark may pass an older body once a newer revision of its key is whole here, row and body both. Then no read, no
row that lists the key and no failover can need the older one. Until then it stays in the backlog, out of the queue.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.stores.base import Rows

_POLL_S = 0.05
_ROWS_STUCK_S = 3.0
"""If the rows make no headway for so long, the older bodies are copied after all."""
_PAGE = 5_000


@dataclass(slots=True, eq=False)
class Queued:
    intent: Intent
    size: int
    made_at: float
    missed: bool = False
    hedged: bool = False
    failures: int = 0
    retry_at: float = 0
    older: "list[Queued] | None" = None
    """The writes of its key that wait for it."""
    alone: bool = False
    """It has waited for a newer write in vain."""


def may_stand_in(intent: Intent, state: State, site: str) -> bool:
    """This site's own writes may yet be declared lost, which would uncover the older ones."""
    written_elsewhere = state.writer != site and state.sites[site].wrote_until < intent.version
    return written_elsewhere and epoch_of(intent.version) <= state.epoch and state.sites[site].standing != "fenced"


def fold(queue: Iterable[Queued], eligible: Callable[[Queued], bool]) -> list[Queued]:
    """Each key's newest write takes the place of its oldest, and the others wait for it."""
    folded, places = list[Queued](), dict[Key, int]()
    for write in queue:
        if (
            write.alone
            or not eligible(write)
            or (place := places.setdefault(write.intent.key, len(folded))) == len(folded)
        ):
            folded.append(write)
        else:
            older, newer = sorted((folded[place], write), key=lambda one: one.intent.version)
            waiting, older.older = older.older or [], None
            waiting += [older, *(newer.older or ())]
            folded[place], newer.older = newer, waiting
    return folded


class StandIns:
    """Writes whose bodies are whole here, and for which older ones wait."""

    def __init__(self, rows: Rows, release: Callable[[list[Queued], bool], None]) -> None:
        """`release` is given older writes, and whether they can be passed over."""
        self._rows, self._release = rows, release
        self._waiting: list[Queued] = []
        self._added = asyncio.Event()

    def add(self, write: Queued) -> None:
        self._waiting.append(write)
        self._added.set()

    async def run(self) -> None:
        mark, moved_at = 0, clock.now()
        while True:
            if not self._waiting:
                self._added.clear()
                await self._added.wait()
                moved_at = clock.now()
            with contextlib.suppress(*FAULTS):
                if (now := min((await self._rows.marks())["rows"])) != mark:
                    mark, moved_at = now, clock.now()
                await self._settle(mark)
            if clock.now() - moved_at > _ROWS_STUCK_S:
                waiting, self._waiting = self._waiting, []
                self._release([older for write in waiting for older in write.older or ()], False)
            await asyncio.sleep(_POLL_S)

    async def _settle(self, rows_mark: Version) -> None:
        """The mark also passes rows that were lost or deleted, so each is looked for."""
        while due := [write for write in self._waiting if write.intent.version <= rows_mark][:_PAGE]:
            here, settled = await self._rows.sizes([write.intent.version for write in due]), set(due)
            self._waiting = [write for write in self._waiting if write not in settled]
            for passed in (True, False):
                self._release([o for w in due if (w.intent.version in here) == passed for o in w.older or ()], passed)
