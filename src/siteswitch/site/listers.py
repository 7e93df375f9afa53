"""How many of a cell's rows list a key. Each is unavailable if that key is lost, however long ago it was copied itself.

No store has an index of links. So a census of the cell's rows counts the old ones, and the journal names the new.
Every row is in one or the other, and some are in both, so a count can be too high and never too low.
"""

import asyncio
from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from contextlib import aclosing
from functools import partial
from itertools import islice

from siteswitch.journal.client import Collected
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.messages.auditors import CountListers, Listed
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import Signal, first_to_end
from siteswitch.site import Site
from siteswitch.site.snapshot import Snapshot

_RECENT = 20_000
_EXACT, _MOST_IN_A_BUCKET = 50_000, 256
_LEAST_STALE = 500_000
_PAGE = 5_000
_REST = 3
"""A census rests so many times as long as it works."""
_BEHIND_S = 0.5
_FEW_CELLS = 3


def are_left_to_auditors(site: Site) -> bool:
    """A controller that counts for itself needs no auditor, but takes one core for all the cells."""
    return len(site.stores.cells) > _FEW_CELLS


class _Tally:
    """Rows, by the hashes of the keys that they list. It takes four bytes for each link, up to about 75 MB."""

    def __init__(self) -> None:
        self.rows = 0
        self._exact: Counter[int] = Counter()
        """The first keys, among which are those that very many rows list."""
        self._buckets = defaultdict[int, "array[int]"](partial(array, "I"))
        self._spilled: Counter[int] = Counter()
        """By bucket. They count for each of its keys."""

    def add(self, lists: Iterable[int]) -> None:
        self.rows += 1
        for listed in lists:
            if listed in self._exact or len(self._exact) < _EXACT:
                self._exact[listed] += 1
            elif len(bucket := self._buckets[listed >> 16]) < _MOST_IN_A_BUCKET:
                bucket.append(listed)
            else:
                self._spilled[listed >> 16] += 1

    def listing(self, keys: Collection[int]) -> int:
        def count(key: int) -> int:
            bucket = self._buckets.get(key >> 16)
            return self._exact.get(key) or (bucket.count(key) + self._spilled.get(key >> 16, 0) if bucket else 0)

        return min(self.rows, sum(map(count, keys)))


class Listers:
    def __init__(self, site: Site, cell: int, since: Version) -> None:
        """It is given every put of the cell above `since`."""
        self._site, self._cell = site, cell
        self._recent: dict[Key, tuple[Version, tuple[int, ...]]] = {}
        """Each row's latest put, and what it lists."""
        self._older: _Tally | None = None
        self._next: _Tally | None = None
        """The census that is under way."""
        self._forgotten_through, self._stale = since, 0
        """The newest put that is not among the recent ones, and how many have left those since the last census."""

    @property
    def is_counted(self) -> bool:
        return self._older is not None

    def add(self, writes: Iterable[Intent]) -> None:
        for put in writes:
            if put.lists and self._site.stores.shard_index(put.key) == self._cell:
                self._recent[put.key] = max(self._recent.pop(put.key, (0, ())), (put.version, put.lists))
        for row in list(islice(self._recent, max(0, len(self._recent) - _RECENT))):
            version, lists = self._recent.pop(row)
            self._forgotten_through, self._stale = max(self._forgotten_through, version), self._stale + 1
            for tally in filter(None, (self._older, self._next)):
                tally.add(lists)

    def count(self, hashes: Collection[int] | None) -> Listed | None:
        """The rows that list one of these keys, or with None any key. None until the first census has ended."""
        if not self._older:
            return None
        if hashes is None:
            return Listed(self._older.rows + len(self._recent), [])
        wanted = set(hashes)
        recent = [row for row, (_, lists) in self._recent.items() if not wanted.isdisjoint(lists)]
        return Listed(self._older.listing(wanted), recent)

    async def keep_census(self) -> None:
        await self._site.journal.rest.repeat("counting the rows that list keys", self._take_census, 0.2)

    async def _take_census(self) -> None:
        """If there is none, or edits have been counted over and over since the last."""
        if self._older and 2 * self._stale < max(self._older.rows, 2 * _LEAST_STALE):
            return
        rows, headway = self._site.stores.rows[self._cell], Headway()
        self._next = tally = _Tally()
        needed = max(self._forgotten_through, self._site.journal.tip.start)
        while (record := await rows.record()).mark("rows") < needed:
            await asyncio.sleep(1)
        after: Key | None = None
        while True:
            began = clock.now()
            after, heads = await headway.step(rows.linking, after, _PAGE)
            if after is None:
                break
            for head in heads:
                tally.add({key_hash(link.key) for link in head.links})
            await asyncio.sleep(_REST * (clock.now() - began))
        await Snapshot((rows.record, record)).confirm("the")
        self._older, self._next, self._stale = tally, None, 0


class CellListers:
    """An auditor's duty, and its answers to `CountListers`. The cells count side by side, and outlive a controller."""

    def __init__(self, site: Site, cell: int) -> None:
        self._site, self._cell = site, cell
        self._listers: Listers | None = None
        self._through = self._read = 0
        self._changed = Signal()

    async def run(self) -> None:
        """A site that is rejoining has more urgent work for its databases, and its rows are about to change."""
        site = self._site
        self._through, self._read = (await site.stores.rows[self._cell].record()).mark("rows"), 0
        if self._through >= site.journal.tip.start and site.journal.state.sites[site.name].standing == "member":
            self._listers = listers = Listers(site, self._cell, self._through)
            try:
                await first_to_end([self._follow(listers), listers.keep_census()])
            finally:
                self._listers = None

    async def _follow(self, listers: Listers) -> None:
        """Only a gap in the journal costs the census, or a database that goes backwards."""
        site = self._site
        rolled_back = site.journal.state.sites[site.name].rolled_back
        while True:
            try:
                async with aclosing(site.feed.follow(self._through, None, [self._cell])) as batches:
                    async for batch in batches:
                        if batch.state and batch.state.sites[site.name].rolled_back > rolled_back:
                            return
                        listers.add(batch.committed)
                        self._through, self._read = max(self._through, batch.through), batch.read
                        self._changed.notify()
            except Collected:
                return
            except FAULTS:
                await asyncio.sleep(_BEHIND_S)

    async def answer(self, call: CountListers) -> Listed | None:
        if not (listers := self._listers) or not listers.is_counted:
            return None
        has_read = await self._changed.until(lambda: self._read >= call.read, _BEHIND_S)
        return listers.count(call.hashes) if has_read and listers is self._listers else None
