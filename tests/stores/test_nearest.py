"""The cheap ways to fetch small bodies: one request of our own to S3, and Cassandra's reads by replica."""

import asyncio
import contextlib
import random
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.stores.base import NEAREST_BYTES
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.cassandra.ring import Ring, token_of
from siteswitch.stores.object_names import name_of
from siteswitch.stores.s3 import small as s3_small
from siteswitch.stores.s3.bodies import S3Bodies

NAMES = ["plain", "a b+c.png", "é/../%41?#", "\0", "ü" * 127, *("x" * length for length in range(1, 40))]


@pytest.mark.parametrize("unopened_bodies", ["s3", "seaweedfs", "cassandra"], indirect=True)
async def test_they_give_what_was_put(bodies, kind, monkeypatch):
    """A node that is silent for 0.2 s rightly gives nothing, as the next test shows. Here only the bytes count."""
    for limit in ("SILENCE_SECONDS", "PATIENCE_SECONDS"):
        monkeypatch.setattr(s3_small, limit, 60)
    sizes = [0, 1, NEAREST_BYTES, *[2000] * len(NAMES)]
    stored = {((kind, name), 7): random.randbytes(size) for name, size in zip(NAMES, sizes, strict=False)}
    for object_, data in stored.items():
        await bodies.put(object_, Payload(data))
    for wanted in ([((kind, "absent"), 7), *stored], *([object_] for object_ in stored)):
        found = await bodies.get_nearest(wanted)
        assert [payload and payload.read() for payload in found] == [stored.get(object_) for object_ in wanted]


@pytest.mark.parametrize("answer", [b"", b"nonsense\r\n\r\n", b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nshort"])
async def test_an_s3_node_that_stalls_or_answers_badly_gives_nothing(stores_lab, answer):
    async def serve(reader, writer):
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(answer)
            await reader.read()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        endpoint = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        store = S3Bodies(replace(stores_lab.config().places["east"].blobs, endpoints=[endpoint]))
        assert await store.get_nearest([(("media", "a"), 1)]) == [None]
        await store.close()


async def test_the_tokens_are_cassandras(stores_lab, kind):
    config = stores_lab.config().places["east"].content
    store = CassandraBodies(replace(config, hosts=config.hosts[:1] * 4))
    try:
        await store.install()
        objects = [((kind, name), 7) for name in NAMES]
        for object_ in objects:
            await store.put(object_, Payload(b"body"))
        names = [name_of(object_) for object_ in objects]
        theirs = await store._execute("SELECT name, token(name) FROM {keyspace}.bodies_v1 WHERE name IN ?", names)
        assert dict(theirs) == {name: token_of(name) for name in names}
        assert all(await store.get_nearest(objects))
        assert not store._ring.host_of(names[0])
        assert all(await store.get_nearest(objects * 250))
        assert store._ring.host_of(names[0])
    finally:
        await store.close()


async def test_each_name_goes_to_the_next_host_that_has_answered():
    tokens = {"a": [-(1 << 62)], "b": [0], "c": [1 << 62], "down": []}
    names = [f"name-{number}" for number in range(10_000)]
    parts = await Ring(list(tokens), lambda host: asyncio.sleep(0, tokens[host])).split(names, 50)
    assert sorted(name for _, part in parts for name in part) == sorted(names)
    for host, part in parts:
        assert 40 <= len(part) <= 50
        assert {next((h for h in "abc" if token_of(name) <= tokens[h][0]), "a") for name in part} == {host}


async def test_a_long_listing_goes_to_the_host_that_holds_its_next_names():
    tokens = {"a": [-100], "b": [0], "c": [100], "d": [200]}
    ring = Ring(list(tokens), lambda host: asyncio.sleep(0, tokens[host]))
    assert ring.hosts_after(0, 1_000) == []
    for _ in range(100):
        ring.hosts_after(0, 1_000)
        await asyncio.sleep(0)
    replicas = ["".join(ring.hosts_after(token, 1_000)) for token in (-101, -100, 0, 199, 200)]
    assert replicas == ["abc", "bcd", "cda", "dab", "abc"]


async def test_most_small_objects_come_from_the_quickest_node():
    asked = []

    async def serve(delay_s, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, OSError):
            while await reader.readuntil(b"\r\n\r\n"):
                asked.append(delay_s)
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx")

    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(mock.patch.object(s3_small, "clock", SimpleNamespace(now=lambda: sum(asked))))
        stack.enter_context(mock.patch.object(s3_small, "SILENCE_SECONDS", 60))
        servers = [await asyncio.start_server(partial(serve, s), "127.0.0.1", 0) for s in (0.001, 0.003, 0.005)]
        ports = [(await stack.enter_async_context(server)).sockets[0].getsockname()[1] for server in servers]
        key = SimpleNamespace(reveal=lambda: "key")
        terms = {"bucket": "b", "region": "r", "ca_file": None, "access_key": key, "secret_key": key}
        small = s3_small.SmallObjects(SimpleNamespace(endpoints=[f"http://127.0.0.1:{p}" for p in ports], **terms))
        stack.callback(small.close)
        for _ in range(4000):
            assert await small.get("a") == b"x"
    assert asked[-1000:].count(0.001) > 950
