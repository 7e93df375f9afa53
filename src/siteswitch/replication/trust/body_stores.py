"""Notices a body store that has gone backwards or been replaced, by the watermark and the token that it holds."""

import asyncio
import contextlib
import logging
import math
import random

from siteswitch.config import BodyStore
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.owners import histories
from siteswitch.protocol.trust import (
    Record,
    RolledBack,
    Seen,
    observe,
    recorded_through,
)
from siteswitch.protocol.versions import NEWER_THAN_ANY, ORIGIN, Version, show
from siteswitch.protocol.voids import is_void
from siteswitch.replication.trust.beacons import beacon_name, may_lack_mended, stored_mark
from siteswitch.replication.trust.watch import report_loss
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.notices import doubt_cell
from siteswitch.stores.base import Busy, NodeSilent, StoreError
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
WATCH_S = 1.0
_ECHO_LASTS_S = 30.0
"""No store is found damaged, copied in full and restored to a backup from amid that copy so soon."""


async def _tokens(cell: Cell, store: BodyStore) -> tuple[int, int]:
    """That of the store which the cell's watermark speaks for, or 0 if none is named yet, and that of this one."""
    bookmarks, own = await asyncio.gather(
        cell.rows.bookmarks(), cell.bodies[store].beacon(f"{beacon_name(cell)}-token")
    )
    return int(bookmarks.get(f"token {store}", 0)), own


class SameStore:
    """While a site's bucket is being changed its auditors have different ones, and only the watched one counts."""

    def __init__(self, site: Site, cell: Cell, store: BodyStore) -> None:
        self._site, self._cell, self._store = site, cell, store
        self._awaited: Version | None = NEWER_THAN_ANY
        """A copy has the original's token. So this store must once be seen to get a watermark from the watch."""
        self.differs = False
        """As far as the last check that was answered could tell."""

    async def check(self, record: Record) -> None:
        """`record` has the incarnation in which work will raise the watermark."""
        cell, store = self._cell, self._store
        watched, own = await _tokens(cell, store)
        if self._awaited is not None and (mark := record.mark(store)) >= self._site.journal.tip.start:
            self._awaited, began = min(self._awaited, mark), clock.now()
            while not (arrived := await stored_mark(cell, store) >= self._awaited) and clock.now() - began < WATCH_S:
                await asyncio.sleep(WATCH_S / 10)
            if not arrived:
                self.differs = True
                raise StoreError(f"the watermark has not reached this auditor's store for {store}")
            self._awaited = None
        self.differs = watched not in (0, own)
        if self.differs:
            raise StoreError(f"this auditor has another store for {store} than the one that keeps the watermark")


