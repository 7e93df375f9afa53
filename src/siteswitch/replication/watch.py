"""Keeps each cell's store states, and tells others what they are. Nothing else writes them.

`protocol/trust.py` has the states. They are stored in the cell's own database, so one cell's trouble moves no other
cell's mark. Everything here is safe to do twice, from any process.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Lane, State, Store
from siteswitch.protocol.messages.scribes import Announce
from siteswitch.protocol.owners import histories
from siteswitch.protocol.trust import (
    Record,
    RolledBack,
    Seen,
    Silent,
    Trust,
    has_fallen,
    is_admitted,
    observe,
    recorded_through,
)
from siteswitch.protocol.versions import NEWER_THAN_ANY, ORIGIN, Version, show
from siteswitch.replication.adoptions import expect_generation, take_numbers
from siteswitch.replication.commits import CommitSearch
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.notices import doubt_cell
from siteswitch.site.ownership import take_into_history
from siteswitch.stores.base import Busy, StoreError
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
WATCH_S = 1.0
_ANSWER_S = 1.0
_CLEARED_S = 5.0
_NO_SCRIBE_S = 1.0
_SITE = "site"


async def look(site: Site, cell: Cell, timeout_s: float = _ANSWER_S) -> dict[Store, Trust]:
    """Ask each of the cell's stores, at either site. It raises if the database, which holds the states, is silent."""

    async def ask(store: BodyStore) -> Seen | Silent:
        with contextlib.suppress(StoreError, TimeoutError):
            async with asyncio.timeout(timeout_s):
                return Seen(await stored_mark(cell, store))
        return Silent()

    state = site.journal.state
    record, answers = await asyncio.gather(cell.rows.record(), together(map(ask, cell.bodies)))
    checked = is_admitted(record, state, _site_of(site, cell), cell.index)
    seen: dict[Store, Seen | Silent] = {"rows": Seen(record.mark("rows")) if checked else Silent()}
    seen.update(zip(cell.bodies, answers, strict=True))
    return {store: Trust(record.state(store, site.journal.tip.start), said) for store, said in seen.items()}


async def look_at_all(site: Site, timeout_s: float = _ANSWER_S) -> list[dict[Store, Trust]]:
    return await together(look(site, cell, timeout_s) for cell in site.stores.cells)


def lowest(cells: Iterable[Mapping[Store, Trust]], store: Store) -> Version | None:
    """How far that store is trusted in all these cells. None if any is unknown."""
    marks = [cell[store].through for cell in cells]
    return None if None in marks else min(mark for mark in marks if mark is not None)


async def trusted_marks(site: Site, looks: list[dict[Store, Trust]] | None = None) -> dict[Lane, Version]:
    """The lowest of the site's cells. A store that is silent in any has none."""
    looks, marks = looks or await look_at_all(site), await site.stores.marks()
    trusted: dict[Lane, Version | None] = {store: lowest(looks, store) for store in site.stores.bodies}
    if lowest(looks, "rows") is None:
        trusted |= {"rows": None, "tombstones": None}
    return {lane: mark for lane, mark in {**marks, **trusted}.items() if mark is not None}


async def admitted(site: Site, cell: Cell) -> Record:
    """For work that relies on the database. It raises until `admit` has seen what evidence there is."""
    state = site.journal.state
    if not is_admitted(record := await cell.rows.record(), state, _site_of(site, cell), cell.index):
        raise StoreError(f"the database of shard {cell.index + 1} has restarted, and has not been checked yet")
    await take_into_history(site, cell, record)
    return record


