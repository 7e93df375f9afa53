"""The journal as a process's lanes see it. Lanes that are near each other share a reader, which decodes it once.

A reader goes as fast as its quickest lane, and keeps its pages for the slowest. A lane that is further back than any
reader has kept starts one of its own, and leaves it as soon as one that is further on can serve it.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass, replace
from itertools import takewhile

from siteswitch.journal.client import Journal
from siteswitch.protocol.keys import key_hash
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.versions import Version, epoch_of, sequence_of
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Tasks

PACE_S = 0.05
_NEAR = 20_000
"""So many versions are kept behind every lane, for one that starts again from its stored mark."""
_ABREAST = 2_000
_GATHER_S = 0.01
"""Lanes start together, each from its own mark, so a new reader waits for them."""
_KEPT_PAGES = 200
_MOST_KEPT = 150_000
_MERGED_WRITES, _MERGED_MS = 2_000, 1_000


@dataclass(frozen=True)
class _Page:
    end: Version
    parts: list[Batch]
    """The batch, split by slice and shard."""


class _Reader:
    def __init__(self, journal: Journal, start: Version, split: Callable[[Batch, Ledger], list[Batch]]) -> None:
        self._start = self._kept_after = self.read = start
        self._journal, self._split = journal, split
        self._begun = False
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
        return not self.failed and self._start <= mark and self._kept_after <= read and within_reach

    def start_earlier(self, mark: Version) -> bool:
        if possible := not self._begun and _is_near(mark, self._start):
            self._start = self._kept_after = self.read = mark
        return possible

    async def _read_pages(self) -> AsyncGenerator[_Page]:
        await asyncio.sleep(_GATHER_S)
        self._begun, ledger = True, Ledger(self._start)
        async for batch in self._journal.follow(ledger, pace_s=PACE_S):
            yield _Page(ledger.read, self._split(batch, ledger))

    async def read_on(self) -> None:
        if self._reading is None or (self._reading.done() and not self.failed):
            self._reading = self.tasks.spawn(self._read_page())
        await asyncio.shield(self._reading)

    async def _read_page(self) -> None:
        try:
            page = await anext(self._pages)
        except BaseException:
            self.failed = True
            raise
        if page.end > self.read:
            self.read = page.end
            self.pages.append(page)
        needed = min(self.lanes.values(), default=self.read)
        while self.pages:
            behind = sequence_of(self.read) - sequence_of(self.pages[0].end)
            spare = self.pages[0].end <= needed and (behind > _NEAR or len(self.pages) > _KEPT_PAGES)
            if not spare and behind <= _MOST_KEPT:
                break
            self._kept_after = self.pages.popleft().end


class Feed:
    def __init__(self, journal: Journal, shards: int, slices: int) -> None:
        self._journal, self._shards, self._parts = journal, shards, shards * slices
        self._readers: list[_Reader] = []

    async def follow(self, mark: Version, part: int) -> AsyncGenerator[Batch]:
        """Like `Journal.follow`, for one part's keys. A record may come twice. The caller must close it."""
        read, lane, reader = mark, object(), None
        try:
            while True:
                if (best := self._best_for(mark, read)) is None:
                    best = self._start_at(read := mark)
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
                batch = Batch(since=read, through=mark)
                for page in reversed(list(takewhile(lambda page: page.end > read, reversed(best.pages)))):  # noqa: B023
                    if batch.elapsed_ms and _is_full(batch, page.parts[part]):
                        break
                    _extend(batch, page.parts[part], mark)
                    read = page.end
                best.lanes[lane], mark = read, max(mark, batch.through)
                yield batch
        finally:
            self._leave(reader, lane)

    def _best_for(self, mark: Version, read: Version) -> _Reader | None:
        """The oldest of those that are furthest on. Readers that run abreast would otherwise each keep their lanes."""
        able = [reader for reader in self._readers if reader.can_serve(mark, read)]
        furthest = max((reader.read for reader in able), default=0)
        return next((reader for reader in able if furthest - reader.read < _ABREAST), None)

    def _start_at(self, mark: Version) -> _Reader:
        for reader in self._readers:
            if reader.start_earlier(mark):
                return reader
        self._readers.append(_Reader(self._journal, mark, self._split))
        return self._readers[-1]

    def _leave(self, reader: _Reader | None, lane: object) -> None:
        if reader:
            del reader.lanes[lane]
            if not reader.lanes:
                self._readers.remove(reader)
                reader.tasks.cancel()

    def _split(self, batch: Batch, ledger: Ledger) -> list[Batch]:
        """The ledger has just read the batch. One shard's open intents do not hold back another's watermarks."""
        through = ledger.through_by_shard(self._shards)
        parts = [
            replace(batch, committed=[], refused=[], losses=[], transactions=[], through=through[part % self._shards])
            for part in range(self._parts)
        ]
        parts[0].transactions = batch.transactions
        for intent in batch.committed:
            parts[key_hash(intent.key) % self._parts].committed.append(intent)
        for intent in batch.refused:
            parts[key_hash(intent.key) % self._parts].refused.append(intent)
        for loss in batch.losses:
            parts[key_hash(loss.intent.key) % self._parts].losses.append(loss)
        return parts


def _is_near(earlier: Version, later: Version) -> bool:
    return epoch_of(earlier) == epoch_of(later) and 0 <= later - earlier < _NEAR


def _is_full(batch: Batch, later: Batch) -> bool:
    return (
        len(batch.committed) + sum(one.intent.parts for one in batch.transactions) >= _MERGED_WRITES
        or later.elapsed_ms - batch.elapsed_ms > _MERGED_MS
    )


def _extend(batch: Batch, later: Batch, mark: Version) -> None:
    batch.committed += [intent for intent in later.committed if intent.version > mark]
    batch.refused += [intent for intent in later.refused if intent.version > mark]
    batch.losses += later.losses
    batch.transactions += [one for one in later.transactions if one.intent.version > mark]
    batch.through = later.through
    batch.note(later.state)
    batch.elapsed_ms = batch.elapsed_ms or later.elapsed_ms
