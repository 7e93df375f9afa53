"""Straight into one site's stores, as a careless administrator might go."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any, LiteralString

import acsylla  # type: ignore[import-untyped]
import psycopg
import redis
from obstore.store import S3Store

from siteswitch_lab.judge import bodies


class Backdoor:
    def __init__(self, info: dict[str, Any], site: str) -> None:
        self._stores = info["sites"][site]["stores"]

    def vacuum(self) -> None:
        self._at_primaries("VACUUM ANALYZE")

    def end_log_segment(self) -> None:
        """Ages the log as 16 MB of writes would."""
        self._at_primaries("SELECT pg_switch_wal()")

    def forget_removals(self) -> None:
        """As if a day had passed, after which a delete's removal is no longer repeated."""
        self._at_primaries("DELETE FROM siteswitch.garbage")

    def _at_primaries(self, statement: LiteralString) -> None:
        for shard in self._stores["rows"]["shards"]:
            with psycopg.connect(shard["primary"], password=shard["password"], autocommit=True) as connection:
                connection.execute(statement)

    def bucket(self, shard: int = 0) -> S3Store:
        blobs = self._stores["rows"]["shards"][shard].get("blobs", self._stores["blobs"])
        return S3Store(
            blobs["bucket"],
            endpoint=blobs["endpoints"][0],
            region=blobs["region"],
            access_key_id=blobs["access_key"],
            secret_access_key=blobs["secret_key"],
            client_options={"allow_http": True},
        )

    def blobs(self) -> dict[str, bytes]:
        shards, found = self._stores["rows"]["shards"], {}
        for bucket in [self.bucket(n) for n, shard in enumerate(shards) if n == 0 or "blobs" in shard]:
            for entry in bucket.list().collect():
                try:
                    found[entry["path"]] = bytes(bucket.get(entry["path"]).bytes())
                except FileNotFoundError:
                    continue  # Removed since it was listed.
        return found

    def writes_in_blobs(self) -> set[int]:
        return {write for blob in self.blobs().values() for write in bodies.writes_in(blob[:100])}

    def writes_in_content(self, consistency: acsylla.Consistency = acsylla.Consistency.LOCAL_QUORUM) -> set[int]:
        async def scan() -> set[int]:
            found = set()
            async with self._cassandra() as (session, tables):
                for table in tables:
                    statement = acsylla.create_statement(f"SELECT * FROM {table}", page_size=500)
                    statement.set_consistency(consistency)
                    while True:
                        page = await session.execute(statement)
                        for row in page:
                            found |= bodies.writes_in(repr(row.as_tuple()).encode())
                        if not page.has_more_pages():
                            break
                        statement.set_page_state(page.page_state())
            return found

        return asyncio.run(scan())

    def read_every_replica(self) -> bool:
        """Cassandra repairs what it reads, which spreads a cell that outlived its delete. False if a node is away."""
        try:
            self.writes_in_content(acsylla.Consistency.ALL)
        except acsylla.errors.CassException:
            return False
        return True

    def set_tombstone_grace(self, seconds: int) -> None:
        async def alter() -> None:
            async with self._cassandra() as (session, tables):
                for table in tables:
                    await session.query(f"ALTER TABLE {table} WITH gc_grace_seconds = {seconds}")

        asyncio.run(alter())

    @asynccontextmanager
    async def _cassandra(self) -> AsyncIterator[tuple[acsylla.Session, list[str]]]:
        content = self._stores["content"]
        host, _, port = content["hosts"][0].rpartition(":")
        cluster = acsylla.create_cluster(
            [host],
            port=int(port),
            username=content["user"],
            password=content["password"],
            whitelist_hosts=host,
            request_timeout=60,
            log_level="disabled",
        )
        session = await cluster.create_session(keyspace=content["keyspace"])
        try:
            query = f"SELECT table_name FROM system_schema.tables WHERE keyspace_name = '{content['keyspace']}'"
            yield session, [row.as_tuple()[0] for row in await session.query(query)]
        finally:
            await session.close()

    def copy_cached_bodies(self, target: "Backdoor", writes: set[int]) -> int:
        """Plant in the other site's cache every entry here that holds one of these writes. Returns how many."""
        planted = 0
        for ours, theirs in zip(self._stores["cache"]["nodes"], target._stores["cache"]["nodes"], strict=True):
            with self._valkey(ours) as source, target._valkey(theirs) as sink:
                source.config_set("rdbcompression", "no")  # So that a dump can be searched.
                for key in source.scan_iter(count=1000):
                    value = source.dump(key)
                    if value and bodies.writes_in(value) & writes:
                        sink.restore(key, 0, value, replace=True)
                        planted += 1
        return planted

    def _valkey(self, address: str) -> Any:
        host, _, port = address.rpartition(":")
        return redis.Redis(host, int(port), password=self._stores["cache"]["password"], socket_timeout=10)
