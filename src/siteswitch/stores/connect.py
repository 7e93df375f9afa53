"""One site's stores, built from its configuration."""

import asyncio
import pkgutil
from dataclasses import dataclass
from importlib.metadata import entry_points
from typing import Any

from siteswitch.config import BlobsConfig, BodyStore, CacheConfig, ConfigError, Place, RowsConfig, Store
from siteswitch.config.mistakes import suggest
from siteswitch.stores.base import Bodies, Cache, Casebook, Rows
from siteswitch.stores.buckets import Buckets
from siteswitch.stores.casebooks import as_one


@dataclass(frozen=True)
class SiteStores:
    rows: list[Rows]
    """One for each shard."""
    bodies: dict[BodyStore, Bodies]
    caches: list[Cache]
    casebook: Casebook
    caches_by_shard: bool = False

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


def connect(place: Place, *, far: bool = False) -> SiteStores:
    """Opens nothing: each adapter connects on first use, and again after a failure. `far` is across the link."""
    bodies: dict[BodyStore, Bodies] = {}
    if place.content:
        bodies["content"] = _adapter("bodies", place.content, "cassandra.bodies:CassandraBodies")(place.content)
    if place.blobs:
        shared = _bucket(place.blobs)
        by_shard = [_bucket(shard.blobs) if shard.blobs else shared for shard in place.rows]
        bodies["blobs"] = Buckets(by_shard) if any(shard.blobs for shard in place.rows) else shared
    cache = place.cache
    rows = [_shard(shard, number, len(place.rows)) for number, shard in enumerate(place.rows, 1)]
    return SiteStores(
        rows,
        bodies,
        [_cache(cache, node, far) for node in cache.nodes] if cache else [],
        as_one([_casebook(*shard, len(rows)) for shard in zip(place.rows, rows, strict=True)]),
        bool(cache and cache.by_shard),
    )


def _bucket(config: BlobsConfig) -> Any:
    return _adapter("bodies", config, "s3.bodies:S3Bodies")(config)


def _shard(config: RowsConfig, number: int, of: int) -> Any:
    adapter = _adapter("rows", config, "postgres:PostgresRows")
    return adapter(config) if config.adapter else adapter(config, number, of)


def _casebook(config: RowsConfig, rows: Rows, shards: int) -> Any:
    adapter = _adapter("casebook", config, "postgres:PostgresCasebook")
    return adapter(config) if config.adapter else adapter(config, rows, shards)


def _cache(config: CacheConfig, node: str, far: bool) -> Any:
    adapter = _adapter("cache", config, "valkey.cache:ValkeyCache")
    return adapter(config, node) if config.adapter else adapter(config, node, far)


def _adapter(kind: str, store: Store, built_in: str) -> Any:
    """The client libraries are slow to load and start threads, so a process loads only those that it uses."""
    if store.adapter is None:
        return pkgutil.resolve_name(f"{__package__}.{built_in}")
    installed = entry_points(group=f"siteswitch.{kind}")
    if store.adapter not in installed.names:
        hint = suggest(store.adapter, sorted(installed.names)) if installed else "Install its package."
        raise ConfigError(
            f"No adapter for {kind} is named {store.adapter!r}. {hint} The built-in one needs no `adapter`."
        )
    return installed[store.adapter].load()
