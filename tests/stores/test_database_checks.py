"""Settings of PostgreSQL and Cassandra that would lose data in silence, or stop a site when the other goes."""

import asyncio
import contextlib
import struct
import time
from urllib.parse import urlsplit

import asyncpg
import pytest
from msgspec.structs import replace

from siteswitch.stores.base import NotSent, StoreError
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.postgres import PostgresRows
from siteswitch.stores.postgres.database import Database
from siteswitch_lab.binaries import fetch_other
from siteswitch_lab.servers.cassandra import Cassandra


@contextlib.asynccontextmanager
async def pooler(shard, dropped, delay_s=0):
    """Passes everything on but one startup parameter, as PgBouncer does with `ignore_startup_parameters`."""
    server_at = urlsplit(shard.primary)

    async def pump(source, sink):
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                sink.write(data)

    async def serve(reader, writer):
        await asyncio.sleep(delay_s)
        [length] = struct.unpack("!I", await reader.readexactly(4))
        startup = await reader.readexactly(length - 4)
        words = startup[4:].split(b"\0")[:-2]
        kept = b"".join(b"%b\0%b\0" % pair for pair in zip(words[::2], words[1::2], strict=True) if pair[0] != dropped)
        theirs = await asyncio.open_connection(server_at.hostname, server_at.port)
        theirs[1].write(struct.pack("!I", len(kept) + 9) + startup[:4] + kept + b"\0")
        await asyncio.gather(pump(reader, theirs[1]), pump(theirs[0], writer))

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        address = f"{server_at.username}@127.0.0.1:{server.sockets[0].getsockname()[1]}"
        yield replace(shard, primary=server_at._replace(netloc=address, query="sslmode=disable").geturl())


async def problems_of(store):
    try:
        return [f"{found.severity}: {found.problem}" for found in await store.problems()]
    finally:
        await store.close()


async def test_a_pooler_that_drops_synchronous_commit_is_named(stores_lab, kind):
    shard = stores_lab.config().places["east"].rows[0]
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    await admin.execute(f"CREATE DATABASE {kind}")
    try:
        await admin.execute(f"ALTER DATABASE {kind} SET synchronous_commit = off")
        direct = replace(shard, primary=shard.primary.replace("/lorewiki", f"/{kind}"), replica=None)
        assert "synchronous_commit" not in str(await problems_of(PostgresRows(direct)))
        async with pooler(direct, b"synchronous_commit") as pooled:
            assert "synchronous_commit is off" in str(await problems_of(PostgresRows(pooled)))
            await (rows := PostgresRows(pooled)).install(1)
            at_commit = "SELECT current_setting('synchronous_commit') FROM make_durable()"
            assert await rows._primary.value(at_commit) == "on"
            await rows.close()
    finally:
        await admin.execute(f"DROP DATABASE {kind} WITH (FORCE)")
        await admin.close()


async def test_a_slow_connection_takes_nothing_from_the_time_of_its_first_call(stores_lab):
    async with pooler(stores_lab.config().places["east"].rows[0], b"", delay_s=2) as far:
        database = Database(far.primary, far.password, "public")
        began = time.monotonic()
        try:
            with pytest.raises(StoreError, match="no answer in 6") as raised:
                await database.value("SELECT pg_sleep(600)", timeout_s=6)
            assert time.monotonic() - began >= 2 + 6
            assert not isinstance(raised.value, NotSent)
        finally:
            await database.close()


async def test_a_table_that_expires_what_is_written_is_named(stores_lab, kind):
    store = CassandraBodies(replace(stores_lab.config().places["east"].content, keyspace=kind))
    await store._execute(
        "CREATE KEYSPACE {keyspace} WITH replication = {{'class': 'NetworkTopologyStrategy', 'east': 1}}"
    )
    await store.install()
    await store._execute("ALTER TABLE {keyspace}.bodies_v1 WITH default_time_to_live = 86400")
    [found] = await problems_of(store)
    assert "bodies_v1 expires after 86,400 s" in found


async def test_a_keyspace_may_be_shared_with_the_other_member_after_a_change_of_seats(stores_lab):
    store = CassandraBodies(stores_lab.config().places["east"].content)
    await store.install()
    try:
        assert "has replicas in west" not in str(await store.problems_beside("west"))
        assert "has replicas in west" in str(await store.problems_beside("north"))
    finally:
        await store.close()


async def test_an_old_schema_of_the_tables_blocks_a_move_and_a_very_old_one_fails_the_trial(stores_lab, kind):
    shard = stores_lab.config().places["east"].rows[0]
    admin = await asyncpg.connect(shard.primary, password=shard.password.reveal())
    await admin.execute(f"CREATE DATABASE {kind}")
    rows = PostgresRows(replace(shard, primary=shard.primary.replace("/lorewiki", f"/{kind}"), replica=None))
    try:
        await rows.install(1)
        await rows.try_write()
        await rows._primary.fetch("CREATE SCHEMA siteswitch_tables CREATE TABLE format (version int)")
        await rows._primary.fetch("INSERT INTO siteswitch_tables.format VALUES (1)")
        with pytest.raises(StoreError, match="too old for any commit"):
            await rows.try_write()
        assert "blocker: The schema siteswitch_tables is as an earlier release left it." in await problems_of(rows)
    finally:
        await rows.close()
        await admin.execute(f"DROP DATABASE {kind} WITH (FORCE)")
        await admin.close()


@pytest.mark.long
async def test_a_skewed_node_with_another_gone_is_named_as_the_cause(make_lab, monkeypatch):
    lab = await asyncio.to_thread(make_lab, size="ha", stores_only=True, cache=False)
    config = lab.config().places["west"].content
    await (store := CassandraBodies(config)).install()
    assert await problems_of(store) == []

    library = await asyncio.to_thread(fetch_other, "libfaketime=0.9.8")
    skew = {"LD_PRELOAD": str(next(library.parent.rglob("libfaketimeMT.so.1"))), "FAKETIME": "-600"}
    usual = Cassandra.environment
    monkeypatch.setattr(Cassandra, "environment", lambda self: usual(self) | skew | {"DONT_FAKE_MONOTONIC": "1"})
    await asyncio.to_thread(lab.kill, "west-content-1")
    await asyncio.to_thread(lab.start, "west-content-1")
    async with asyncio.timeout(240):
        while "clock" not in str(found := await problems_of(CassandraBodies(config))):
            await asyncio.sleep(1)
    assert found[0].startswith(f"warning: The clock of {config.hosts[1]} is 600 s behind")

    await asyncio.to_thread(lab.kill, "west-content-2")
    dead, skewed = (await problems_of(CassandraBodies(config)))[:2]
    assert dead.startswith(f"warning: The node {config.hosts[2]} does not answer")
    assert skewed.startswith(f"blocker: The clock of {config.hosts[1]}")
    store = CassandraBodies(replace(config, hosts=config.hosts[1:2]))
    with pytest.raises(StoreError):
        await store.try_write("test")
    await store.close()
