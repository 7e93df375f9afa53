"""When an auditor scrubs, and its answers to those who ask it to.

At rest it reads the bodies one after another, very slowly, and compares the listings now and then. It begins to compare
them at once after a move, and after any sign of damage. `pace.py` says how fast. Where it has got to is in the shard's
bookmarks, so any auditor can carry on. A failover's comparison and an audit are driven by a controller instead, which
keeps their cursors.
"""

import asyncio
import contextlib
import dataclasses
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping

from msgspec import Struct, json
from msgspec.structs import astuple, replace

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Store
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.messages.scrubbing import Coverage, Listing, Scrub, Suspect, WalkName
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.trust import recorded_through
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches, runs_of
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import together
from siteswitch.scrub.bodies import compare_names, examine, judged, read_all, read_unstamped
from siteswitch.scrub.caches import check_cache
from siteswitch.scrub.compare import period_s
from siteswitch.scrub.foreseen_links import ForeseenLinks
from siteswitch.scrub.links import check_links
from siteswitch.scrub.listing import Listings
from siteswitch.scrub.mend import mend
from siteswitch.scrub.mender import Mender
from siteswitch.scrub.pace import AFTER_FAILOVER, ALARMED, GENTLE, SMALL_SITE, URGENT
from siteswitch.scrub.rows import compare_rows
from siteswitch.scrub.running import Running
from siteswitch.scrub.strays import clear_strays, may_clear
from siteswitch.scrub.walk import (
    Job,
    Unsettled,
    Walk,
    begin,
    cursor_in,
    cursor_of,
    key_of,
    may_scrub,
    note_cursor,
    operation_in_force,
    pages,
)
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_RESTING_KEYS_PER_S = 32
_PASSED_KEYS_PER_S = 1_000
_RESTING_BYTES_PER_S = 32 << 10
_RESTING_LARGEST_BYTES = 4 << 20
"""A larger body would hold up the slow walk for minutes. Listings cover it, and an audit reads it."""
_BOOKMARK_S = 30.0
_OVERTAKEN_S = 5.0
_FORESEEN_AFTER_S, _FORESEEN_FOR_S = 20.0, 1800.0
"""A cell whose files take longer than the first has its links noted meanwhile. The notes are kept for the second."""
_KEYS_PER_S = 5_000
"""For the walks that nobody waits for: through all bodies once a sample has failed, and through the strays, which go
twenty times slower at a large site."""


class _Compared(Struct):
    """The last comparison of names that was begun."""

    move: str
    elapsed_ms: int
    """When, in the journal's time."""
    keys: int = 0
    listed_after: Version = 0
    alarmed: bool = False


