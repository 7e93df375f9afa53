"""The journal as a process's followers see it. Those that are near each other share a reader, which decodes it once.

A reader goes as fast as its quickest follower, and keeps its pages for the slowest. A follower that is further back
than any reader has kept starts one of its own, and leaves it as soon as one that is further on can serve it.

It also keeps the pages above the site's watermarks. They are what a failover must go through, so it reads none again.

A reader takes only the records of the process's own cells. Followers of any other share one that takes all.
"""

import asyncio
import weakref
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterable
from itertools import islice, takewhile

from siteswitch.journal.client import Journal
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import paces
from siteswitch.protocol.journal import whole_through
from siteswitch.protocol.keys import Cells, key_hash
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.versions import Version, epoch_of, sequence_of
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Tasks

PACE_S = 0.05
_REST_S, _HURRY_S = 0.2, 2.0
_QUIET_S, _QUIET_STEP_S = 3.0, 1.0
"""After this long with nothing but heartbeats, the followers take one step a second."""
_NEAR = 20_000
"""So many versions are kept behind every lane, for one that starts again from its stored mark."""
_ABREAST = 2_000
_GATHER_S = 0.01
"""Lanes start together, each from its own mark, so a new reader waits for them."""
_KEPT_PAGES, _MOST_PAGES = 200, 4_000
_MOST_KEPT = 150_000
_LINGER_S, _MOST_STOPPED = 15.0, 2
"""The followers stop as a failover begins, just before it wants their pages."""
_RECALLED_WRITES = 2_000
_MERGED_WRITES, _MERGED_MS = 2_000, 1_000


class _Page:
    """A batch that the ledger has just read, split by slice and shard."""

    def __init__(self, batch: Batch, ledger: Ledger, shards: int, parts: int, passed: Version) -> None:
        self.whole, self.end, self._shards = batch, ledger.read, shards
        self._through = ledger.through_by_shard(shards)  # One shard's open intents hold back no other's watermarks.
        self._undecided = tuple(takewhile(lambda intent: intent.version <= passed, ledger.open.values()))
        self._others_through = next(islice(ledger.open, len(self._undecided), None), ledger.read + 1) - 1
        self._parts = {0: Batch(transactions=batch.transactions)}
        for intent in batch.committed:
            self._own(key_hash(intent.key) % parts).committed.append(intent)
        for intent in batch.refused:
            self._own(key_hash(intent.key) % parts).refused.append(intent)
        for loss in batch.losses:
            self._own(key_hash(loss.intent.key) % parts).losses.append(loss)
        for intent in batch.upheld:
            self._own(key_hash(intent.key) % parts).upheld.append(intent)

    def _own(self, part: int) -> Batch:
        return self._parts.get(part) or self._parts.setdefault(part, Batch())

    def add_to(self, batch: Batch, part: int | None, mark: Version) -> None:
        """One part's records, or with None all that were read."""
        if own := self.whole if part is None else self._parts.get(part):
            batch.committed += [intent for intent in own.committed if intent.version > mark]
            batch.refused += [intent for intent in own.refused if intent.version > mark]
            batch.losses += own.losses
            batch.upheld += own.upheld
            batch.transactions += [one for one in own.transactions if one.intent.version > mark]
        batch.through = self.whole.through if part is None else self._through[part % self._shards]
        batch.note(self.whole.state)
        batch.undecided, batch.others_through = self._undecided, self._others_through
        batch.elapsed_ms, batch.read = batch.elapsed_ms or self.whole.elapsed_ms, self.end


