"""deploy/haproxy.cfg in front of an application that fails, and without its other site."""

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