class Scrubber:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._listings = Listings(site)
        self.mender = Mender(site)
        self._rests_until: dict[tuple[int, BodyStore], float] = {}
        self._running: dict[tuple[object, ...], Running] = {}
        self._foreseen: dict[tuple[int, str, Version], ForeseenLinks] = {}

    async def handle(self, call: Suspect | Listing | Scrub) -> list[Key] | tuple[int, list[bytearray]] | Coverage:
        if isinstance(call, Listing):
            return await self._listings.answer(call)
        if isinstance(call, Suspect):
            return await self.mender.now(call.keys, missed=True)
        site = self._site
        cell = site.stores.cells[0 if call.walk == "cache" else call.part]
        terms = call.listed_after, call.keys_per_s or math.inf, call.audit, call.acting
        priority = Priority.SCRUB if call.audit else Priority.RECOVERY
        job = Job(site, cell.at(priority), call.operation, call.horizon, *terms)
        job.busy = URGENT if call.audit else AFTER_FAILOVER
        await job.confirm(cell)
        if call.audit and not call.store:
            return await job.step(_walk(job, call))
        if call.store and site.journal.state.writer != site.name and await job.trusted(call.store) < job.horizon:
            raise Unsettled(f"{site.name}'s {call.store} store is behind, or has gone backwards")
        owed = (await cell.rows.record()).owed
        coverage = await (job.step(_walk(job, call)) if call.audit else self._collect(job, call, owed))
        await job.confirm(cell)
        if (await cell.rows.record()).owed != owed:
            raise Unsettled(f"a store of {shard_name(cell.index)} went backwards while it was being compared")
        return coverage

    async def _collect(self, job: Job, call: Scrub, owed: Mapping[Store, Version]) -> Coverage:
        """A walk that runs by itself is believed only if nothing has gone backwards since it began."""
        rolled_back = self._site.journal.state.sites[self._site.name].rolled_back
        terms = astuple(replace(call, cursor=""))
        running, believed = self._running.get(terms), (rolled_back, dict(owed))
        of = call.part, call.operation, call.horizon
        if not (running and running.basis == believed and running.goes_on_from(call.cursor)):
            if running:
                running.task.cancel()
            foreseen = self._foreseen.get(of) if call.walk == "links" else None
            walk = _walk(job, call, foreseen if foreseen and foreseen.basis == believed else None)
            running = self._running[terms] = Running(job, call, walk, believed)
        # Once the other site is back, what is missing is mended, and the links need no walk.
        is_long = (call.walk, call.store) == ("names", "blobs") and clock.now() > running.began + _FORESEEN_AFTER_S
        if is_long and of not in self._foreseen and not job.with_peer:
            self._foreseen[of] = ForeseenLinks(dataclasses.replace(job, waited=defaultdict(float)), believed)
            asyncio.get_running_loop().call_later(_FORESEEN_FOR_S, self._foreseen.pop, of, None)
        try:
            return await running.step(call.cursor)
        finally:
            self._running = {terms: one for terms, one in self._running.items() if not one.is_spent}

    # An auditor's duties.

    async def read_slowly(self, cell: Cell, store: BodyStore) -> None:
        """One pass through the bodies. Stores place them by a hash, so any run of keys samples all the nodes."""
        if not (job := await self._job(cell, store)):
            return
        cursor, noted_at = cursor_in(await cell.rows.bookmarks(), "bytes", store) or "", clock.now()
        async for page in _slow_pages(cell, store, cursor):
            await asyncio.sleep(1 / _RESTING_KEYS_PER_S)
            if not (job := await self._job(cell, store)):
                return
            heads = [head for head in judged(job, store, page) if _size(head) <= _RESTING_LARGEST_BYTES]
            for run in runs_of(heads, _size, _RESTING_BYTES_PER_S):
                with contextlib.suppress(*FAULTS):  # The next pass comes back to them.
                    await self.mender.note(job, await examine(job, await job.unreported(run)), is_sign=True)
                await asyncio.sleep(max(len(run) / _RESTING_KEYS_PER_S, sum(map(_size, run)) / _RESTING_BYTES_PER_S))
                if clock.now() - noted_at > _BOOKMARK_S:
                    cursor, noted_at = cursor_of(run[-1].key), clock.now()
                    await note_cursor(cell.rows, "bytes", store, cursor)
        if cursor:
            await note_cursor(cell.rows, "bytes", store, None)

    async def compare(self, cell: Cell, store: BodyStore) -> None:
        """Until no walk is due: the names first, and then the strays."""
        while not self._is_hurried() and (job := await self._job(cell, store)):
            compared, bookmarks = await self._begin_if_due(job, store)
            job.listed_after, began = compared.listed_after, clock.now()
            name: WalkName
            if (cursor := cursor_in(bookmarks, name := "names", store)) is not None:
                job.keys_per_s = _KEYS_PER_S if cursor else math.inf
                job.busy = ALARMED if compared.alarmed else GENTLE
                walk = compare_names(job, store, cursor, self.mender.note)
                if not (coverage := await self._unless_overtaken(job, store, walk)):
                    return
                if not cursor:
                    compared.keys = coverage.keys
                    await cell.rows.set_bookmark(f"compared {store}", json.encode(compared).decode())
                    self._rests_until[cell.index, store] = clock.now() + 2 * (clock.now() - began) * compared.alarmed
            elif (cursor := cursor_in(bookmarks, name := "strays", store)) is not None and may_clear(job):
                job.keys_per_s = _KEYS_PER_S / (1 if compared.keys * len(self._site.stores.cells) < SMALL_SITE else 20)
                coverage = await job.step(clear_strays(job, store, cursor))
            else:
                return
            await note_cursor(cell.rows, name, store, coverage.cursor)

    # What they share.

    def _is_hurried(self) -> bool:
        """Whether a failover's comparison is running here. The auditor's own can wait for that."""
        return any(not running.task.done() for running in self._running.values())

    async def _unless_overtaken(self, job: Job, store: BodyStore, walk: Walk) -> Coverage | None:
        """A gentle comparison takes hours, so it gives way to a failover's, and to a sign of damage."""
        rows, move = job.cell.rows, self._site.journal.state.operation
        stepping = self._site.tasks.spawn(job.step(walk))
        try:
            while not (await asyncio.wait([stepping], timeout=_OVERTAKEN_S))[0]:
                alarmed = False
                with contextlib.suppress(*FAULTS):
                    alarmed = job.busy == GENTLE and bool((await rows.bookmarks()).get(f"alarm {store}"))
                if alarmed:
                    await note_cursor(rows, "names", store, None)
                if alarmed or self._site.journal.state.operation != move or not may_scrub(job.site, job.cell.index):
                    return None
            return stepping.result()
        finally:
            stepping.cancel()

    async def _job(self, cell: Cell, store: BodyStore) -> Job | None:
        """None if the cell may not be scrubbed now, or is being copied in full."""
        site = self._site
        if not may_scrub(site, cell.index):
            return None
        record, start = await cell.rows.record(), site.journal.tip.start
        horizon = min(recorded_through(record.state(name, start)) for name in ("rows", store))
        return Job(site, cell.at(Priority.SCRUB), operation_in_force(site), horizon) if horizon else None

    async def _begin_if_due(self, job: Job, store: BodyStore) -> tuple[_Compared, dict[str, str]]:
        """Returns the latest comparison, and the bookmarks."""
        rows, state, tip = job.cell.rows, self._site.journal.state, self._site.journal.tip
        bookmarks = await rows.bookmarks()
        stored = bookmarks.get(f"compared {store}")
        last = json.decode(stored, type=_Compared) if stored else _Compared(state.operation, tip.elapsed_ms)
        # Until the old site is back, the failover's own comparison stands for this one, unless a shard holds it up.
        moved = last.move != state.operation and (job.with_peer or bool(state.waiting))
        period_ms = 1000 * period_s(last.keys)
        alarmed = bookmarks.get(f"alarm {store}") and clock.now() >= self._rests_until.get((job.cell.index, store), 0)
        prompted = alarmed or last.elapsed_ms // period_ms != tip.elapsed_ms // period_ms
        if moved or (prompted and cursor_in(bookmarks, "names", store) is None):
            await together([begin(rows, "names", store), begin(rows, "strays", store)])
            await rows.set_bookmark(f"alarm {store}", "")
            self.mender.begin_count(job.cell, store)
            move, listed_after = (state.operation, state.opened) if moved else (last.move, tip.last)
            last = _Compared(move, tip.elapsed_ms, last.keys, listed_after, bool(bookmarks.get(f"alarm {store}")))
        elif stored:
            return last, bookmarks
        await rows.set_bookmark(f"compared {store}", json.encode(last).decode())
        return last, await rows.bookmarks()


