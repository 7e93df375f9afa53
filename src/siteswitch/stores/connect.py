"""One site's stores, built from its configuration."""

import asyncio
from dataclasses import dataclass

from siteswitch.config import BodyStore, Place
from siteswitch.stores.base import Bodies, Cache, Casebook, Rows


@dataclass(frozen=True)
class SiteStores:
    rows: list[Rows]
    """One for each shard."""
    bodies: dict[BodyStore, Bodies]
    caches: list[Cache]
    casebook: Casebook

    async def install(self, slices: int) -> None:
        """Create whatever schema is missing."""
        await asyncio.gather(*(shard.install(slices) for shard in self.rows))
        await asyncio.gather(self.casebook.install(), *(store.install() for store in self.bodies.values()))

    async def close(self) -> None:
        stores: list[Rows | Bodies | Cache | Casebook] = [
            *self.rows,
            *self.bodies.values(),
            *self.caches,
            self.casebook,
        ]
        await asyncio.gather(*(store.close() for store in stores))


def connect(place: Place) -> SiteStores:
    """Opens nothing: each adapter connects on first use, and again after a failure."""
    # The client libraries are slow to load and start threads, so a process loads only those that it uses.
    from siteswitch.stores.postgres import PostgresCasebook, PostgresRows

    bodies: dict[BodyStore, Bodies] = {}
    caches: list[Cache] = []
    if place.content:
        from siteswitch.stores.cassandra import CassandraBodies

        bodies["content"] = CassandraBodies(place.content)
    if place.blobs:
        from siteswitch.stores.s3 import S3Bodies

        bodies["blobs"] = S3Bodies(place.blobs)
    if place.cache:
        from siteswitch.stores.valkey import ValkeyCache

        caches = [ValkeyCache(address, place.cache.password) for address in place.cache.nodes]
    return SiteStores([PostgresRows(shard) for shard in place.rows], bodies, caches, PostgresCasebook(place.rows[0]))
