"""How many rows list a key. Each is unavailable if that key is lost, however long ago it was copied itself.

No store has an index of links. So a census of this site's rows counts the old ones, and the journal names the new.
Every row is in one or the other, and some are in both, so a count can be too high and never too low.
"""

import asyncio
from array import array
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import islice

from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.snapshot import Snapshot
from siteswitch.stores.base import Rows

_RECENT = 50_000
_EXACT, _BUCKETS = 100_000, 1 << 22
_LEAST_STALE = 500_000
_PAGE = 2_000
_REST = 4
"""A census rests so many times as long as it works."""

Put = tuple[Version, tuple[int, ...]]
"""Its version, and the `key_hash` of each key that it lists."""


class _Tally:
    """Rows, by the keys that they list. Past a limit keys share counters, which bounds it to about 25 MB."""

    def __init__(self) -> None:
        self.rows = 0
        self._exact: Counter[int] = Counter()
        self._shared = array("I")

    def add(self, lists: Iterable[int]) -> None:
        self.rows += 1
        for listed in lists:
            if listed in self._exact or len(self._exact) < _EXACT:
                self._exact[listed] += 1
            else:
                self._shared = self._shared or array("I", [0]) * _BUCKETS
                self._shared[listed % _BUCKETS] += 1

    def listing(self, keys: Collection[int]) -> int:
        shared = (self._shared[key % _BUCKETS] for key in keys if self._shared and key not in self._exact)
        return min(self.rows, sum(self._exact[key] for key in keys) + sum(shared))


class Listers:
    def __init__(self, site: Site, since: Version) -> None:
        """It is given every put above `since`."""
        self._site = site
        self._recent: dict[int, Put] = {}
        """Each row's latest, by any number that tells rows apart."""
        self._older: _Tally | None = None
        self._next: _Tally | None = None
        """The census that is under way."""
        self._forgotten_through, self._stale = since, 0
        """The newest put that is not among the recent ones, and how many have left those since the last census."""

    def add(self, puts: Iterable[tuple[int, Put]]) -> None:
        for row, put in puts:
            self._recent[row] = max(self._recent.pop(row, put), put)
        for row in list(islice(self._recent, max(0, len(self._recent) - _RECENT))):
            version, lists = self._recent.pop(row)
            self._forgotten_through, self._stale = max(self._forgotten_through, version), self._stale + 1
            for tally in filter(None, (self._older, self._next)):
                tally.add(lists)

    def count(
        self, keys: Collection[int] | None, latest: Mapping[int, Put], counted: Callable[[int], bool]
    ) -> int | None:
        """The rows that list one of these keys, or with None any key. None until the first census has ended."""
        if keys is not None and not keys:
            return 0
        if not self._older:
            return None
        wanted = set(keys or ())
        puts = (*self._recent.items(), *latest.items())
        recent = {row for row, (_, lists) in puts if keys is None or not wanted.isdisjoint(lists)}
        older = self._older.rows if keys is None else self._older.listing(wanted)
        return older + sum(not counted(row) for row in recent)

    async def take_census(self) -> None:
        """If there is none, or edits have been counted over and over since the last."""
        if self._older and 2 * self._stale < max(self._older.rows, 2 * _LEAST_STALE):
            return
        self._next = tally = _Tally()
        needed, self._stale = max(self._forgotten_through, self._site.journal.tip.start), 0
        for rows in self._site.stores.rows:
            await self._count_shard(rows, needed, tally)
        self._older, self._next = tally, None

    async def _count_shard(self, rows: Rows, needed: Version, tally: _Tally) -> None:
        while (record := await rows.record()).mark("rows") < needed:
            await asyncio.sleep(1)
        after: Key | None = None
        while True:
            began = clock.now()
            after, heads = await rows.linking(after, _PAGE)
            if after is None:
                break
            for head in heads:
                tally.add({key_hash(link.key) for link in head.links})
            await asyncio.sleep(_REST * (clock.now() - began))
        await Snapshot((rows.record, record)).confirm("the")
