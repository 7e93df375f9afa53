"""What a process opens does not grow with the site."""

import asyncio
import contextlib

import asyncpg
import pytest
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.protocol.operations import Audit, Operation
from siteswitch.stores.cassandra import bodies as cassandra
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.postgres import PostgresCasebook, PostgresRows
from siteswitch.stores.postgres import casebook as casebook_module
from siteswitch.stores.s3 import small as s3_small
from siteswitch.stores.s3.bodies import S3Bodies

KEY = "page", "a"


@pytest.mark.parametrize("shard", ["postgres"], indirect=True)
@pytest.mark.parametrize(("own", "expected"), [(False, 1), (True, 6)])
async def test_a_burst_opens_several_connections_only_to_a_process_s_own_shard(shard, casebook, own, expected):
    config = replace(shard, primary=casebook._database.url, replica=None)
    rows = PostgresRows(config, 1, 40)
    book, admin = (
        PostgresCasebook(config, rows, 40),
        await asyncpg.connect(config.primary, password=config.password.reveal()),
    )
    opened = (
        "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'siteswitch' AND datname = current_database()"
    )
    async with contextlib.AsyncExitStack() as stack:
        for store in (rows, book, admin):
            stack.push_async_callback(store.close)
        before = await admin.fetchval(opened)
        await rows.install(1)
        if own:
            rows.favour()
        await asyncio.gather(*(call for _ in range(6) for call in (rows.heads([KEY]), book.findings(keys=[KEY]))))
        assert await admin.fetchval(opened) - before == expected


async def test_a_process_keeps_sessions_with_three_of_many_cassandra_hosts(stores_lab, kind, monkeypatch):
    monkeypatch.setattr(cassandra, "_UNUSED_SECONDS", 0.5)
    config = stores_lab.config().places["east"].content
    store = CassandraBodies(replace(config, hosts=config.hosts[:1] * 12))

    def sessions():
        return sum(host._session._opening is not None for host in store._hosts)

    try:
        await store.install()
        for number in range(50):
            await store.put(object_ := ((kind, str(number)), 7), Payload(b"body"))
            assert all(await store.get_nearest([object_]))
        assert sessions() < 12  # A login that is slow sends a request to a spare.
        await store.problems()
        async with asyncio.timeout(30):
            while sessions() != 3:
                await asyncio.sleep(0.05)
    finally:
        await store.close()


async def test_the_connections_that_a_burst_of_small_reads_leaves_are_closed(stores_lab, kind, monkeypatch):
    config = stores_lab.config().places["east"].blobs
    store, object_ = S3Bodies(replace(config, endpoints=config.endpoints[:1])), ((kind, "a"), 7)
    [node] = store._small._nodes
    try:
        await store.put(object_, Payload(b"body"))
        async with asyncio.timeout(30):
            while len(node._idle) < 10:
                await asyncio.gather(*(store.get_nearest([object_]) for _ in range(20)))
            monkeypatch.setattr(s3_small, "_UNUSED_S", 0)
            while not all(await store.get_nearest([object_])):
                await asyncio.sleep(0.05)
        assert len(node._idle) == 1
    finally:
        await store.close()


@pytest.mark.parametrize("shard", ["postgres"], indirect=True)
async def test_a_record_waits_for_a_connection_of_its_own_while_the_server_takes_no_more(shard, casebook, monkeypatch):
    database, refused = casebook._database, asyncio.Event()

    async def full(*_, **__):
        refused.set()
        raise asyncpg.TooManyConnectionsError("sorry, too many clients already")

    monkeypatch.setattr(casebook_module, "_FULL_S", 60)
    database._drop_idle()
    async with database.session(60):
        monkeypatch.setattr(database, "_connect", full)
        saving = asyncio.create_task(casebook.save(Operation("waits", Audit(), "operator", 1.0)))
        await refused.wait()
    assert await saving
