"""A name whose server is silent holds up nobody who asks for another. No name server is asked here."""

import asyncio
import socket
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import trustme
from test_network import Recorder, config_for, free_node, issue, text_call

from siteswitch.config import BlobsConfig, CacheConfig, ContentConfig, Node, Secret
from siteswitch.network.answerer import serve
from siteswitch.network.caller import TlsNetwork
from siteswitch.runtime import names
from siteswitch.stores.adopted_bucket import ExactBucket
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.postgres.database import Database
from siteswitch.stores.s3 import resolver
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch.stores.valkey.cache import ValkeyCache

LOST, PATIENCE_S = "lost.test", 30


class NameServers:
    def __init__(self):
        self.records, self.asked = {"here.test": "127.0.0.1"}, Counter()
        self.silent, self.ended, self._resolve = {LOST}, threading.Event(), socket.getaddrinfo

    def getaddrinfo(self, host, *arguments, **options):
        self.asked[host] += 1
        if host in self.silent:
            self.ended.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        if host.endswith(".test") and host not in self.records:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return self._resolve(self.records.get(host, host), *arguments, **options)


@pytest.fixture
async def servers(monkeypatch):
    """The loop has one thread for look-ups, where it would have a few."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    monkeypatch.setattr(socket, "getaddrinfo", (servers := NameServers()).getaddrinfo)
    monkeypatch.setattr(names, "_names", {})
    yield servers
    servers.ended.set()


async def use(client, call):
    try:
        await call(client)
    finally:
        await client.close()


SECRET, ADDRESS = Secret("secret"), f"{LOST}:1"
CONTENT = ContentConfig(hosts=[ADDRESS], datacenter="d", keyspace="k", user="u", password=SECRET)
BLOBS = BlobsConfig(endpoints=[f"http://{ADDRESS}"], bucket="b", region="r", access_key=SECRET, secret_key=SECRET)
CLIENTS = {
    "a node": lambda tls: use(
        TlsNetwork(config_for(Node(address=ADDRESS), tls)), lambda net: net.call("peer", text_call(""), 60)
    ),
    "PostgreSQL": lambda _: use(Database(f"postgresql://u@{ADDRESS}/d", SECRET, "public"), Database.owner),
    "Valkey": lambda _: use(ValkeyCache(CacheConfig(nodes=[ADDRESS], password=SECRET), ADDRESS), ValkeyCache.owner),
    "Cassandra": lambda _: use(CassandraBodies(CONTENT), CassandraBodies.owner),
    "S3": lambda _: use(ExactBucket(BLOBS, "b"), lambda bucket: bucket.describe("name")),
}


@pytest.mark.parametrize("client", CLIENTS)
async def test_a_node_is_reached_by_name_while_a_lost_sites_name_hangs(servers, tmp_path, client):
    authority = trustme.CA()
    tls, node = issue(tmp_path, "member", authority, authority), free_node()
    hanging = [asyncio.create_task(CLIENTS[client](tls)) for _ in range(5)]
    network = TlsNetwork(config_for(Node(address=node.address.replace("127.0.0.1", "here.test")), tls))
    try:
        async with serve(config_for(node, tls), node, Recorder()), asyncio.timeout(PATIENCE_S):
            while not servers.asked[LOST]:
                await asyncio.sleep(0.01)
            await network.call("peer", text_call("here"), PATIENCE_S)
        assert servers.asked[LOST] == 1
    finally:
        servers.ended.set()
        await network.close()
        await asyncio.gather(*hanging, return_exceptions=True)


async def test_only_a_few_requests_go_to_a_bucket_whose_name_hangs(servers):
    """Its library would take a thread for each, and leave none for the other site's bucket."""
    sent, bucket, answering = [], S3Bodies(BLOBS), asyncio.Event()

    async def send(store):
        sent.append(store)
        await answering.wait()

    async with asyncio.timeout(PATIENCE_S):
        while not names.is_silent(LOST):
            await asyncio.sleep(0.05)
    ends = asyncio.gather(*(bucket._nodes.call(send) for _ in range(300)))
    await asyncio.sleep(0.1)
    assert len(sent) == 16
    answering.set()
    assert await ends == [None] * 300
    servers.silent, servers.records[LOST] = set(), "127.0.0.1"
    servers.ended.set()
    async with asyncio.timeout(PATIENCE_S):
        while names.is_silent(LOST):
            await asyncio.sleep(0.05)


async def test_a_bucket_that_answers_is_not_rationed_though_its_name_hangs(servers, monkeypatch):
    """Its requests find open connections, and need no look-up."""
    assert resolver._QUIET_S >= 1
    monkeypatch.setattr(resolver, "_QUIET_S", 3600)  # The test must not time the machine.
    bucket = S3Bodies(BLOBS)
    async with asyncio.timeout(PATIENCE_S):
        while not names.is_silent(LOST):
            await asyncio.sleep(0.05)
    await bucket._nodes.call(lambda _: asyncio.sleep(0))
    all_sent = asyncio.Barrier(300)
    assert len(await asyncio.gather(*(bucket._nodes.call(lambda _: all_sent.wait()) for _ in range(300)))) == 300


async def test_a_name_keeps_its_address_while_its_server_is_silent(servers):
    assert await names.addresses_of("here.test") == ["127.0.0.1"]
    servers.silent.add("here.test")
    assert await names.addresses_of("here.test") == ["127.0.0.1"]


async def test_a_name_follows_its_record_when_that_moves_or_goes(servers, monkeypatch):
    monkeypatch.setattr(names, "_PATIENCE_S", PATIENCE_S)
    assert await names.addresses_of("here.test") == ["127.0.0.1"]
    servers.records["here.test"] = "127.0.0.2"
    assert await names.addresses_of("here.test") == ["127.0.0.2"]
    del servers.records["here.test"]
    with pytest.raises(OSError, match="not known"):
        await names.addresses_of("here.test")


async def test_a_caller_that_gives_up_ends_the_look_up_for_no_other(servers):
    patient = asyncio.create_task(names.addresses_of(LOST))
    with suppress(TimeoutError):
        await asyncio.wait_for(names.addresses_of(LOST), 0.2)
    servers.ended.set()
    with pytest.raises(OSError, match="Temporary failure"):
        await patient
