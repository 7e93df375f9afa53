"""What each shipped balancer does for a client that hangs up, that has written, or that asks for the metrics."""

import asyncio
import re

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from siteswitch.guard import marks

pytestmark = pytest.mark.parametrize("file", ["haproxy.cfg", "haproxy-cells.cfg"])


def before(server):
    return lambda text: re.sub(r"web-\S+:8000", f"127.0.0.1:{server.port}", text)


async def test_a_hang_up_reaches_the_server_that_has_yet_to_begin_the_request(haproxy, file):
    queued = asyncio.Queue()

    async def answer(request):
        if request.method == "DELETE":
            queued.put_nowait(asyncio.current_task())
            await asyncio.Event().wait()  # A test server cancels the handler of a connection that is closed.
        return web.Response()

    async with RawTestServer(answer) as server, asyncio.timeout(30):
        url = URL(haproxy(file, before(server)))
        _, client = await asyncio.open_connection(url.host, url.port)
        client.write(b"DELETE /pages/a HTTP/1.1\r\nHost: example.org\r\n\r\n")
        waiting = await queued.get()
        client.close()
        await asyncio.wait([waiting])


async def test_no_spelling_of_metrics_is_passed_on(haproxy, file):
    async def answer(request):
        return web.Response(text=request.headers.get("SCRIPT_NAME", ""))

    async with RawTestServer(answer) as server, aiohttp.ClientSession() as session:
        url = haproxy(file, before(server))
        for path in ("/metrics", "/%6detrics", "/metric%73?a", "//metrics", "/%2Fmetrics", "/metrics/"):
            assert (await session.get(URL(url + path, encoded=True))).status == 404, path
        # Gunicorn would take this prefix off the path, on the word of a proxy that it trusts.
        passed = await session.get(f"{url}/pages/metrics", headers={"SCRIPT_NAME": "/pages"})
        assert (passed.status, await passed.text()) == (200, "")


async def test_a_read_names_an_epoch_only_while_all_of_its_client_s_writes_were_answered_in_it(haproxy, file):
    async def answer(request):
        if request.query:
            return web.Response(headers={marks.EPOCH: request.query["commits-in"]})
        if request.method == "GET":
            return web.Response(text=" ".join(request.headers.get(name, "-") for name in (marks.SITE, marks.EPOCH)))
        epoch = await request.text()
        return web.Response(headers={marks.EPOCH: epoch}) if epoch else web.Response(status=307)

    async def write(epoch):
        assert (await browser.put(url, data=epoch, allow_redirects=False)).status == (200 if epoch else 307)

    async def read(session, **headers):
        return await (await session.get(url, headers=headers)).text()

    def a_minute_passes():
        browser.cookie_jar.clear(lambda cookie: cookie["max-age"] == "60")

    async with (
        RawTestServer(answer) as server,
        aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser,
        aiohttp.ClientSession(cookie_jar=aiohttp.DummyCookieJar()) as program,
    ):
        url = haproxy(file, before(server)) + "/pages/a"
        assert await read(program, Cookie="siteswitch_wrote=1") == "writer -"  # As an earlier release set it.
        await write("3")
        assert await read(browser) == "writer -"
        a_minute_passes()
        await write("3")
        assert await read(browser) == "writer 3"
        assert await read(program, **{marks.EPOCH: "3"}) == "writer -"

        await write("")
        assert await read(browser) == "writer -"
        a_minute_passes()
        assert await read(browser) == "writer -"

        await write("4")
        a_minute_passes()
        assert await read(browser) == "writer 4"
        await write("5")
        await write("4")  # The old writer's answer has been overtaken.
        assert await read(browser) == "writer -"

        a_minute_passes()
        await browser.get(url, params={"commits-in": "6"})
        a_minute_passes()
        assert await read(browser) == "writer 6"


async def test_a_client_with_no_cookies_still_reads_from_the_writer_after_a_reload(haproxy, file):
    async def answer(request):
        return web.Response(text=request.headers.get("Siteswitch-Site", "any"))

    async def ask(method):
        async with aiohttp.request(method, f"{url}/pages/a") as response:
            return await response.text()

    async def has_given_up_on_a_predecessor():
        """A first process hands nothing on while it still waits to be taught itself."""
        reader, writer = await asyncio.open_connection("127.0.0.3", server.port)
        writer.write(b"show peers\n")
        flags = re.search(rb"id=balancers .*?flags=(\w+)", await reader.read())
        writer.close()
        return not flags or int(flags[1], 16) & 3 == 3

    async with RawTestServer(answer) as server:
        socket = f"\nglobal\n    stats socket 127.0.0.3:{server.port}\n"
        url = haproxy(file, lambda text: before(server)(text).replace("\nglobal\n", socket))
        assert await ask("GET") == "any"
        await ask("PUT")
        async with asyncio.timeout(60):
            while not await has_given_up_on_a_predecessor():
                await asyncio.sleep(0.1)
        await asyncio.to_thread(haproxy.reload)
        assert await ask("GET") == "writer"
