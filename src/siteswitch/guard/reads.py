"""The read check: bytes that match the row's digest, "not found", or "unavailable", and never anything else.

A store is believed only if its answer shows that it has applied every delete that this process has forgotten. The
deletes that it still remembers are then laid over that answer.
"""

import contextlib
from collections.abc import Sequence
from functools import partial

import msgspec
from msgspec import Struct

from siteswitch.guard.alarm import Alarm
from siteswitch.guard.errors import Missing, NotFound, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.transit import Transit
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Head, Key, Link, Revision
from siteswitch.protocol.originals import original_of
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.stores.base import Cache, Floors, Rows, StoreError
from siteswitch.stores.sharded import cache_name
from siteswitch.stores.wholeness import broken_links, is_whole, load_body

_CACHED_BYTES = {"content": 256 << 10, "blobs": 64 << 10}
_CACHED_DATA_BYTES = 256 << 10
_UNDECIDED_S = 0.5
_SHUN_S = 1.0
_ATTEMPTS = 4


class Found(Struct, frozen=True, gc=False):
    version: Version
    data: bytes
    body: Payload | None
    """It matches the row's digest."""
    links: tuple[Key, ...]
    size: int = 0
    """Of the body."""
    headers: dict[str, str] | None = None
    """For a file that is still as it was in an adopted bucket, its `Content-Type`, `Content-Encoding` and the like."""

    @classmethod
    def of(cls, head: Head, data: bytes, body: Payload | None) -> "Found":
        links, size = tuple(link.key for link in head.links), head.body.size if head.body else 0
        if original := original_of(data):
            return cls(head.version, b"", body, links, size, original.content_headers)
        return cls(head.version, data, body, links, size)


class CachedRow(Struct, array_like=True, gc=False, tag=1):
    """A cache entry. The tag is its format version. Parts too large to cache are None."""

    head: Head
    data: bytes | None = None
    body: bytes | None = None
    whole: bool = True


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(CachedRow).decode


class _CacheNode:
    """Batches the calls to one node, and passes it over for a moment after a failure."""

    def __init__(self, site: Site, index: int) -> None:
        self.name = cache_name(index)
        self.shunned_until = 0.0
        cache = site.stores.caches[index]
        self.get = Batcher(site.tasks, partial(self._get, cache), at_once=4)
        self.ticket = Batcher(site.tasks, cache.tickets, at_once=2)
        self.fill = Batcher(site.tasks, partial(self._fill, cache), at_once=2, size=50, linger_s=0.03)

    async def _get(self, cache: Cache, keys: list[Key]) -> list[tuple[Version, bytes | None]]:
        distinct = list(dict.fromkeys(keys))
        mark, entries = await cache.get(distinct)
        by_key = dict(zip(distinct, entries, strict=True))
        return [(mark, by_key[key]) for key in keys]

    async def _fill(self, cache: Cache, entries: list[tuple[Key, bytes, Version, bytes]]) -> list[None]:
        with contextlib.suppress(StoreError):
            await cache.fill(entries)
        return [None] * len(entries)


async def _heads(rows: Rows, keys: list[Key]) -> list[tuple[Floors, Head]]:
    floors, heads = await rows.heads(list(dict.fromkeys(keys)))
    return [(floors, heads.get(key) or Head(key, 0, True, 0, None, ())) for key in keys]


async def _revisions(rows: Rows, versions: list[Version]) -> Sequence[Revision | None]:
    found = {revision.version: revision for revision in await rows.revisions(list(dict.fromkeys(versions)))}
    return [found.get(version) for version in versions]