async def admit(site: Site, cell: Cell) -> Record:
    """Check a database that is in a new life, tell every reader of it, and only then let it serve.

    If it has gone backwards it still serves nothing, until the followers have made it whole.
    """
    journal = site.journal
    while True:
        state, record = journal.state, await cell.rows.record()
        await take_into_history(site, cell, record)
        if is_admitted(record, state, site.name, cell.index):
            return record
        search = CommitSearch(site, cell, record)
        # The scribe settles none of the shard's intents until it has heard this first verdict.
        fallen = has_fallen(record, state, site.name, cell.index) or await _is_the_peers(site, cell)
        gone_back = fallen or await search.lacks_any(journal.tip.safe)
        if not (gone_back or record.admitted) and _is_standby_without_scribe(site, state, record, cell):
            await cell.rows.admit_readers(record.life)
        version = await journal.amend(Announce(site.name, cell.index, record.life, gone_back))
        if not gone_back and (gone_back := await search.lacks_any(version, open_too=True)):
            version = await journal.amend(Announce(site.name, cell.index, record.life, gone_back))
        if gone_back:
            log.warning("the database of shard %d has gone backwards", cell.index + 1)
        await together([journal.await_cleared(version, journal.state.voters, _CLEARED_S), journal.survey()])
        news = journal.state.sites[site.name].incarnations.get(cell.index)
        if news and news.life == record.life and journal.tip.last >= version:
            # The database may be another's copy, whose mark says nothing of what has left this site's cache.
            await cell.rows.rewind("cache", state.sites[site.name].marks.get("cache", 0))
            if not cell.index:
                await expect_generation(site.stores, journal.state)
                if news.owed > record.owed["rows"]:
                    with contextlib.suppress(
                        StoreError, TimeoutError
                    ):  # For the notes of what the restore has taken back.
                        await take_numbers(site)
            await cell.rows.admit(news.life, news.announced, news.owed)
            await cell.rows.set_bookmark(_SITE, site.name)


async def note_site(site: Site, cell: Cell) -> None:
    """So that a copy of the database can be told from the other site's own, once its record of its owner is gone."""
    if _SITE not in await cell.rows.bookmarks():
        await cell.rows.set_bookmark(_SITE, site.name)


async def _is_the_peers(site: Site, cell: Cell) -> bool:
    """Its marks are then ahead, and yet it lacks whatever only this site had."""
    return (await cell.rows.bookmarks()).get(_SITE) == site.peer_name


def _is_standby_without_scribe(site: Site, state: State, record: Record, cell: Cell) -> bool:
    """A standby may trail, and readers hold it to their floors, so its reads need not wait for the writer's site.
    Everything else does, until the new life has been announced."""
    silent_s = min((tip.silent_s for tip in site.journal.tips.values()), default=0)
    known = is_admitted(replace(record, admitted=True), state, site.name, cell.index)
    return known and state.writer != site.name and silent_s > _NO_SCRIBE_S


async def verify_commits(site: Site, cell: Cell) -> Record:
    """Raise the writer's mark for rows with no follower's help. A backup from while it stood still would pass."""
    record = await admit(site, cell)
    search, since = CommitSearch(site, cell, record), min(record.marks["rows"])
    if since < max(record.owed["rows"], site.journal.tip.start) or await search.lacks_any(site.journal.tip.safe):
        return record
    await cell.rows.advance("rows", None, since, search.through, record.life)
    return await admitted(site, cell)


async def report_loss(site: Site, cell: Cell, store: BodyStore) -> None:
    """The store lacks bodies that it had, and nothing says which. It is rolled back until a full copy has finished."""
    log.warning("the %s of shard %d have lost a part, and are to be checked in full", store, cell.index + 1)
    await cell.rows.rewind(store, 0, owed=site.journal.tip.start)
    await doubt_cell(site, cell.index)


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
    stored = await stored_mark(cell, store)
    if stored < since or not await cell.rows.advance(store, None, since, through, incarnation):
        return False
    if stored < through:
        await cell.bodies[store].set_beacon(through, _name(cell))
    return True


def _site_of(site: Site, cell: Cell) -> str:
    return site.name if cell.rows is site.stores.cells[cell.index].rows else site.peer_name


def _name(cell: Cell) -> str:
    return f"-shard-{cell.index + 1}"


async def stored_mark(cell: Cell, store: BodyStore) -> Version:
    """The watermark inside the store. Until the cell has its own, that of a bulk load for all cells counts."""
    return await cell.bodies[store].beacon(_name(cell)) or await cell.bodies[store].beacon()


