"""What a write's terms say of its client, on a real connection."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from siteswitch.guard.http import write_terms


async def test_a_client_has_hung_up_once_its_connection_is_closed():
    requests, freed = asyncio.Queue(), asyncio.Event()

    async def handle(request):
        requests.put_nowait((request, write_terms(request)["has_hung_up"]))
        await freed.wait()
        return web.Response()

    async with RawTestServer(handle) as server:
        _, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(b"DELETE /pages/a HTTP/1.1\r\nHost: a\r\n\r\n")
        request, has_hung_up = await requests.get()
        assert not has_hung_up()
        writer.close()
        while request.transport:
            await asyncio.sleep(0.01)
        assert has_hung_up()
        freed.set()
