"""haproxy-gateway.cfg sends the standby no request, through reloads and moves."""

import asyncio
from contextlib import AsyncExitStack

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

SITES = ("east", "west")


class Website:
    """Each site's application and gateway are one server."""

    def __init__(self):
        self.writers, self.served = {"east"}, []

    def server(self, site):
        async def answer(request):
            if request.path == "/writable":
                return web.Response(status=200 if site in self.writers else 503)
            self.served.append(site)
            return web.Response(text=site)

        return RawTestServer(answer)

    async def ask(self):
        async with aiohttp.request("GET", self.url) as response:
            return await response.text() if response.ok else response.status

    async def until(self, answer):
        while await self.ask() != answer:
            await asyncio.sleep(0.01)


@pytest.fixture
async def website(haproxy):
    def edit(text):
        for site, server in servers.items():
            text = text.replace(f"web-0.{site}.example.org:8000 port 7600", f"127.0.0.1:{server.port}")
        return text

    async with AsyncExitStack() as stack:
        website = Website()
        servers = {site: await stack.enter_async_context(website.server(site)) for site in SITES}
        website.start = lambda: setattr(website, "url", haproxy("haproxy-gateway.cfg", edit))
        yield website


@pytest.mark.parametrize("writer", SITES)
async def test_the_standby_gets_no_request_after_a_start_or_a_reload(haproxy, website, writer):
    website.writers = {writer}
    website.start()
    async with asyncio.timeout(60):
        await asyncio.gather(*(website.until(writer) for _ in range(8)))
        reloading = asyncio.create_task(asyncio.to_thread(haproxy.reload))
        while not reloading.done():
            await asyncio.gather(*(website.ask() for _ in range(4)), return_exceptions=True)
        await asyncio.gather(*(website.until(writer) for _ in range(8)))
    assert set(website.served) == {writer}


async def test_a_kept_connection_follows_a_move(website):
    website.start()
    async with asyncio.timeout(60), aiohttp.ClientSession() as session:
        for writer in (*SITES, *SITES):
            website.writers = {writer}
            while await (await session.get(website.url)).text() != writer:
                await asyncio.sleep(0.01)


async def test_neither_site_gets_a_request_while_both_seem_to_write(website):
    website.start()
    async with asyncio.timeout(60):
        await website.until("east")
        website.writers.add("west")  # As until the old site has failed its checks.
        await website.until(503)
        assert "west" not in website.served
        website.writers.remove("east")
        await website.until("west")
