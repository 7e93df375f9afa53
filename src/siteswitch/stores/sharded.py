"""A site's stores as one, with each batch split over the shards and the cache nodes."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TYPE_CHECKING, TypeVar

from siteswitch.protocol.cases import Finding, FindingState
from siteswitch.protocol.journal import LANES, Lane, Loss, State
from siteswitch.protocol.keys import Head, Key, Revision, key_hash
from siteswitch.protocol.versions import Version
from siteswitch.runtime.limiter import Limiter
from siteswitch.runtime.tasks import regardless, together
from siteswitch.stores.base import Bodies, Garbage, ObjectId, Rows, StoreError
from siteswitch.stores.buckets import Buckets
from siteswitch.stores.casebooks import only
from siteswitch.stores.cell import Cell
from siteswitch.stores.connect import SiteStores
from siteswitch.stores.limited import narrowest

if TYPE_CHECKING:
    from siteswitch.adoption.tables.database import Tables

T = TypeVar("T")
R = TypeVar("R")


def cache_name(index: int) -> str:
    return f"cache-{index}"


def _split(items: Iterable[T], part_of: Callable[[T], int]) -> dict[int, list[T]]:
    parts: dict[int, list[T]] = {}
    for item in items:
        parts.setdefault(part_of(item), []).append(item)
    return parts


class Stores:
    def __init__(self, stores: SiteStores) -> None:
        self.rows, self.caches, self.casebook = stores.rows, stores.caches, stores.casebook
        self.caches_by_shard = stores.caches_by_shard
        self.bodies = dict(stores.bodies)
        self._limiters: dict[int, Limiter] = {}
        self.cells = [self._cell(index) for index in range(len(self.rows))]
        self.hashing: dict[ObjectId, asyncio.Task[list[bytes | None]]] = {}
        """The large bodies that are being read for their digests."""
        self.known_state: Callable[[], State | None] = lambda: None
        """The journal's, as this process last heard it. Only that says which release acknowledged a put."""

    def _cell(self, shard: int) -> Cell:
        bodies = {name: b.by_shard[shard] if isinstance(b, Buckets) else b for name, b in self.bodies.items()}
        stores: list[tuple[str, Rows | Bodies]] = [("rows", self.rows[shard]), *bodies.items()]
        limiters = {
            name: self._limiters.setdefault(id(store), Limiter(narrowest(name, len(self.rows))))
            for name, store in stores
        }
        return Cell(shard, self.rows[shard], bodies, only(self.casebook, [shard]), limiters)

    def shard_index(self, key: Key) -> int:
        return key_hash(key) % len(self.rows) if len(self.rows) > 1 else 0

    def cache_homes(self, key: Key) -> tuple[int, ...]:
        """The nodes that may hold the key. Among three or more it has a spare, so a dead node's keys spread out."""
        nodes = len(self.caches)
        if nodes < 2:
            return (0,)[:nodes]
        if self.caches_by_shard:
            own = self.caches_of((hashed := key_hash(key)) % len(self.rows))
            turn = (hashed >> 16) % len(own)
            return own[turn], own[turn - 1] if len(own) > 1 else own.stop % nodes
        turn, first = divmod(key_hash(key) >> 16, nodes)
        return (first, (first + 1 + turn % (nodes - 1)) % nodes) if nodes > 2 else (first,)

    def cells_cached_at(self, node: int) -> Sequence[int]:
        """Those with a key that has this node among its `cache_homes`."""
        if not self.caches_by_shard:
            return range(len(self.rows))
        own = node // (each := len(self.caches_of(0)))
        return [own] if each > 1 else [own, (own - 1) % len(self.rows)]

    def caches_of(self, shard: int) -> range:
        """The nodes that are the shard's own, if it has any."""
        each = len(self.caches) // len(self.rows) if self.caches_by_shard else 0
        return range(shard * each, (shard + 1) * each)

    def shard(self, key: Key) -> Rows:
        return self.rows[self.shard_index(key)]

    def cell(self, key: Key) -> Cell:
        return self.cells[self.shard_index(key)]

    def tables(self, key: Key | None = None) -> "Tables | None":
        """None if the adapter for rows cannot adopt an application's tables."""
        return getattr(self.shard(key) if key else self.rows[0], "tables", None)

    async def flaw(self) -> str:
        """What keeps the adopted tables and buckets from being a true copy, if anything."""
        return (await tables.standing()).flaw if (tables := self.tables()) else ""

    async def by_shard(
        self, items: Iterable[T], key_of: Callable[[T], Key], work: Callable[[Rows, list[T]], Awaitable[R]]
    ) -> list[R]:
        sharded = len(self.rows) > 1
        parts = _split(items, lambda item: self.shard_index(key_of(item))) if sharded else {0: list(items)}
        return await regardless(work(self.rows[index], part) for index, part in parts.items() if part)

    async def heads(self, keys: Iterable[Key]) -> dict[Key, Head]:
        found = await self.by_shard(dict.fromkeys(keys), lambda key: key, lambda rows, part: rows.heads(part))
        return {key: head for _, heads in found for key, head in heads.items()}

    async def holds(self, objects: Iterable[ObjectId]) -> set[Version]:
        return set().union(*await self.by_shard(objects, lambda o: o[0], lambda rows, part: rows.holds(part)))

    async def lost(self, objects: Iterable[ObjectId]) -> list[Loss]:
        found = await self.by_shard(objects, lambda o: o[0], lambda rows, part: rows.lost([o[1] for o in part]))
        return [loss for part in found for loss in part]

    async def revisions(self, objects: Iterable[ObjectId]) -> list[Revision]:
        found = await self.by_shard(objects, lambda o: o[0], lambda rows, part: rows.revisions([o[1] for o in part]))
        return [revision for part in found for revision in part]

    async def sizes(self, objects: Iterable[ObjectId], *, intact: bool = False) -> dict[Version, int]:
        found = await self.by_shard(
            objects, lambda o: o[0], lambda rows, part: rows.sizes([o[1] for o in part], intact=intact)
        )
        return {version: size for part in found for version, size in part.items()}

    async def findings_of(self, keys: Sequence[Key], *states: FindingState) -> list[Finding]:
        """Each write's own, under every operation that has listed it. Every audit may."""
        found, after, limit = list[Finding](), None, 100 * len(keys)
        while keys and (
            page := await self.casebook.findings(None, states, keys=keys, after=after, limit=limit, each=True)
        ):
            found += page
            if len(page) < limit:
                break
            after = page[-1].key, page[-1].operation
        return found

    async def newest(self, key: Key) -> Revision | None:
        heads = await self.heads([key])
        return next(iter(await self.revisions((key, head.version) for head in heads.values())), None)

    async def stranded(self, keys: Iterable[Key]) -> list[Revision]:
        found = await self.by_shard(dict.fromkeys(keys), lambda key: key, lambda rows, part: rows.stranded(part))
        return [revision for part in found for revision in part]

    async def copy_in(self, revisions: Iterable[Revision]) -> None:
        await self.by_shard(revisions, lambda revision: revision.key, lambda rows, part: rows.copy_in(part))

    async def discard(self, garbage: Iterable[Garbage]) -> None:
        await self.by_shard(garbage, lambda item: item.object[0], lambda rows, part: rows.discard(part))

    async def fence(self, epoch: int, *, writable: bool) -> bool:
        return all(await regardless(rows.fence(epoch, writable=writable) for rows in self.rows))

    async def evict(self, objects: Sequence[ObjectId], failed: set[str] | None = None) -> list[Key]:
        """The keys that were dropped. With `failed`, a node that does not answer is added to it and passed over."""

        async def at_node(index: int, part: list[ObjectId]) -> list[Key]:
            if failed is None or cache_name(index) not in failed:
                try:
                    return await self.caches[index].evict(part)
                except StoreError:
                    if failed is None:
                        raise
                    failed.add(cache_name(index))
            return []

        parts: dict[int, list[ObjectId]] = {}
        for object_ in objects:
            for index in self.cache_homes(object_[0]):
                parts.setdefault(index, []).append(object_)
        return [key for keys in await together(at_node(*part) for part in parts.items()) for key in keys]

    async def marks(self, keys: Iterable[Key] | None = None) -> dict[Lane, Version]:
        """The lowest of all shards, or of these keys'."""
        asked = self.rows if keys is None else [self.rows[index] for index in sorted(set(map(self.shard_index, keys)))]
        shards = await together(rows.marks() for rows in asked)
        return {lane: min(min(marks[lane]) for marks in shards) for lane in LANES}
