"""Cassandra and its driver, when logins, replicas or rights are lacking."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from siteswitch.config import Secret
from siteswitch.payload import Payload
from siteswitch.runtime.retry import persist
from siteswitch.stores.base import StoreError
from siteswitch.stores.cassandra import bodies as cassandra
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch_lab.servers.cassandra import Cassandra


@pytest.fixture
async def connect():
    stores = []
    yield lambda config, **changes: stores.append(CassandraBodies(replace(config, **changes))) or stores[-1]
    for store in stores:
        await store.close()


async def test_a_node_that_once_refused_a_login_is_used_again(stores_lab, connect, kind):
    config, ends = stores_lab.config().places["east"].content, []
    admin = connect(config)
    await admin.install()
    await admin._execute(f"CREATE ROLE {kind} WITH LOGIN = true AND PASSWORD = 'right'")

    async def pump(source, sink):
        ends.append(sink)
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                if b"Provided username" in data:
                    refusals.release()
                sink.write(data.replace(b"\0right", b"\0" + password))

    async def relay(reader, writer):
        from_server, to_server = await asyncio.open_connection(*config.hosts[0].split(":"))
        await asyncio.gather(pump(reader, to_server), pump(from_server, writer))

    password, refusals = b"right", asyncio.Semaphore(0)
    link = await asyncio.start_server(relay, "127.0.0.1", 0)
    store = connect(
        config, hosts=[f"127.0.0.1:{link.sockets[0].getsockname()[1]}"], user=kind, password=Secret("right")
    )
    beacon = await persist(store.beacon, 30)
    password = b"wrong"
    for end in ends:
        end.close()
    await asyncio.wait_for(refusals.acquire(), 60)
    password = b"right"
    assert await persist(store.beacon, 30) == beacon
    link.close()


async def test_one_replica_of_three_takes_no_write_and_fails_the_trial(stores_lab, connect, kind):
    store = connect(stores_lab.config().places["east"].content, keyspace=kind)
    await store._execute(
        "CREATE KEYSPACE {keyspace} WITH replication = {{'class': 'NetworkTopologyStrategy', 'east': 3}}"
    )
    await store.install()
    with pytest.raises(StoreError, match="LOCAL_QUORUM"):
        await store.put((("page", "a"), 1), Payload(b"a"))
    with pytest.raises(StoreError, match="LOCAL_QUORUM"):
        await store.try_write("test")


@pytest.mark.long
async def test_a_user_who_cannot_read_the_settings_is_not_told_that_they_are_safe(make_lab, connect, monkeypatch):
    settings, usual = Cassandra._settings, {"authorizer": "CassandraAuthorizer", "commitlog_sync": "periodic"}
    usual |= {"commitlog_sync_period": "10s", "permissions_validity": "0s"}
    monkeypatch.setattr(Cassandra, "_settings", lambda self: settings(self) | usual)
    config = (await asyncio.to_thread(make_lab, stores_only=True)).config().places["east"].content
    admin, store = connect(config), connect(config, user="app", password=Secret("app"))
    await admin.install()
    await admin._execute("CREATE ROLE app WITH LOGIN = true AND PASSWORD = 'app'")
    await admin._execute("GRANT ALL ON KEYSPACE {keyspace} TO app")
    [found] = await store.problems()
    for writer, why in ((store, "GRANT SELECT"), (admin, "commitlog_sync")):
        for write in (writer.put((("page", "a"), 1), Payload(b"a")), writer.try_write("test")):
            with pytest.raises(StoreError, match=why):
                await write
    await admin._execute(found.fix.split("`")[1])
    [found] = await store.problems()
    assert "before they are on disk" in found.problem


async def test_many_callers_that_want_digests_share_one_limit(stores_lab, connect, kind, monkeypatch):
    store = connect(stores_lab.config().places["east"].content)
    await store.install()
    execute, open_queries, most = store._execute, 0, 0

    async def counted(*query, **options):
        nonlocal open_queries, most
        open_queries += 1
        most = max(most, open_queries)
        try:
            return await execute(*query, **options)
        finally:
            open_queries -= 1

    monkeypatch.setattr(store, "_execute", counted)
    objects = [((kind, f"absent-{number}"), 1) for number in range(400)]
    assert await asyncio.gather(*(store.digests(objects) for _ in range(8))) == [[None] * 400] * 8
    assert most == 16


async def test_a_dead_nodes_session_is_dropped_without_crashing_the_driver(stores_lab, connect, monkeypatch):
    monkeypatch.setattr(cassandra, "_REOPEN_AFTER_SECONDS", 0.02)
    config, ends, up = stores_lab.config().places["east"].content, [], True
    await connect(config).install()

    async def pump(source, sink):
        ends.append(sink)
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while up and (data := await source.read(1 << 16)):
                sink.write(data)

    async def relay(reader, writer):
        from_server, to_server = await asyncio.open_connection(*config.hosts[0].split(":"))
        await asyncio.gather(pump(reader, to_server), pump(from_server, writer))

    async def insist():
        until = time.monotonic() + 0.1
        while time.monotonic() < until:
            with contextlib.suppress(StoreError):
                await store.beacon()
            await asyncio.sleep(0)

    link = await asyncio.start_server(relay, "127.0.0.1", 0)
    store = connect(config, hosts=[f"127.0.0.1:{link.sockets[0].getsockname()[1]}"])
    beacon = await persist(store.beacon, 30)
    for _ in range(60):
        up = False
        for end in ends:
            end.close()
        await asyncio.gather(*(insist() for _ in range(30)))
        up = True
        assert await persist(store.beacon, 30) == beacon
    link.close()


async def put_together(store, kind, sizes):
    """Returns how many requests that took."""
    await store.install()
    bodies = {((kind, f"page-{n}"), 1): Payload(os.urandom(size)) for n, size in enumerate(sizes)}
    with mock.patch.object(store, "_execute", wraps=store._execute) as execute:
        await store.put_all(list(bodies.items()))
    assert await store.digests(list(bodies)) == [body.digest for body in bodies.values()]
    return execute.call_count


async def test_small_bodies_share_requests_that_a_node_takes(stores_lab, connect, kind):
    store = connect(stores_lab.config().places["east"].content)
    assert await put_together(store, kind, [0, *[1_000] * 239]) == 10
    assert await put_together(store, f"{kind}-mixed", [10_800, 10_800, 10_800, 12_100, 13_000] * 10) < 30


async def test_the_bodies_of_a_batch_that_is_refused_are_written_singly(stores_lab, connect, kind, monkeypatch):
    monkeypatch.setattr(cassandra, "_FULL_BATCH_BYTES", 1 << 20)
    assert await put_together(connect(stores_lab.config().places["east"].content), kind, [10_000] * 10) == 11


async def test_each_address_of_a_hosts_name_is_tried(stores_lab, connect, monkeypatch):
    config, resolve = stores_lab.config().places["east"].content, socket.getaddrinfo
    host, port = config.hosts[0].split(":")

    def two_addresses(name, *rest):
        return [
            found
            for each in (["127.0.0.1", host] if name == "content.test" else [name])
            for found in resolve(each, *rest)
        ]

    monkeypatch.setattr(socket, "getaddrinfo", two_addresses)
    store = connect(config, hosts=[f"content.test:{port}"])
    await store.install()
    await store.try_write("two addresses")


@pytest.mark.parametrize("store", ["closed", "left open"])
def test_a_process_exits_though_the_driver_is_connecting(stores_lab, store):
    command = [sys.executable, Path(__file__).with_name("ending_early.py"), stores_lab.config_path, store]
    assert subprocess.check_output(command, timeout=300) == b"ended\n"
