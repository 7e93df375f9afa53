"""What an outage, a broken link or a heap of large bodies does to the adapters, on real stores."""

import asyncio
import contextlib
import os
from functools import partial

import psutil
import pytest
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each
from siteswitch.stores.base import StoreError
from siteswitch.stores.cassandra.bodies import CassandraBodies
from siteswitch.stores.connect import connect
from siteswitch.stores.s3.bodies import S3Bodies
from siteswitch_lab.lab import Lab


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab.up(tmp_path_factory.mktemp("lab"), stores_only=True) as lab:
        yield lab


def resources():
    return psutil.Process().num_fds() + psutil.Process().num_threads()


def asking(site, role):
    if role == "rows":
        return site.rows[0].marks
    return partial(site.caches[0].get, []) if role == "cache" else partial(site.bodies[role].get, (("page", "a"), 1))


async def hammer(ask, seconds):
    async def keep_asking(_):
        while True:
            with contextlib.suppress(StoreError):
                await ask()
            await asyncio.sleep(0.005)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await each(range(8), keep_asking, 8)


@pytest.mark.parametrize("role", ["rows", "content", "blobs", "cache"])
async def test_an_outage_leaks_nothing(lab, role):
    used, unused = (connect(lab.config().places["east"]) for _ in range(2))
    await persist(partial(used.install, 2), 60)
    asks = [asking(site, role) for site in (used, unused)]
    await hammer(asks[0], 0.5)
    nodes = [node.name for node in lab.nodes("east", role)]
    await asyncio.to_thread(lab.kill, *nodes)
    try:
        await asyncio.gather(*(hammer(ask, 0.5) for ask in asks))
        before = resources()
        await asyncio.gather(*(hammer(ask, 7 if role == "content" else 2) for ask in asks))
        assert resources() < before + 16
    finally:
        await asyncio.to_thread(lab.start, *nodes)
    await asyncio.gather(*(persist(ask, 90) for ask in asks))
    await asyncio.gather(used.close(), unused.close())


@pytest.mark.parametrize("role", ["rows", "content", "blobs", "cache"])
async def test_adapters_that_are_closed_leave_nothing_open(lab, role):
    counts = []
    for _ in range(20):
        site = connect(lab.config().places["east"])
        await persist(asking(site, role), 60)
        await site.close()
        counts.append(resources())
    for _ in range(100):
        if resources() < counts[0] + 16:
            break
        await asyncio.sleep(0.1)
    assert resources() < counts[0] + 16


async def test_a_node_that_hangs_up_is_dialled_ever_more_rarely(lab):
    dialled = []
    node = await asyncio.start_server(lambda _, writer: dialled.append(writer.close()), "127.0.0.1", 0)
    config = lab.config().places["east"].content
    store = CassandraBodies(replace(config, hosts=[f"127.0.0.1:{node.sockets[0].getsockname()[1]}"]))
    await hammer(store.beacon, 3)
    await store.close()
    node.close()
    assert 2 <= len(dialled) <= 10


@pytest.mark.parametrize("size", [16_000, 3 << 20])
async def test_downloads_that_break_off_are_failures_and_say_nothing_of_the_file(lab, kind, size):
    config, object_, payload = lab.config().places["east"].blobs, ((kind, "a"), 1), Payload(os.urandom(size))
    await persist(partial(S3Bodies(config).put, object_, payload), 60)

    async def pump(source, sink, allowed):
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while allowed and (data := await source.read(min(allowed, 1 << 16))):
                sink.write(data)
                allowed -= len(data)

    async def relay(reader, writer):
        from_store, to_store = await asyncio.open_connection(*config.endpoints[0].removeprefix("http://").split(":"))
        await asyncio.gather(pump(reader, to_store, 1 << 30), pump(from_store, writer, allowed))

    allowed, link = 2_000, await asyncio.start_server(relay, "127.0.0.1", 0)
    far = S3Bodies(replace(config, endpoints=[f"http://127.0.0.1:{link.sockets[0].getsockname()[1]}"]))
    for read in (partial(far.get, object_), partial(far.digests, [object_])):
        with pytest.raises(StoreError):
            await read()
    allowed = 1 << 30
    assert await far.digests([object_]) == [payload.digest]
    link.close()


async def test_removing_many_large_bodies_does_not_exhaust_cassandra(lab, kind):
    store, payload = CassandraBodies(lab.config().places["east"].content), Payload(os.urandom(24 << 20))
    objects, pid = [((kind, "a"), n) for n in range(1, 51)], lab.pid("east-content-0")
    lab.stall("content")  # The other site's copy is not what is tested.
    await persist(store.install, 60)
    for object_ in objects:
        await persist(partial(store.put, object_, payload), 60)
    await store.remove(objects)
    assert await store.digests(objects) == [None] * 50
    assert lab.pid("east-content-0") == pid
    await store.close()