class Reader:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._stores, self._lease, self._holder = site.stores, lease, lease.holder
        self._alarm = Alarm(site, lease)
        self._transit = Transit(site, lease.holder)
        self._caches = [_CacheNode(site, index) for index in range(len(site.stores.caches))]
        # Release 0.1 evicts a key from its first node only. It cannot read a configuration that has relays.
        self._homes = 2 if site.config.places[site.name].relays else 1
        self._heads = [Batcher(site.tasks, partial(_heads, rows), at_once=2) for rows in site.stores.rows]
        self._data = [Batcher(site.tasks, partial(_revisions, rows), at_once=2, size=50) for rows in site.stores.rows]

    async def get(self, key: Key, *, with_body: bool = True) -> Found:
        if not self._lease.valid:
            await self._lease.regain()
        try:
            for attempt in range(_ATTEMPTS):
                # A part may be missing just because a newer write has replaced it, so look again.
                row, body = await self._row(key, attempt == 0, with_body=with_body)
                if found := await self._complete(key, row, body, with_body):
                    return found
        except StoreError as error:
            raise Unavailable("A store at this site does not answer.") from error
        raise Missing("Its content or file is missing at this site.")

    async def _complete(self, key: Key, row: CachedRow, body: Payload | None, with_body: bool) -> Found | None:
        head, holder = row.head, self._holder
        verdict = "deleted" if head.deleted else holder.judge(key, head.version)
        if verdict == "undecided":
            # The delete may be forgotten during the wait, and then only a fresh look at the stores can say.
            floor = holder.floor
            if not await self._lease.changed.until(lambda: holder.judge(key, head.version) != verdict, _UNDECIDED_S):
                raise Unavailable("It is being deleted.")
            verdict = holder.judge(key, head.version)
            if verdict == "live" and holder.floor != floor:
                return None
        if verdict == "deleted":
            raise NotFound("There is no such key.")
        if not row.whole:
            # It waits for this version. The newest of a busy key may always be ahead of its body.
            if not (arrived := await self._transit.arrival(head.version, partial(self._load_whole, head, with_body))):
                self._alarm.sound(head)
                return None
            row, body = arrived
        data = row.data if row.data is not None else await self._load_data(head)
        if with_body and head.body and body is None:
            body = await load_body(self._stores, (key, head.version), head.body)
            if body is None:  # Its cache entry says that it is whole, and the rows that list it believe that.
                self._alarm.sound(head)
                await self._stores.evict([(key, head.version + 1)], failed=set())
        if data is None or (with_body and head.body and body is None):
            return None
        if head.links:
            await each([link for link in head.links if link.version], self._check_link, at_once=64)
        return Found.of(head, data, body)

    async def _row(
        self, key: Key, use_cache: bool = True, *, with_body: bool = False
    ) -> tuple[CachedRow, Payload | None]:
        """The key's row, as of stores that are up to the holder's floor at the moment of returning."""
        holder, node, ticket = self._holder, None, None
        for index in self._stores.cache_homes(key)[: self._homes] if use_cache else ():
            if clock.now() < (node := self._caches[index]).shunned_until:
                continue
            try:
                mark, entry = await node.get.submit(key)
                if mark >= holder.floor and mark >= holder.required.get(node.name, 0):
                    if entry and (cached := intact(key, entry)):
                        return cached
                    ticket = await node.ticket.submit(key)
                    break
            except StoreError:
                node.shunned_until = clock.now() + _SHUN_S
        for _ in range(_ATTEMPTS):
            floors, head = await self._heads[self._stores.shard_index(key)].submit(key)
            if floors.rows < holder.rows_floor(self._stores.shard_index(key)) or floors.tombstones < holder.floor:
                continue
            judged = holder.judge(key, head.version)
            row, body = await self._load(head, with_body) if judged == "live" else (CachedRow(head), None)
            if node and ticket and row.whole and judged == "live":
                node.fill.submit((key, ticket, head.version, _encode(row)))
            # What was live after the read began may be returned, whatever has been forgotten since.
            return row, body
        raise Unavailable("This site's database is still catching up.")

    async def _load(self, head: Head, with_body: bool) -> tuple[CachedRow, Payload | None]:
        if head.deleted:
            return CachedRow(head), None
        row, body = CachedRow(head), None
        loading = self._data[self._stores.shard_index(head.key)].submit(head.version)
        try:
            if head.body and ((small := head.body.size <= _CACHED_BYTES[head.body.store]) or with_body):
                body = await load_body(self._stores, (head.key, head.version), head.body)
                row.body, row.whole = body.read() if body and small else None, body is not None
            elif head.body:
                row.whole = await is_whole(self._stores, (head.key, head.version), head.body)
            revision = await loading
        finally:
            loading.cancel()
        row.whole &= revision is not None
        row.data = revision.data if revision and len(revision.data) <= _CACHED_DATA_BYTES else None
        return row, body

    async def _load_whole(self, head: Head, with_body: bool) -> tuple[CachedRow, Payload | None] | None:
        row, body = await self._load(head, with_body)
        return (row, body) if row.whole else None

    async def _load_data(self, head: Head) -> bytes | None:
        revision = await self._data[self._stores.shard_index(head.key)].submit(head.version)
        return revision.data if revision else None

    async def _check_link(self, link: Link) -> None:
        row, _ = await self._row(link.key)
        if self._holder.judge(link.key, link.version) != "live" or (row.head.version >= link.version and row.whole):
            return

        async def holds() -> bool:
            return not await broken_links(self._stores, [link])

        if not await holds() and not await self._transit.arrival(link.version, holds):
            self._alarm.sound(row.head)
            raise Missing("A file that it lists is missing at this site.")
        if row.head.version < link.version:  # The cache trails, and would go on hiding the file from this reader.
            await self._stores.evict([(link.key, link.version)], failed=set())


def intact(key: Key, entry: bytes) -> tuple[CachedRow, Payload | None] | None:
    try:
        row = _decode(entry)
    except msgspec.DecodeError:
        return None
    body = None if row.body is None else Payload(row.body)
    return (
        (row, body) if row.head.key == key and (not body or (row.head.body and body.matches(row.head.body))) else None
    )
