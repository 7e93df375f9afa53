"""Each of the two HAProxy files, as each site's copy, in front of one lab."""

import asyncio
import re
import socket
import struct
import tomllib
import uuid
from contextlib import closing
from unittest.mock import ANY

import aiohttp
import pytest
import tomli_w
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from siteswitch_lab import configs

SITES = ("east", "west")
pytestmark = [pytest.mark.bare, pytest.mark.parametrize("file", ["haproxy.cfg", "haproxy-cells.cfg"])]


def placed(addresses):
    return lambda text: re.sub(r"web-[\d-]+\.(\w+)\.example\.org:8000", lambda found: addresses[found[1]], text)


@pytest.fixture(scope="module")
def lab_options():
    return {"web": 1}


@pytest.fixture(scope="module")
def published_lab(module_lab):
    """It redirects to `http://SITE.test`, which a `Client` takes for that site's balancer."""
    for site in SITES:
        table = tomllib.loads((path := configs.path_of(module_lab.folder, f"{site}-web-0")).read_text())
        for name in SITES:
            table["places"][name]["url"] = f"http://{name}.test"
        path.write_text(tomli_w.dumps(table))
    module_lab.restart("east-web-0", "west-web-0")
    return module_lab


@pytest.fixture
async def balancers(published_lab, haproxy, file):
    for site, path in (("east", "writable"), ("west", "readable")):
        await Client({site: published_lab.urls(site)[0]}, site).until((200, site), "GET", f"/{path}")
    addresses = {site: published_lab.nodes(site, "web")[0].address for site in SITES}
    return {site: haproxy(file, placed(addresses), site) for site in SITES}


class Client:
    """It follows redirects. A browser keeps its cookies, and a program has none."""

    def __init__(self, balancers, site, *, browser=False):
        self._balancers, self._site = balancers, site
        self._headers = {name: {"Host": f"{name}.test", "Accept": "application/json"} for name in SITES}
        self._browser = {"Sec-Fetch-Site": "same-origin"} if browser else {}

    async def send(self, method, path, **options):
        site = self._site
        for _ in range(5):
            headers = self._headers[site] | self._browser
            url = self._balancers[site] + path
            async with aiohttp.request(method, url, headers=headers, allow_redirects=False, **options) as response:
                if self._browser and "Set-Cookie" in response.headers:
                    self._headers[site]["Cookie"] = response.headers["Set-Cookie"].partition(";")[0]
                if response.status != 307:
                    self.body = await response.read()
                    return response.status, response.headers.get("Lorewiki-Site")
                site = response.headers["Location"].removeprefix("http://").partition(".")[0]
        pytest.fail("It is redirected in a circle.")

    async def until(self, answer, *request, **options):
        async with asyncio.timeout(90):
            while await self.send(*request, **options) != answer:
                await asyncio.sleep(0.1)

    async def expect_own_write(self, writer):
        text = uuid.uuid4().hex
        assert await self.send("PUT", "/pages/Page-1", json={"text": text}) == (200, writer)
        assert await self.send("GET", "/pages/Page-1") == (200, writer)
        assert text.encode() in self.body


async def test_editors_see_their_writes_while_the_standby_trails_and_others_read_nearby(published_lab, balancers):
    for writer, standby in (SITES, SITES[::-1]):
        published_lab.stall("rows")
        try:
            for site in SITES:
                await Client(balancers, site, browser=True).expect_own_write(writer)
                if writer == "east":  # Afterwards a program has written from this address.
                    await Client(balancers, site).until((200, site), "GET", "/pages/Page-2")
                await Client(balancers, site).expect_own_write(writer)
        finally:
            published_lab.unstall("rows")
        assert (await asyncio.to_thread(published_lab.run, "switch", "--to", standby))[0] == 0


async def test_with_the_writers_web_processes_down_editors_are_refused(published_lab, balancers):
    editors = [Client(balancers, site, browser=True) for site in SITES]
    for editor in editors:
        await editor.expect_own_write("east")
    published_lab.kill("east-web-0")
    try:
        for site in SITES:
            await Client(balancers, site).until((200, "west"), "GET", "/pages/Page-2")
        for _ in range(2):  # Both before and after the checks have noticed.
            for editor in editors:
                assert (await editor.send("GET", "/pages/Page-1"))[0] == 503
                assert (await editor.send("PUT", "/pages/Page-1", json={"text": ""}))[0] in (502, 503)
    finally:
        published_lab.start("east-web-0")


async def test_pages_are_served_and_edited_while_both_blob_stores_are_down(published_lab, balancers):
    page = f"/pages/{uuid.uuid4().hex}"
    await Client(balancers, "east", browser=True).send("PUT", page, json={"text": "It lists no file."})
    await Client(balancers, "west").until((200, "west"), "GET", page)
    published_lab.kill("east-blobs-0", "west-blobs-0")
    try:
        for site in SITES:
            await Client({site: published_lab.urls(site)[0]}, site).until((503, site), "OPTIONS", "/readable")
        for _ in range(10):  # Both before and after the checks have noticed.
            for site in SITES:
                assert (await Client(balancers, site).send("GET", page))[0] == 200
                await Client(balancers, site, browser=True).expect_own_write("east")
            await asyncio.sleep(0.2)
    finally:
        published_lab.start("east-blobs-0", "west-blobs-0")


async def test_editors_see_each_of_their_writes_across_switches(published_lab, balancers):
    async def switch():
        for site in ("west", "east"):
            assert (await asyncio.to_thread(published_lab.run, "switch", "--to", site))[0] == 0
            await asyncio.sleep(3)  # Until the checks have noticed.

    async def edit(site):
        editor, page = Client(balancers, site, browser=True), f"/pages/{site}"
        while not switching.done():
            text = uuid.uuid4().hex
            assert (await editor.send("PUT", page, json={"text": text}))[0] in (200, 201)
            await editor.until((200, ANY), "GET", page)
            assert text.encode() in editor.body

    switching = asyncio.create_task(switch())
    try:
        await asyncio.gather(*map(edit, SITES))
    finally:
        await switching


class DualStack(asyncio.DatagramProtocol):
    """A name server that gives every name both loopback addresses."""

    def connection_made(self, transport):
        self.transport, self.answers = transport, asyncio.Semaphore(0)

    def datagram_received(self, query, peer):
        end = query.index(b"\0", 12) + 5
        [kind] = struct.unpack("!H", query[end - 4 : end - 2])
        address = socket.inet_pton(*((socket.AF_INET6, "::1") if kind == 28 else (socket.AF_INET, "127.0.0.1")))
        record = struct.pack("!HHHIH", 0xC00C, kind, 1, 60, len(address)) + address
        self.transport.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, 1, 0, 0) + query[12:end] + record, peer)
        self.answers.release()


async def test_a_name_may_have_an_ipv6_address_too(haproxy, file):
    async def answer(_):
        return web.Response()

    transport, names = await asyncio.get_running_loop().create_datagram_endpoint(DualStack, ("127.0.0.1", 0))
    async with RawTestServer(answer) as server:
        with closing(transport):
            place, at = placed(dict.fromkeys(SITES, f"localhost:{server.port}")), transport.get_extra_info("sockname")
            url = haproxy(file, lambda text: re.sub("nameserver .*", f"nameserver dual {at[0]}:{at[1]}", place(text)))
            for _ in range(3):
                await asyncio.wait_for(names.answers.acquire(), 60)
                assert (await Client({"east": url}, "east").send("GET", "/pages/a"))[0] == 200
