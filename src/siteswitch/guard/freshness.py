"""Which version of a key is current, by a look-up that begins after the read does.

The cache is asked first, and the primary if the cache has nothing. Nothing else vouches for a version. A store is
believed only if its answer shows that it has applied every delete that this process has forgotten; the deletes that it
still remembers are then laid over that answer. Only the primary's answer fills the cache, under a ticket taken before
the query and a lease that is still valid after it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import Struct

from siteswitch.guard.errors import Unavailable
from siteswitch.guard.held import Copy
from siteswitch.guard.lease import Lease
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Floors, Rows, StoreError
from siteswitch.stores.cached import CachedRow, encode, intact
from siteswitch.stores.sharded import cache_name

Then = Callable[[bool], None]
_Ask = tuple[Key, Version, bool, Then]
"""A key, its held version, whether the cache must have just that one or may have a later, and whom to tell."""

_ROUND_S = 0.002
_FULL_ROUND = 32
"""While reads overlap, a round waits this long after the last, or for so many keys. It costs as much as ten reads."""
_SHARED_ROUND_S = 0.01
_FEW_READERS = 20
"""More processes than this could swamp the node of a very hot key, so they ask it more rarely, unless it is their
cell's own."""
_MOST_IN_A_ROUND = 1000
_JOINED_BYTES = 64 << 10
"""A row's data comes with its head if it is no larger, which bounds a batch."""
_ATTEMPTS = 4

log = logging.getLogger(__name__)


class Pointer(Struct, gc=False):
    """A key's current row, and as much of its data and body as came with it."""

    row: CachedRow
    body: Payload | None = None
    cached: bool = False
    """It came from the cache, which has only rows whose bodies and files were whole."""
    ticket: "tuple[_CacheNode, bytes] | None" = None


class _CacheNode:
    """Batches the calls to one node, and passes it over after a failure."""

    def __init__(self, site: Site, lease: Lease, index: int) -> None:
        self._name, self._cache, self._tasks = cache_name(index), site.stores.caches[index], site.tasks
        self._lease, self._holder = lease, lease.holder
        self.breaker = Breaker(1.0)
        self.own = False
        self.trusted = True
        """It answered last time, and had caught up."""
        self.get = Batcher(site.tasks, self._get, at_once=4)
        self.fill = Batcher(site.tasks, self._fill, at_once=2, weigh=lambda entry: len(entry[3]))
        self._asks: list[_Ask] = []
        self._asking = False
        self._next_round_at, self._enough = 0.0, _FULL_ROUND

    def believes(self, mark: Version) -> bool:
        self.trusted = mark >= self._holder.floor and mark >= self._holder.required.get(self._name, 0)
        return self.trusted

    def ask(self, ask: _Ask) -> None:
        """It joins only a round that has not begun."""
        self._asks.append(ask)
        if not self._asking:
            self._asking = True
            self._tasks.spawn(self._run_rounds())

    async def _run_rounds(self) -> None:
        try:
            while self._asks:
                if len(self._asks) < self._enough and (rest_s := self._next_round_at - clock.now()) > 0:
                    await asyncio.sleep(rest_s)
                asks, self._asks = self._asks[:_MOST_IN_A_ROUND], self._asks[_MOST_IN_A_ROUND:]
                began = clock.now()
                self._tell(asks, await self._versions(list({ask[0]: None for ask in asks})))
                if self._lease.readers > _FEW_READERS and not self.own:
                    self._next_round_at, self._enough = began + _SHARED_ROUND_S, _FULL_ROUND
                elif self._asks or asks[0][3] is not asks[-1][3]:
                    # If as many are back at once, they are the same few callers, and no more would join them.
                    self._next_round_at, self._enough = began + _ROUND_S, min(max(len(asks), 4), _FULL_ROUND)
        finally:
            self._asking = False

    async def _versions(self, keys: list[Key]) -> dict[Key, Version | None]:
        """Nothing, if the node cannot be believed at the moment of returning."""
        if self.breaker.is_open:
            return {}
        try:
            mark, versions = await self._cache.versions(keys)
        except Exception as error:  # Whatever it is, these reads must go on.
            if not isinstance(error, StoreError):
                log.exception("%s failed", self._name)
            self._failed()
            return {}
        return dict(zip(keys, versions, strict=True)) if self.believes(mark) and self._lease.valid else {}

    def _tell(self, asks: list[_Ask], current: dict[Key, Version | None]) -> None:
        judge = self._holder.judge
        for key, version, exactly, then in asks:
            found = current.get(key)
            if exactly:
                then(found == version and judge(key, version) == "live")
            else:
                then(found is not None and found >= version)

    async def _get(self, keys: list[Key]) -> list[tuple[Version, bytes | None, bytes]]:
        """The tickets travel with the question, since a process that holds what it reads asks mostly in vain."""
        distinct = list(dict.fromkeys(keys))
        try:
            answers: list[Any] = await together([self._cache.get(distinct), self._cache.tickets(distinct)])
        except StoreError:
            self._failed()
            raise
        self.breaker.succeeded()
        (mark, entries), tickets = answers
        by_key = {key: (mark, entry, ticket) for key, entry, ticket in zip(distinct, entries, tickets, strict=True)}
        return [by_key[key] for key in keys]

    async def _fill(self, entries: list[tuple[Key, bytes, Version, bytes]]) -> list[None]:
        with contextlib.suppress(StoreError):
            await self._cache.fill(entries)
        return [None] * len(entries)

    def _failed(self) -> None:
        self.trusted = False
        self.breaker.failed()


