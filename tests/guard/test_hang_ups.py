"""What a write's terms say of its client, on a real connection."""

import asyncio
import select
import socket
import time

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from siteswitch.guard.http import write_terms
from siteswitch.runtime import clock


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


async def test_a_hang_up_is_seen_before_the_server_has_read_it():
    seen = asyncio.Queue()

    async def handle(request):
        client.close()
        select.select([request.transport.get_extra_info("socket")], [], [])
        seen.put_nowait(write_terms(request)["has_hung_up"]())
        return web.Response()

    async with RawTestServer(handle) as server:
        client = socket.create_connection((server.host, server.port))
        client.sendall(b"DELETE /pages/a HTTP/1.1\r\nHost: a\r\n\r\n")
        assert await seen.get()


async def test_a_request_that_has_lain_unread_says_when_it_came():
    seen = asyncio.Queue()

    async def handle(request):
        seen.put_nowait(write_terms(request)["unread_since"])
        return web.Response()

    async with RawTestServer(handle) as server:
        with socket.create_connection((server.host, server.port)) as client:
            before = clock.now()
            client.sendall(b"DELETE /pages/a HTTP/1.1\r\nHost: a\r\n\r\n")
            time.sleep(1)
            assert before - 0.05 < await seen.get() < clock.now() - 0.8
