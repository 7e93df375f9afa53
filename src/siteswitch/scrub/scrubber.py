"""When an auditor scrubs, and its answers to those who ask it to.

At rest it reads the bodies one after another, very slowly, and compares the listings now and then. It compares them at
once after a move, and after any sign of damage. Where it has got to is in the shard's bookmarks, so any auditor can
carry on. A failover's comparison and an audit are driven by a controller instead, which keeps their cursors.
"""

import asyncio
import contextlib
import math
from collections import Counter

from msgspec import Struct, json

from siteswitch.config import BodyStore
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.messages.scrubbing import Coverage, Listing, Scrub, Suspect, WalkName
from siteswitch.protocol.trust import recorded_through
from siteswitch.protocol.versions import Version
from siteswitch.replication import watch
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import regardless, together
from siteswitch.scrub.bodies import Damage, compare_names, examine, judged, kinds_in, read_all
from siteswitch.scrub.caches import check_cache
from siteswitch.scrub.compare import period_s
from siteswitch.scrub.links import check_links
from siteswitch.scrub.listing import Listings
from siteswitch.scrub.mend import Mended, can_fetch, mend
from siteswitch.scrub.rows import compare_rows
from siteswitch.scrub.strays import clear_strays, may_clear
from siteswitch.scrub.walk import (
    Job,
    Unsettled,
    Walk,
    begin,
    cursor_in,
    cursor_of,
    key_of,
    note_cursor,
    operation_in_force,
    pages,
)
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_RESTING_KEYS_PER_S = 32
_RESTING_BYTES_PER_S = 32 << 10
_RESTING_LARGEST_BYTES = 4 << 20
"""A larger body would hold up the slow walk for minutes. Listings cover it, and an audit reads it."""
_BOOKMARK_S = 30.0
_KEYS_PER_S = 5_000
"""For the walks that nobody waits for: through the strays, and through all bodies once a sample has failed."""
_GRACE_S = 60.0
"""For a few bodies that nobody has asked for. The store may bring them back, from a hint or a refilling node."""
_AGAIN_S = 20.0
_FEW = 10
_MANY, _MANY_S = 25, 3.0
"""A store is no longer trusted if it lacks so many bodies, and they cannot be fetched in so long."""
_TOO_MANY = 10_000
"""Nor if one comparison finds so many."""
_MOST_WAITING = 1_000


class _Compared(Struct):
    """The last comparison of names that was begun."""

    move: str
    elapsed_ms: int
    """When, in the journal's time."""
    keys: int = 0
    listed_after: Version = 0


