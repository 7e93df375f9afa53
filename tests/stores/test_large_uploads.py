"""An upload in parts, to a store that fails some of its requests."""

import asyncio
import contextlib
import gc
import weakref
from urllib.parse import urlsplit

import obstore
import pytest
from msgspec.structs import replace

from siteswitch.payload import Payload
from siteswitch.stores.base import StoreError
from siteswitch.stores.s3.bodies import S3Bodies


@contextlib.asynccontextmanager
async def refusing(config, times):
    """The store's one node, behind a proxy that refuses the first request of its first few connections."""
    node, refusals = urlsplit(config.endpoints[0]), [b"HTTP/1.1 400 No\r\nConnection: close\r\n\r\n"] * times

    async def pipe(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 20):
                writer.write(data)

    async def serve(reader, writer):
        if refusals:
            await reader.readuntil(b"\r\n\r\n")
            writer.write(refusals.pop())
            writer.close()
        else:
            answers, requests = await asyncio.open_connection(node.hostname, node.port)
            await asyncio.gather(pipe(reader, requests), pipe(answers, writer))

    with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1", 0)) as server:
        store = S3Bodies(replace(config, endpoints=[f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"]))
        yield store
        await store.close()


async def test_one_failed_request_does_not_fail_it(stores_lab, kind):
    payload, object_ = Payload.collect([bytes(9 << 20)]), ((kind, "a"), 7)
    async with refusing(stores_lab.config().places["east"].blobs, 1) as store:
        await store.put(object_, payload)
        assert await store.digests([object_]) == [payload.digest]


async def test_one_that_fails_lets_go_of_its_body_without_the_collector(stores_lab, kind, monkeypatch):
    def put_async(*arguments, real=obstore.put_async, **options):
        """By itself the library keeps about one future in a hundred."""
        futures.append(real(*arguments, **options))
        return futures[-1]

    futures = []
    monkeypatch.setattr(obstore, "put_async", put_async)
    payload = type("Watched", (Payload,), {})(bytes(9 << 20))
    kept = weakref.ref(payload)
    gc.disable()
    try:
        async with refusing(stores_lab.config().places["east"].blobs, 100) as store:
            with pytest.raises(StoreError):
                await store.put(((kind, "a"), 7), payload)
            del payload
            async with asyncio.timeout(10):
                while kept():
                    await asyncio.sleep(0.05)
    finally:
        gc.enable()