class _All:
    """Tells `then` whether each of several answers was yes, once it has them all."""

    __slots__ = ("_left", "_then", "_yes")

    def __init__(self, count: int, then: Then) -> None:
        self._left, self._then, self._yes = count, then, True

    def __call__(self, yes: bool) -> None:
        self._left -= 1
        self._yes &= yes
        if not self._left:
            self._then(self._yes)


async def _rows(rows: Rows, keys: list[Key]) -> list[tuple[Floors, Head, bytes | None]]:
    floors, heads, data = await rows.read(list(dict.fromkeys(keys)), _JOINED_BYTES)
    return [(floors, heads.get(key) or Head(key, 0, True, 0, None, ()), data.get(key)) for key in keys]


class Freshness:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._stores, self._lease, self._holder = site.stores, lease, lease.holder
        self._nodes = [_CacheNode(site, lease, index) for index in range(len(site.stores.caches))]
        self._rows = [Batcher(site.tasks, partial(_rows, rows), at_once=2, size=200) for rows in site.stores.rows]
        # A page's files are nearly always in other cells, and to ask for each would multiply the packets.
        self._asks_for_links = not site.stores.caches_by_shard

    def favour(self, cell: int) -> None:
        """Most of this process's reads are of that cell's keys."""
        for index in self._stores.caches_of(cell):
            self._nodes[index].own = True

    def confirm(self, copy: Copy[Any], then: Then) -> None:
        """Tell `then` whether the cache vouches for the copy. If it does not, only `look_up` can say more.

        Nearly every read takes this path, so it has no task and no future for each. `then` must not raise.
        """
        if copy.links:
            if copy.era != self._holder.era:
                return then(False)
            if self._asks_for_links:
                then = _All(1 + len(copy.links), then)
                for link in copy.links:
                    self._ask((link.key, link.version, False, then))
        return self._ask((copy.key, copy.version, True, then))

    def _ask(self, ask: _Ask) -> None:
        for index in self._homes(ask[0]):
            if (node := self._nodes[index]).trusted:
                return node.ask(ask)
        return ask[3](False)

    def _homes(self, key: Key) -> tuple[int, ...]:
        """None for a shard that a failover has left behind, since it has evicted nothing of that shard's."""
        if (closed := self._holder.closed_shards) and self._stores.shard_index(key) in closed:
            return ()
        return self._stores.cache_homes(key)

    async def look_up(self, key: Key, *, use_cache: bool = True) -> Pointer:
        """As of a store that is up to the holder's floor at the moment of returning. Judge it before any wait."""
        ticket = None
        for index in self._homes(key) if use_cache else ():
            if (node := self._nodes[index]).breaker.allows():
                with contextlib.suppress(StoreError):
                    mark, entry, number = await node.get.submit(key)
                    if node.believes(mark):
                        if entry and (cached := intact(key, entry)):
                            return Pointer(*cached, cached=True)
                        ticket = node, number
                        break
        shard = self._stores.shard_index(key)
        for _ in range(_ATTEMPTS):
            floors, head, data = await self._rows[shard].submit(key)
            if self._believes(shard, floors):
                return Pointer(CachedRow(head, data), ticket=ticket if self._lease.valid else None)
        raise Unavailable("This site's database is still catching up.")

    async def can_fill(self, key: Key) -> bool:
        """Whether the key's pointer is in the cache or could be put there, if the site has a cache."""
        try:
            pointer = await self.look_up(key)
        except (StoreError, Unavailable):
            return False
        return pointer.cached or pointer.ticket is not None or not self._nodes

    def _believes(self, shard: int, floors: Floors) -> bool:
        return floors.rows >= self._holder.rows_floor(shard) and floors.tombstones >= self._holder.floor

    def fill(self, pointer: Pointer, row: CachedRow) -> None:
        """Call it once the row's body and files have been found whole."""
        if pointer.ticket:
            node, ticket = pointer.ticket
            node.fill.submit((row.head.key, ticket, row.head.version, encode(row)))