class Scrubber:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._listings = Listings(site)
        self._waiting: dict[Key, float] = {}
        """Damage that is yet to be mended, and when it is due."""
        self._hurried_until = 0.0
        self._found: Counter[tuple[int, BodyStore]] = Counter()
        self._rests_until: dict[tuple[int, BodyStore], float] = {}

    async def handle(self, call: Suspect | Listing | Scrub) -> list[Key] | tuple[int, list[bytearray]] | Coverage:
        if isinstance(call, Listing):
            return await self._listings.answer(call)
        if isinstance(call, Suspect):
            return await self._mend(call.keys, missed=True)
        site = self._site
        cell = site.stores.cells[0 if call.walk == "cache" else call.part]
        terms = call.listed_after, call.keys_per_s or math.inf, call.audit, call.acting
        job = Job(
            site, cell.at(Priority.SCRUB if call.audit else Priority.RECOVERY), call.operation, call.horizon, *terms
        )
        await job.confirm(cell)
        if not call.store:
            return await job.step(_walk(job, call))
        if site.journal.state.writer != site.name and await self._trusted(job, call.store) < job.horizon:
            raise Unsettled(f"{site.name}'s {call.store} store is behind, or has gone backwards")
        owed = (await cell.rows.record()).owed
        coverage = await job.step(_walk(job, call))
        await job.confirm(cell)
        if (await cell.rows.record()).owed != owed:
            raise Unsettled(f"a store of shard {cell.index + 1} went backwards while it was being compared")
        return coverage

    def hurry(self) -> None:
        """A move is near, and should not find damage waiting."""
        self._waiting = dict.fromkeys(self._waiting, 0)

    # An auditor's duties.

    async def read_slowly(self, cell: Cell, store: BodyStore) -> None:
        """One pass through the bodies. Stores place them by a hash, so any run of keys samples all the nodes."""
        if not (job := await self._job(cell, store)):
            return
        cursor, noted_at = cursor_in(await cell.rows.bookmarks(), "bytes", store) or "", clock.now()
        async for page in pages(cell.rows, key_of(cursor), _RESTING_KEYS_PER_S, kinds_in(job, store)):
            await asyncio.sleep(1 / _RESTING_KEYS_PER_S)
            if not (job := await self._job(cell, store)):
                return
            heads = [head for head in judged(job, store, page) if _size(head) <= _RESTING_LARGEST_BYTES]
            for run in runs_of(heads, _size, _RESTING_BYTES_PER_S):
                with contextlib.suppress(*FAULTS):  # The next pass comes back to them.
                    await self._note(job, await examine(job, await job.unreported(run)), is_sign=True)
                await asyncio.sleep(max(len(run) / _RESTING_KEYS_PER_S, sum(map(_size, run)) / _RESTING_BYTES_PER_S))
                if clock.now() - noted_at > _BOOKMARK_S:
                    cursor, noted_at = cursor_of(run[-1].key), clock.now()
                    await note_cursor(cell.rows, "bytes", store, cursor)
        if cursor:
            await note_cursor(cell.rows, "bytes", store, None)

    async def compare(self, cell: Cell, store: BodyStore) -> None:
        """Until no walk is due: the names first, and then the strays."""
        while job := await self._job(cell, store):
            compared, bookmarks = await self._begin_if_due(job, store)
            job.listed_after, began = compared.listed_after, clock.now()
            name: WalkName
            if (cursor := cursor_in(bookmarks, name := "names", store)) is not None:
                job.keys_per_s = _KEYS_PER_S if cursor else math.inf
                coverage = await job.step(compare_names(job, store, cursor, self._note))
                if not cursor:
                    compared.keys = coverage.keys
                    await cell.rows.set_bookmark(f"compared {store}", json.encode(compared).decode())
                    self._rests_until[cell.index, store] = clock.now() + 2 * (clock.now() - began)
            elif (cursor := cursor_in(bookmarks, name := "strays", store)) is not None and may_clear(job):
                job.keys_per_s = _KEYS_PER_S
                coverage = await job.step(clear_strays(job, store, cursor))
            else:
                return
            await note_cursor(cell.rows, name, store, coverage.cursor)

    async def mend_waiting(self) -> None:
        if due := [key for key, due_at in self._waiting.items() if due_at <= clock.now()]:
            await self._mend(due)

    # What they share.

    def _may_scrub(self, cell: int) -> bool:
        """A failover may wait long for a shard that is down. The other cells do not wait with it."""
        state = self._site.journal.state
        reporting = state.failover and not (state.waiting and state.is_promoted(cell))
        return not reporting and state.sites[self._site.name].standing == "member"

    async def _job(self, cell: Cell, store: BodyStore) -> Job | None:
        """None while a report, a rejoin or a full copy is accounting for what is missing."""
        site = self._site
        if not self._may_scrub(cell.index):
            return None
        record, start = await cell.rows.record(), site.journal.tip.start
        horizon = min(recorded_through(record.state(name, start)) for name in ("rows", store))
        return Job(site, cell.at(Priority.SCRUB), operation_in_force(site), horizon) if horizon else None

    async def _trusted(self, job: Job, store: BodyStore) -> Version:
        if (through := (await watch.look(self._site, job.cell))[store].through) is None:
            raise Unsettled(f"{self._site.name}'s {store} store does not answer")
        return through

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
            self._found[job.cell.index, store] = 0
            move, listed_after = (state.operation, state.opened) if moved else (last.move, tip.last)
            last = _Compared(move, tip.elapsed_ms, last.keys, listed_after)
        elif stored:
            return last, bookmarks
        await rows.set_bookmark(f"compared {store}", json.encode(last).decode())
        return last, await rows.bookmarks()

    async def _note(self, job: Job, damage: Damage, *, is_sign: bool = False) -> None:
        """Damage that a walk has come upon."""
        if not (heads := [head for head in damage.gone + damage.unreadable if head.key not in self._waiting]):
            return
        assert heads[0].body
        store, site = heads[0].body.store, self._site
        # What lies above the mark that the store itself keeps is the follower's to copy again.
        through = await self._trusted(job, store)
        known = {(line.key, line.version) for line in await site.stores.findings_of([h.key for h in heads], "open")}
        heads = [head for head in heads if head.version <= through]
        news = [head for head in heads if (head.key, head.version) not in known and head not in damage.unreadable]
        if news and is_sign:
            await job.cell.rows.set_bookmark(f"alarm {store}", "due")
        self._found[job.cell.index, store] += len(news)
        if self._found[job.cell.index, store] >= _TOO_MANY and job.with_peer:
            self._found[job.cell.index, store] = 0
            await watch.report_loss(site, job.cell, store)
            raise Unsettled("a full copy takes over")
        after_a_move = job.listed_after == site.journal.state.opened
        self._waiting |= {head.key: clock.now() + _GRACE_S for head in heads}
        if len(self._waiting) >= _FEW:
            self._hurried_until = clock.now() + _AGAIN_S
        if after_a_move or clock.now() < self._hurried_until or not can_fetch(job):
            await self._mend(list(self._waiting))

    async def _mend(self, keys: list[Key], *, missed: bool = False) -> list[Key]:
        """Returns those that are back."""
        site = self._site
        # In case this try fails.
        for key in keys:
            if key in self._waiting or len(self._waiting) < _MOST_WAITING:
                self._waiting[key] = clock.now() + _AGAIN_S

        by_cell: dict[int, list[Key]] = {}
        for key in keys:
            by_cell.setdefault(site.stores.shard_index(key), []).append(key)
        cells = [site.stores.cells[index].at(Priority.RECOVERY) for index in by_cell if self._may_scrub(index)]
        jobs = [Job(site, cell, operation_in_force(site), site.journal.tip.last) for cell in cells]
        whole = await regardless(self._mend_cell(job, by_cell[job.cell.index], missed=missed) for job in jobs)
        return [key for part in whole for key in part]

    async def _mend_cell(self, job: Job, keys: list[Key], *, missed: bool) -> list[Key]:
        heads = [head for head in (await job.cell.rows.heads(keys))[1].values() if head.body]
        damage = await examine(job, heads if can_fetch(job) else await job.unreported(heads))
        try:
            async with asyncio.timeout(_MANY_S if len(damage.gone) >= _MANY and job.with_peer else None):
                mended = await mend(job, damage)
        except TimeoutError:
            mended = Mended(damage.gone, damage.gone, [])
        for key in set(keys).difference(head.key for head in mended.failed[:_MANY]):
            self._waiting.pop(key, None)
        for store in job.cell.bodies:
            if missed and judged(job, store, mended.reported):
                await job.cell.rows.set_bookmark(f"alarm {store}", "due")
            if len(failed := judged(job, store, mended.failed)) >= _MANY and job.with_peer:
                through = await self._trusted(job, store)
                if sum(head.version <= through for head in failed) >= _MANY:
                    await watch.report_loss(self._site, job.cell, store)
        # One that was not damaged has come back by itself, or has been replaced.
        left = {head.key for head in mended.left}
        return [key for key in keys if key not in left] if can_fetch(job) else []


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


def _size(head: Head) -> int:
    return head.body.size if head.body else 0


def _walk(job: Job, call: Scrub) -> Walk:
    match call.walk, call.store:
        case "rows", _:
            return compare_rows(job, call.cursor)
        case "links", _:
            return check_links(job, call.cursor)
        case "cache", _:
            return check_cache(job, call.part, call.cursor)
    assert call.store
    if call.walk == "strays":
        return clear_strays(job, call.store, call.cursor)
    return (compare_names if call.walk == "names" else read_all)(job, call.store, call.cursor, mend)
