"""Keeps each cell's store states, and tells others what they are. Nothing else writes them.

`protocol/trust.py` has the states. They are stored in the cell's own database, so one cell's trouble moves no other
cell's mark. Everything here is safe to do twice, from any process.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from siteswitch.adoption.following.adoptions import expect_generation, note_writing, pass_forgotten_draws, take_numbers
from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Lane, State, Store
from siteswitch.protocol.messages.scribes import Announce
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.trust import (
    Record,
    Seen,
    Silent,
    Trust,
    has_fallen,
    is_admitted,
)
from siteswitch.protocol.versions import Version
from siteswitch.replication.trust.beacons import beacon_name, stored_mark
from siteswitch.replication.trust.commits import CommitSearch
from siteswitch.runtime.faults import Fault
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.notices import doubt_cell
from siteswitch.site.ownership import take_into_history
from siteswitch.stores.base import Busy, Rows, StoreError
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
_ANSWER_S = 1.0
_BUSY_S = 0.2
_CLEARED_S = 5.0
_NO_SCRIBE_S = 1.0
_SITE = "site"


async def ask(cell: Cell, store: BodyStore, timeout_s: float) -> Seen | Silent:
    """A store that says it is busy is running, and is asked again."""
    with contextlib.suppress(StoreError, TimeoutError):
        async with asyncio.timeout(timeout_s):
            while True:
                with contextlib.suppress(Busy):
                    return Seen(await stored_mark(cell, store))
                await asyncio.sleep(_BUSY_S)
    return Silent()


async def look(site: Site, cell: Cell, timeout_s: float = _ANSWER_S) -> dict[Store, Trust]:
    """Ask each of the cell's stores, at either site. It raises if the database, which holds the states, is silent."""
    state, asking = site.journal.state, together(ask(cell, store, timeout_s) for store in cell.bodies)
    record, answers = await asyncio.gather(cell.rows.record(), asking)
    return _trusted(site, cell, state, record, dict(zip(cell.bodies, answers, strict=True)))


async def look_at_rows(site: Site, cell: Cell) -> dict[Store, Trust]:
    """As `look`, with no wait for a body store."""
    state = site.journal.state
    return _trusted(site, cell, state, await cell.rows.record(), {})


def _trusted(
    site: Site, cell: Cell, state: State, record: Record, answers: Mapping[Store, Seen | Silent]
) -> dict[Store, Trust]:
    checked = is_admitted(record, state, _site_of(site, cell), cell.index)
    seen: dict[Store, Seen | Silent] = {"rows": Seen(record.mark("rows")) if checked else Silent(), **answers}
    return {store: Trust(record.state(store, site.journal.tip.start), said) for store, said in seen.items()}


async def look_at_all(site: Site) -> list[dict[Store, Trust]]:
    return await together(look(site, cell) for cell in site.stores.cells)


def lowest(cells: Iterable[Mapping[Store, Trust]], store: Store) -> Version | None:
    """How far that store is trusted in all these cells. None if any is unknown."""
    marks = [cell[store].through for cell in cells]
    return None if None in marks else min(mark for mark in marks if mark is not None)


async def trusted_marks(site: Site) -> dict[Lane, Version]:
    """The lowest of the site's cells. A store that is silent in any has none."""
    looks, marks = await look_at_all(site), await site.stores.marks()
    trusted: dict[Lane, Version | None] = {store: lowest(looks, store) for store in site.stores.bodies}
    if lowest(looks, "rows") is None:
        trusted |= {"rows": None, "tombstones": None}
    return {lane: mark for lane, mark in {**marks, **trusted}.items() if mark is not None}


async def admitted(site: Site, cell: Cell) -> Record:
    """For work that relies on the database. It raises until `admit` has seen what evidence there is."""
    state = site.journal.state
    if not is_admitted(record := await cell.rows.record(), state, _site_of(site, cell), cell.index):
        raise StoreError(f"the database of {shard_name(cell.index)} has restarted, and has not been checked yet")
    await take_into_history(site, cell, record)
    return record


async def admit(site: Site, cell: Cell) -> Record:
    """Check a database that is in a new life, tell every reader of it, and only then let it serve.

    If it has gone backwards it still serves nothing, until the followers have made it whole.
    """
    journal = site.journal
    while True:
        state, seen, record = journal.state, journal.tip.last, await cell.rows.record()
        await take_into_history(site, cell, record)
        if is_admitted(record, state, site.name, cell.index):
            return record
        search = CommitSearch(site, cell, record)
        # The scribe settles none of the shard's intents until it has heard this first verdict.
        fallen = has_fallen(record, state, site.name, cell.index) or await _is_the_peers(site, cell)
        gone_back = fallen or await search.lacks_any(journal.tip.safe)
        if not (gone_back or record.admitted) and _is_standby_without_scribe(site, state, record, cell):
            await cell.rows.admit_readers(record.life)
        news = state.sites[site.name].incarnations.get(cell.index)
        outdated_at = news.announced if news and news.life == record.life else seen + 1
        if not (version := await journal.amend(Announce(site.name, cell.index, record.life, gone_back, outdated_at))):
            await journal.survey()
            continue
        if not gone_back and (gone_back := await search.lacks_any(version, open_too=True)):
            version = await journal.amend(Announce(site.name, cell.index, record.life, gone_back))
        if gone_back:
            log.warning("the database of %s has gone backwards", shard_name(cell.index))
        await together([journal.await_cleared(version, journal.state.voters, _CLEARED_S), journal.survey()])
        news = journal.state.sites[site.name].incarnations.get(cell.index)
        if news and news.life == record.life and journal.tip.last >= version:
            # The database may be another's copy, whose mark says nothing of what has left this site's cache.
            await cell.rows.rewind("cache", state.sites[site.name].marks.get("cache", 0))
            if not cell.index:
                await expect_generation(site.stores, journal.state)
                await note_writing(site)
                if news.owed > record.owed["rows"]:
                    with contextlib.suppress(
                        StoreError, TimeoutError
                    ):  # For the notes of what the restore has taken back.
                        await take_numbers(site)
                await pass_forgotten_draws(site)
            await cell.rows.admit(news.life, news.announced, news.owed)
            await cell.rows.set_bookmark(_SITE, site.name)


async def owe(rows: Rows, record: Record, through: Version) -> None:
    """The database serves nothing until its marks have reached this version."""
    if not record.admitted:
        raise Fault("the database has restarted, and has not been checked yet")
    await rows.admit(record.life, record.incarnations["rows"], through)


async def note_site(site: Site, cell: Cell) -> None:
    """So that a copy of the database can be told from the other site's own, once its record of its owner is gone."""
    if _SITE not in await cell.rows.bookmarks():
        await cell.rows.set_bookmark(_SITE, site.name)


async def _is_the_peers(site: Site, cell: Cell) -> bool:
    """Its marks are then ahead, and yet it lacks whatever only this site had."""
    return (await cell.rows.bookmarks()).get(_SITE, site.name) != site.name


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
    log.warning("the %s of %s have lost a part, and are to be checked in full", store, shard_name(cell.index))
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
        await cell.bodies[store].set_beacon(through, beacon_name(cell))
    return True


def _site_of(site: Site, cell: Cell) -> str:
    return site.name if cell.rows is site.stores.cells[cell.index].rows else site.peer_name