async def _tokens(cell: Cell, store: BodyStore) -> tuple[int, int]:
    """That of the store which the cell's watermark speaks for, or 0 if none is named yet, and that of this one."""
    bookmarks, own = await asyncio.gather(cell.rows.bookmarks(), cell.bodies[store].beacon(f"{_name(cell)}-token"))
    return int(bookmarks.get(f"token {store}", 0)), own


class SameStore:
    """While a site's bucket is being changed its auditors have different ones, and only the watched one counts."""

    def __init__(self, site: Site, cell: Cell, store: BodyStore) -> None:
        self._site, self._cell, self._store = site, cell, store
        self._awaited: Version | None = NEWER_THAN_ANY
        """A copy has the original's token. So this store must once be seen to get a watermark from the watch."""

    async def check(self, record: Record) -> None:
        """`record` has the incarnation in which work will raise the watermark."""
        cell, store = self._cell, self._store
        watched, own = await _tokens(cell, store)
        if self._awaited is not None and (mark := record.mark(store)) >= self._site.journal.tip.start:
            self._awaited, began = min(self._awaited, mark), clock.now()
            while not (arrived := await stored_mark(cell, store) >= self._awaited) and clock.now() - began < WATCH_S:
                await asyncio.sleep(WATCH_S / 10)
            if not arrived:
                raise StoreError(f"the watermark has not reached this auditor's store for {store}")
            self._awaited = None
        if watched not in (0, own):
            raise StoreError(f"this auditor has another store for {store} than the one that keeps the watermark")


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
        self._named = False
        self._echoed: Version = 0
        """What it last wrote as the watermark's second copy."""
        self._hurried = asyncio.Event()

    def hurry(self) -> None:
        """Someone is waiting for the store's copy of the watermark."""
        self._hurried.set()

    async def run(self) -> None:
        try:
            while True:
                with contextlib.suppress(Busy):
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
        found, mark = await stored_mark(cell, store), record.mark(store)
        if took_back := await self._took_back(record, found, start):
            self._echoed = self._echoed if found >= self._expected else 0
            self._expected, self._watched_in = found, record.life
        if await self._named_anew(record, found, start) or took_back:  # At once, since the lanes wait for it.
            return
        if mark < start:  # A full copy moves no mark. A count that rises shows a store that goes back under it.
            mark = found + 1 if found < ORIGIN else 1
        self._expected, self._watched_in = min(found, mark), record.life  # The write may or may not land.
        if mark != found:
            await cell.bodies[store].set_beacon(mark, _name(cell))
        self._expected = mark
        await self._echo(mark)

    async def _echo(self, mark: Version) -> None:
        """A store that goes back between the reading and the writing of its watermark shows no sign of it there. So it
        keeps a second copy, which is read and written at another moment."""
        bodies, name = self._cell.bodies[self._store], _name(self._cell)
        if (echo := await bodies.beacon(f"{name}-echo")) < self._echoed:
            await bodies.set_beacon(echo, name)
            self.hurry()
        elif echo != mark:
            self._echoed = min(echo, mark)  # The write may or may not land.
            await bodies.set_beacon(mark, f"{name}-echo")
            self._echoed = mark

    async def _check_history(self) -> None:
        """A watermark that the store earned in a history that was given up says nothing of this one's bodies."""
        if not (numbers := [history.number for history in histories(self._site.journal.state.deployment)]):
            return
        bodies, name = self._cell.bodies[self._store], f"{_name(self._cell)}-history"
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
        await cell.bodies[store].set_beacon(token := random.randrange(1, 1 << 62), f"{_name(cell)}-token")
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
            log.warning("the %s of shard %d went back to %s", store, cell.index + 1, show(found))
        # A history that was given up may have removed any older body.
        voided = after != state and any(above < found < below for above, below in await cell.rows.voids())
        await cell.rows.rewind(store, 0 if voided else found, owed=after.owed if isinstance(after, RolledBack) else 0)
        if after != state and isinstance(after, RolledBack):
            await doubt_cell(self._site, cell.index)
        return True
