"""deploy/haproxy.cfg in front of an application that fails, and without its other site."""

import asyncio
import ctypes
import re
import socket
import struct
from collections import Counter

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer


@pytest.fixture
async def shop():
    """It counts each request, and then fails as the path says."""
    seen = Counter()

    async def answer(request):
        seen[request.method, request.path] += 1
        if request.path == "/crash":
            request.transport.abort()
        return web.Response(status=503 if request.path == "/busy" else 200)

    async with RawTestServer(answer) as server:
        yield f"127.0.0.1:{server.port}", seen


def placed(east, west):
    return lambda text: text.replace("web-0.east.example.org:8000", east).replace("web-0.west.example.org:8000", west)


async def status(method, url):
    async with aiohttp.request(method, url) as response:
        return response.status


@pytest.mark.parametrize("path", ["/busy", "/crash"])
async def test_only_a_read_is_sent_again(haproxy, shop, path):
    address, seen = shop
    url = haproxy("haproxy.cfg", placed(address, address))
    for method in ("POST", "PUT", "PATCH", "DELETE", "PURGE", "GET"):
        assert await status(method, url + path) in (502, 503)
        assert seen[method, path] == (4 if method == "GET" else 1)


async def test_it_starts_and_serves_though_the_other_sites_name_does_not_resolve(haproxy, shop):
    # The C library refuses a name that begins with a dash without asking any name server.
    url = haproxy("haproxy.cfg", placed(shop[0], "-lost.invalid:8000"))
    assert [await status(method, url) for method in ("GET", "POST")] == [200, 200]


def go_deaf(request):
    """The kernel drops whatever arrives on its connection, as for a machine that has died."""
    attach_filter, drop_all = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_all))
    request.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, attach_filter, program)


@pytest.mark.parametrize(
    ("file", "dies"), [("haproxy.cfg", "during"), ("haproxy-cells.cfg", "during"), ("haproxy-cells.cfg", "before")]
)
async def test_a_read_does_not_wait_for_a_machine_that_has_died(haproxy, file, dies):
    seen = []

    async def answer(request):
        if request.path == "/pages/a":
            seen.append(request)
            if dies == "during" and len(seen) == 1:
                request.transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
                go_deaf(request)
                await over.wait()
        return web.Response()

    over = asyncio.Event()
    async with RawTestServer(answer) as server, aiohttp.ClientSession() as session, asyncio.timeout(60):
        url = haproxy(file, lambda text: re.sub(r"web-\S+:8000", f"127.0.0.1:{server.port}", text))
        try:
            if dies == "before":
                await (await session.get(f"{url}/pages/a")).read()
                go_deaf(seen[0])
            assert (await session.get(f"{url}/pages/a")).status == 200
        finally:
            over.set()
    assert len(seen) == 2