async def is_compared(site: Site) -> bool:
    """Whether every cell's names have been compared since the last move, and no comparison is due or under way."""
    move = site.journal.state.operation
    failover = await site.stores.casebook.operation(move) if operation_in_force(site) == move else None

    def is_done(bookmarks: dict[str, str], store: BodyStore) -> bool:
        stored = bookmarks.get(f"compared {store}")
        current = failover.stores_verified if failover else stored and json.decode(stored, type=_Compared).move == move
        return bool(current) and cursor_in(bookmarks, "names", store) is None and not bookmarks.get(f"alarm {store}")

    shards = await together(cell.rows.bookmarks() for cell in site.stores.cells)
    return all(is_done(bookmarks, store) for bookmarks in shards for store in site.stores.bodies)


async def _slow_pages(cell: Cell, store: BodyStore, cursor: str) -> AsyncIterator[list[Head]]:
    """The heads whose bodies are in that store, a few at a time. It passes over the others at a steady pace."""
    async for page in pages(cell.rows, key_of(cursor), _PASSED_KEYS_PER_S):
        ours = [head for head in page if head.body and head.body.store == store]
        for few in batches(ours, _RESTING_KEYS_PER_S):
            yield list(few)
        await asyncio.sleep((len(page) - len(ours)) / _PASSED_KEYS_PER_S)


def _size(head: Head) -> int:
    return head.body.size if head.body else 0


def _walk(job: Job, call: Scrub, foreseen: ForeseenLinks | None = None) -> Walk:
    match call.walk, call.store:
        case "rows", _:
            return compare_rows(job, call.cursor)
        case "links", _:
            return check_links(job, call.cursor, foreseen)
        case "cache", _:
            return check_cache(job, call.part, call.cursor)
    assert call.store
    if call.walk == "strays":
        return clear_strays(job, call.store, call.cursor)
    walk = {"names": compare_names, "unstamped": read_unstamped, "bytes": read_all}[call.walk]
    return walk(job, call.store, call.cursor, mend)
