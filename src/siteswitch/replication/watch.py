"""Keeps each cell's store states, and tells others what they are. Nothing else writes them.

`protocol/trust.py` has the states. They are stored in the cell's own database, so one cell's trouble moves no other
cell's mark. Everything here is safe to do twice, from any process.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Mapping

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Store
from siteswitch.protocol.trust import (
    Record,
    RolledBack,
    Seen,
    Silent,
    Trust,
    observe,
    recorded_through,
)
from siteswitch.protocol.versions import ORIGIN, Version, show
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Busy, StoreError
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
WATCH_S = 0.5
_ANSWER_S = 1.0


async def look(site: Site, cell: Cell, timeout_s: float = _ANSWER_S) -> dict[Store, Trust]:
    """Ask each of the cell's stores, at either site. It raises if the database, which holds the states, is silent."""

    async def ask(store: BodyStore) -> Seen | Silent:
        with contextlib.suppress(StoreError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                return Seen(await _stored_mark(cell, store))
        return Silent()

    record, start = await cell.rows.record(), site.journal.tip.start
    seen: dict[Store, Seen | Silent] = {"rows": Seen(record.mark("rows"))}
    seen.update(zip(cell.bodies, await together(map(ask, cell.bodies)), strict=True))
    return {store: Trust(record.state(store, start), said) for store, said in seen.items()}


def lowest(cells: Iterable[Mapping[Store, Trust]], store: Store) -> Version | None:
    """How far that store is trusted in all these cells. None if any is unknown."""
    marks = [cell[store].through for cell in cells]
    return None if None in marks else min(mark for mark in marks if mark is not None)


async def report_loss(site: Site, cell: Cell, store: BodyStore) -> None:
    """The store lacks bodies that it had, and nothing says which. It is rolled back until a full copy has finished."""
    log.warning("the %s of shard %d have lost a part, and are to be checked in full", store, cell.index + 1)
    await cell.rows.rewind(store, 0, owed=site.journal.tip.start)


async def begin_copy(cell: Cell, store: Store) -> str:
    """Returns the incarnation that `finish_copy` needs."""
    incarnation = (await cell.rows.record()).incarnation(store)
    await cell.rows.advance(store, None, 0, 1, incarnation)
    return incarnation


async def finish_copy(cell: Cell, store: Store, incarnation: str, through: Version) -> bool:
    """The store holds every write up to that version. False if it may have lost some since the copy began."""
    if store == "rows" and not await cell.rows.advance("tombstones", None, 0, through, incarnation):
        return False
    return await cell.rows.advance(store, None, 0, through, incarnation)


async def vouch(cell: Cell, store: BodyStore, incarnation: str, since: Version, through: Version) -> bool:
    """Every write between these versions has its body here, or a finding. False if the store went back meanwhile."""
    stored = await _stored_mark(cell, store)
    if stored < since or not await cell.rows.advance(store, None, since, through, incarnation):
        return False
    if stored < through:
        await cell.bodies[store].set_beacon(through, _name(cell))
    return True


def _name(cell: Cell) -> str:
    return f"-shard-{cell.index + 1}"


async def _stored_mark(cell: Cell, store: BodyStore) -> Version:
    """Until the cell has its own, the one that a bulk load leaves for all cells counts."""
    return await cell.bodies[store].beacon(_name(cell)) or await cell.bodies[store].beacon()


class BodyWatch:
    """Copies one cell's watermark into its body store, and takes the watermark back if the store turns out older.

    A body store has no sign of a restart. So whatever was verified since the last copy is verified again after any
    silence, in which the store may have been restored. One that says it is busy has not been.
    """

    def __init__(self, site: Site, cell: Cell, store: BodyStore) -> None:
        self._site, self._cell, self._store = site, cell, store
        self._expected: Version = 1
        """What the store is known to have held. Only an empty store holds less than 1."""
        self._watched_in = ""
        """The database's life, for as long as the store has not been out of sight."""

    async def run(self) -> None:
        try:
            while True:
                with contextlib.suppress(Busy):
                    await self._check()
                await asyncio.sleep(WATCH_S)
        finally:
            self._watched_in = ""

    async def _check(self) -> None:
        cell, store = self._cell, self._store
        record, start = await cell.rows.record(), self._site.journal.tip.start
        found, mark = await _stored_mark(cell, store), record.mark(store)
        if await self._took_back(record, found, start):
            self._expected, self._watched_in = found, record.life
            return
        if mark < start:  # A full copy moves no mark. A count that rises shows a store that goes back under it.
            mark = found + 1 if found < ORIGIN else 1
        self._expected, self._watched_in = min(found, mark), record.life  # The write may or may not land.
        if mark != found:
            await cell.bodies[store].set_beacon(mark, _name(cell))
        self._expected = mark

    async def _took_back(self, record: Record, found: Version, start: Version) -> bool:
        cell, store = self._cell, self._store
        state = record.state(store, start)
        after = observe(state, Seen(found, self._expected))
        if found >= self._expected and (record.life == self._watched_in or not recorded_through(state)):
            return False
        if after != state:
            log.warning("the %s of shard %d went back to %s", store, cell.index + 1, show(found))
        await cell.rows.rewind(store, found, owed=after.owed if isinstance(after, RolledBack) else 0)
        return True