class _Reader:
    def __init__(
        self,
        journal: Journal,
        start: Version,
        cells: Cells | None,
        split: Callable[[Batch, Ledger], _Page],
        verified: Callable[[], Version],
        is_hurried: Callable[[], bool],
        pace_s: float,
    ) -> None:
        self._start = self.kept_after = self.read = start
        self._journal, self.cells, self._split, self._verified = journal, cells, split, verified
        self._is_hurried, self._pace_s = is_hurried, pace_s
        self.ledger: Ledger | None = None
        self._pages = self._read_pages()
        self._reading: asyncio.Task[None] | None = None
        self.tasks = Tasks()
        self.failed = False
        self.pages: deque[_Page] = deque()
        self.lanes: dict[object, Version] = {}
        """How far each has read."""

    def can_serve(self, mark: Version, read: Version) -> bool:
        """It must know every intent that is open above the mark, and still have every page after `read`."""
        within_reach = read <= self.read or _is_near(self.read, read)
        return not self.failed and self._start <= mark and self.kept_after <= read and within_reach

    def start_earlier(self, mark: Version) -> bool:
        if possible := not self.ledger and _is_near(mark, self._start):
            self._start = self.kept_after = self.read = mark
        return possible

    async def _read_pages(self) -> AsyncGenerator[_Page]:
        await asyncio.sleep(_GATHER_S)
        self.ledger = ledger = Ledger(self._start, self.cells)
        stirred_at, step_at, held = clock.now(), 0.0, None
        async for batch in self._journal.follow(ledger, pace_s=self._pace_s, rests=True):
            if held:
                held.note(batch.state)
                batch.since, batch.state = held.since, held.state
                batch.elapsed_ms = batch.elapsed_ms or held.elapsed_ms
            now, held = clock.now(), batch
            if batch.eventful or (now - stirred_at >= _QUIET_S and batch.state and self._is_hurried()):
                stirred_at = now
            if now - stirred_at < _QUIET_S or now >= step_at or self._journal.rest.is_resting:
                step_at, held = now + _QUIET_STEP_S - now % _QUIET_STEP_S, None
                yield self._split(batch, ledger)

    async def read_on(self) -> None:
        if self._reading is None or (self._reading.done() and not self.failed):
            self._reading = self.tasks.spawn(self._read_page())
        await asyncio.shield(self._reading)

    async def _read_page(self) -> None:
        try:
            page = await anext(self._pages)
        except BaseException:
            self.failed = bool(self.lanes)  # Otherwise it was stopped, and its pages are still good.
            raise
        if page.end > self.read:
            self.read = page.end
            self.pages.append(page)
        needed = min(self.lanes.values(), default=self.read)
        unwanted = min(needed, self._verified())
        while self.pages and self._can_drop_oldest(needed, unwanted):
            self.kept_after = self.pages.popleft().end

    def _can_drop_oldest(self, needed: Version, unwanted: Version) -> bool:
        pages, oldest = self.pages, self.pages[0].end
        if sequence_of(self.read) - sequence_of(oldest) > _MOST_KEPT or (oldest <= needed and len(pages) > _MOST_PAGES):
            return True
        many = len(pages) > _KEPT_PAGES and pages[_KEPT_PAGES // 2].end <= unwanted
        return oldest <= unwanted and (many or sequence_of(unwanted) - sequence_of(oldest) > _NEAR)


class Feed:
    def __init__(self, journal: Journal, site: str, shards: int, slices: int) -> None:
        self._journal, self._site, self._shards, self._parts = journal, site, shards, shards * slices
        self._readers: list[_Reader] = []
        self._stopped: list[_Reader] = []
        self._hurried_until = 0.0
        self._passed: Version = 0
        self._own: Cells | None = None

    def keep_to(self, cells: Iterable[int]) -> None:
        """Those whose records this process needs while its colleagues are at work."""
        self._own = Cells.some(cells, self._shards)

    def hurry(self) -> None:
        """Somebody is waiting for the watermarks."""
        self._hurried_until = clock.now() + _HURRY_S
        self._journal.changed.notify()

    async def rest(self) -> None:
        """For a follower that has caught up. A step costs the stores nearly the same whatever it holds, so steps are
        few while all is well. They all end at the same beat, and so wake their process and its stores once."""
        if not self._journal.rest.is_resting:
            await self._journal.changed.until(self._is_hurried, _REST_S - clock.now() % _REST_S)

    def _is_hurried(self) -> bool:
        return self._journal.state.is_recovering or clock.now() < self._hurried_until

    async def recall(self, since: Version, cell: int, through: Version) -> tuple[list[Batch], Ledger]:
        """What is in memory of one cell's records after `since`, and a ledger that goes on from there.

        If it has any, it has read on to the safe version `through`, which shows that none of them has been voided.
        The last batches may have other cells' losses too.
        """
        alone = Cells.some([cell], self._shards)
        able = [r for r in self._readers + self._stopped if _covers(r.cells, [cell]) and r.can_serve(since, since)]
        reader = max(able, key=lambda reader: reader.read, default=None)
        pages = [page for page in reader.pages if page.end > since] if reader else []
        if not (reader and reader.ledger and pages) or (pages[0].whole.since < since and pages[0].whole.losses):
            return [], Ledger(since, alone)
        verified = self._verified()
        if any(since < one.intent.version <= verified for page in pages for one in page.whole.transactions):
            return [], Ledger(
                since, alone
            )  # The keepers may have erased their values, which must then be of no more use.
        ledger, past = reader.ledger.fork(since, alone), [Batch(since=since)]
        for page in pages:
            if len(past[-1].committed) >= _RECALLED_WRITES:
                past.append(Batch(since=past[-1].read))
            for part in range(cell, self._parts, self._shards):
                page.add_to(past[-1], part, since)
        try:
            return past + [batch async for batch in self._journal.replay(ledger, through)], ledger
        except Unreachable:
            return [], Ledger(since, alone)

    async def follow(self, mark: Version, part: int | None, of: Iterable[int] | None = None) -> AsyncGenerator[Batch]:
        """Like `Journal.follow`, for one part's keys, or else at least for those `of` these cells. A record may come
        twice. The caller must close it."""
        needed = [part % self._shards] if part is not None else range(self._shards) if of is None else of
        cells = self._own if _covers(self._own, needed) else None
        read, lane, reader = mark, object(), None
        try:
            while True:
                if (best := self._best_for(mark, read, cells)) is None:
                    best = self._start_at(read := mark, cells)
                if best is not reader:
                    self._leave(reader, lane)
                    reader = best
                best.lanes[lane] = read
                if best.read <= read:
                    try:
                        await best.read_on()
                    except FAULTS:
                        if best.read >= read:
                            raise
                    if not best.can_serve(mark, read):
                        continue
                batch = Batch(since=read, through=mark, read=read)
                for page in reversed(list(takewhile(lambda page: page.end > read, reversed(best.pages)))):  # noqa: B023
                    if batch.elapsed_ms and _is_full(batch, page.whole):
                        break
                    page.add_to(batch, part, mark)
                    read = page.end
                best.lanes[lane], mark = read, max(mark, batch.through)
                yield batch
        finally:
            self._leave(reader, lane)

    def _best_for(self, mark: Version, read: Version, cells: Cells | None) -> _Reader | None:
        """The oldest of those that are furthest on. Readers that run abreast would otherwise each keep their lanes."""
        able = [reader for reader in self._readers if reader.cells == cells and reader.can_serve(mark, read)]
        furthest = max((reader.read for reader in able), default=0)
        return next((reader for reader in able if furthest - reader.read < _ABREAST), None)

    def _start_at(self, mark: Version, cells: Cells | None) -> _Reader:
        for reader in self._readers:
            if reader.cells == cells and reader.start_earlier(mark):
                return reader
        pace_s = paces.read_every_s(self._shards)
        self._readers.append(_Reader(self._journal, mark, cells, self._split, self._verified, self._is_hurried, pace_s))
        return self._readers[-1]

    def _leave(self, reader: _Reader | None, lane: object) -> None:
        if reader:
            del reader.lanes[lane]
            if not reader.lanes:
                self._readers.remove(reader)
                reader.tasks.cancel()
                if all(reader.kept_after < other.kept_after for other in self._readers if other.cells == reader.cells):
                    self._stopped.append(reader)
                    del self._stopped[:-_MOST_STOPPED]
                    asyncio.get_running_loop().call_later(_LINGER_S, self._forget, weakref.ref(reader))

    def _forget(self, reader: Callable[[], _Reader | None]) -> None:
        self._stopped = [other for other in self._stopped if other is not reader()]

    def _split(self, batch: Batch, ledger: Ledger) -> _Page:
        self._passed = batch.state.sites[self._site].fills_from if batch.state else self._passed
        return _Page(batch, ledger, self._shards, self._parts, self._passed)

    def _verified(self) -> Version:
        try:
            return whole_through(self._journal.state.sites[self._site].marks)
        except Unreachable:
            return 0


def _covers(cells: Cells | None, indexes: Iterable[int]) -> bool:
    return not cells or cells.indexes.issuperset(indexes)


def _is_near(earlier: Version, later: Version) -> bool:
    return epoch_of(earlier) == epoch_of(later) and 0 <= later - earlier < _NEAR


def _is_full(batch: Batch, later: Batch) -> bool:
    return (
        len(batch.committed) + sum(one.intent.parts for one in batch.transactions) >= _MERGED_WRITES
        or later.elapsed_ms - batch.elapsed_ms > _MERGED_MS
    )