class BodyWatch:
    """Copies one cell's watermark into its body store, and takes the watermark back if the store turns out older.

    A body store has no sign of a restart. So whatever was verified since the last copy is verified again after any
    silence, in which the store may have been restored. One that says it is busy has not been, and nor has one whose
    other nodes answer while one is silent.
    """

    def __init__(self, site: Site, cell: Cell, store: BodyStore, auditor: int) -> None:
        """`auditor` is this one's number at its site."""
        self._site, self._cell, self._store = site, cell, store
        self._echo_name = f"{beacon_name(cell)}-echo{auditor or ''}"
        self._expected: Version = 1
        """What the store is known to have held. Only an empty store holds less than 1."""
        self._watched_in = ""
        """The database's life, for as long as the store has not been out of sight."""
        self._named = False
        self._echoed: Version = 0
        """What it last wrote as the watermark's second copy, which no other auditor writes."""
        self._echoed_at = -math.inf
        self._hurried = asyncio.Event()

    def hurry(self) -> None:
        """Someone is waiting for the store's copy of the watermark."""
        self._hurried.set()

    async def run(self) -> None:
        try:
            while True:
                with contextlib.suppress(Busy, NodeSilent):
                    await self._check()
                self._hurried.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(WATCH_S):
                        await self._hurried.wait()
        finally:
            self._watched_in = ""

    async def _check(self) -> None:
        cell, store = self._cell, self._store
        await self._check_history()
        record, start = await cell.rows.record(), self._site.journal.tip.start
        stored, mark = await stored_mark(cell, store), record.mark(store)
        found = max(stored, await self._own_mark(record)) if ORIGIN <= stored < self._expected else stored
        if took_back := await self._took_back(record, found, start):
            self._echoed = self._echoed if found >= self._expected else 0
            self._expected, self._watched_in = found, record.life
        if await self._named_anew(record, found, start) or took_back:  # At once, since the lanes wait for it.
            return
        if mark < start:  # A full copy moves no mark. A count that rises shows a store that goes back under it.
            mark = found + 1 if found < ORIGIN else 1
        self._expected, self._watched_in = min(found, mark), record.life  # The write may or may not land.
        if mark != stored:
            await cell.bodies[store].set_beacon(mark, beacon_name(cell))
        self._expected = mark
        await self._echo(mark)

    async def _own_mark(self, record: Record) -> Version:
        """Auditors may watch at once, and one's older watermark may land after the other's newer. But a store that has
        gone back has lost this auditor's own last copy too."""
        if record.life != self._watched_in or clock.now() - self._echoed_at > _ECHO_LASTS_S:
            return 0
        echo = await self._cell.bodies[self._store].beacon(self._echo_name)
        return min(echo, self._expected) if echo == self._echoed else 0

    async def _echo(self, mark: Version) -> None:
        """A store that goes back between the reading and the writing of its watermark shows no sign of it there. So it
        keeps a second copy, which is read and written at another moment."""
        bodies, name = self._cell.bodies[self._store], beacon_name(self._cell)
        if (echo := await bodies.beacon(self._echo_name)) < self._echoed:
            await bodies.set_beacon(echo, name)
            self.hurry()
            return
        if echo != mark:
            self._echoed = min(echo, mark)  # The write may or may not land.
            await bodies.set_beacon(mark, self._echo_name)
        self._echoed, self._echoed_at = mark, clock.now()

    async def _check_history(self) -> None:
        """A watermark that the store earned in a history that was given up says nothing of this one's bodies."""
        if not (numbers := [history.number for history in histories(self._site.journal.state.deployment)]):
            return
        bodies, name = self._cell.bodies[self._store], f"{beacon_name(self._cell)}-history"
        if (own := await bodies.beacon(name)) != numbers[-1]:
            if own not in (0, *numbers):
                await report_loss(self._site, self._cell, self._store)
            await bodies.set_beacon(numbers[-1], name)

    async def _named_anew(self, record: Record, found: Version, start: Version) -> bool:
        """Makes the watermark speak for this store, and stops work that may be under way in another.

        Each process gives it a new token, since a copy of a bucket has the original's.
        """
        cell, store = self._cell, self._store
        watched, own = await _tokens(cell, store)
        if self._named and watched == own != 0:
            return False
        await cell.bodies[store].set_beacon(token := random.randrange(1, 1 << 62), f"{beacon_name(cell)}-token")
        await cell.rows.set_bookmark(f"token {store}", str(token))
        if changed := bool(watched and (watched != own or recorded_through(record.state(store, start)))):
            await cell.rows.rewind(store, found)
        self._named = True
        return changed

    async def _took_back(self, record: Record, found: Version, start: Version) -> bool:
        cell, store = self._cell, self._store
        state = record.state(store, start)
        after = observe(state, Seen(found, self._expected))
        if found >= self._expected and (record.life == self._watched_in or not recorded_through(state)):
            return False
        if after != state:
            log.warning("the %s of %s went back to %s", store, shard_name(cell.index), show(found))
        # A history that was given up may have removed any older body.
        voided = after != state and is_void(await cell.rows.voids(), found)
        # A watch that has only just begun cannot tell whether the store went back, and so takes it to have.
        may_have = after != state or (self._expected == 1 and found < recorded_through(state))
        if may_have and found >= start and await may_lack_mended(cell, store, found):
            await report_loss(self._site, cell, store)
            return True
        await cell.rows.rewind(store, 0 if voided else found, owed=after.owed if isinstance(after, RolledBack) else 0)
        if after != state and isinstance(after, RolledBack):
            await doubt_cell(self._site, cell.index)
        return True
