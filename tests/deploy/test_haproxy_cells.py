"""deploy/haproxy-cells.cfg: where it sends each key, and a lab of cells behind it."""

import asyncio
import itertools
from collections import Counter
from contextlib import AsyncExitStack, suppress
from functools import partial
from urllib.parse import quote

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from siteswitch.protocol.shares import homes

CELLS, MEMBERS = 2, 3
SERVERS = list(itertools.product(("east", "west"), range(CELLS), range(MEMBERS)))
NAMES = [*(f"Page-{number}" for number in range(60)), "a b", "a+b", "a%20b", "a/b", "Émile", "日本", "a?b", "x" * 255]


def placed(addresses):
    def edit(text):
        for (site, cell, member), address in addresses.items():
            text = text.replace(f"web-{cell}-{member}.{site}.example.org:8000", address)
        return text

    return edit


def url_of(balancer, kind, name):
    return URL(f"{balancer}/{'pages' if kind == 'page' else kind}/{quote(name, safe='+')}", encoded=True)


@pytest.fixture
def failing():
    """Pairs of a server and a check that it fails."""
    return set()


@pytest.fixture
async def routed(haproxy, request, failing):
    """A way to ask which stand-in server gets a request, and those servers. Only east's are writable."""

    async def answer(server, request):
        fails = (request.path == "/writable" and server[0] == "west") or (server, request.path_qs) in failing
        return web.json_response(server, status=503 if fails else 200)

    async def goes_to(method, kind, name):
        async with session.request(method, url_of(balancer, kind, name)) as response:
            return tuple(await response.json())

    def edit(text):
        for shipped, instead in getattr(request, "param", {}).items():
            assert shipped in text
            text = text.replace(shipped, instead)
        return placed({name: f"127.0.0.1:{server.port}" for name, server in servers.items()})(text)

    async with AsyncExitStack() as stack:
        servers = {name: await stack.enter_async_context(RawTestServer(partial(answer, name))) for name in SERVERS}
        balancer = haproxy("haproxy-cells.cfg", edit)
        session = await stack.enter_async_context(aiohttp.ClientSession())
        yield goes_to, servers


async def test_each_key_goes_to_its_first_home(routed):
    goes_to, _ = routed
    for method, kind, name in itertools.product(("GET", "PUT"), ("page", "media"), NAMES):
        assert await goes_to(method, kind, name) == ("east", *homes((kind, name), CELLS, MEMBERS)[:2]), name


async def test_a_dead_servers_keys_go_to_their_second_home_and_then_to_the_other_site(routed):
    goes_to, servers = routed
    cell, first, second = homes(("page", "a"), CELLS, MEMBERS)
    for dead, heir in ((first, ("east", cell, second)), (second, ("west", cell, first))):
        await servers["east", cell, dead].close()
        async with asyncio.timeout(30):  # Until it notices, each read is answered by any other server.
            while [await goes_to("GET", "page", "a") for _ in range(5)] != [heir] * 5:
                await asyncio.sleep(0.1)


async def test_an_editors_reads_leave_a_slow_server_but_not_a_cell_that_has_lost_a_store(routed, failing):
    goes_to, _ = routed
    cell, first, second = homes(("page", "a"), CELLS, MEMBERS)

    async def until(method, is_right):
        async with asyncio.timeout(30):
            while not all([is_right(await goes_to(method, "page", "a")) for _ in range(10)]):
                await asyncio.sleep(0.1)

    failing.add((("east", cell, first), "/writable?prompt"))
    for method in ("PUT", "GET"):
        await until(method, ("east", cell, second).__eq__)
    failing.update((("east", cell, member), "/writable?prompt") for member in range(MEMBERS))
    await until("PUT", lambda server: server[1] != cell)
    await until("GET", ("east", cell, first).__eq__)


@pytest.mark.parametrize("routed", [{"div(100)": "div(5)"}], indirect=True, ids=["a server for each 50 reads a second"])
async def test_a_hot_key_is_spread_over_ever_more_servers_of_the_site(routed):
    goes_to, _ = routed
    seen = Counter()

    async def read():
        while len(seen) < CELLS * MEMBERS:
            seen[await goes_to("GET", "page", "Main")] += 1

    async with asyncio.timeout(60):
        await asyncio.gather(*(read() for _ in range(32)))
    assert {site for site, _, _ in seen} == {"east"}
    assert await goes_to("GET", "page", "Other") == ("east", *homes(("page", "Other"), CELLS, MEMBERS)[:2])


@pytest.mark.parametrize(
    "routed", [{"4s store http_req_rate(2s)": "4h store http_req_rate(2h)"}], indirect=True, ids=["in slow motion"]
)
async def test_a_hot_key_takes_one_more_server_for_each_2000_reads_in_two_seconds(routed):
    """HAProxy counts a random twentieth of the reads. Each bound is over five standard deviations away."""
    goes_to, _ = routed
    first_read = {}
    for number in range(13_000):
        first_read.setdefault(await goes_to("GET", "page", "Main"), number)
    assert sorted(first_read) == SERVERS[: CELLS * MEMBERS]
    _, second, *_, sixth = first_read.values()
    assert 1000 < second < 3400 and sixth > 7500


async def test_held_pages_outlive_a_web_process_a_switch_and_every_database_and_content_store(haproxy, make_lab, capfd):
    lab = await asyncio.to_thread(make_lab, cells=True, shards=CELLS, web=CELLS * MEMBERS, pages=300, media=10)
    webs = {(site, *divmod(node.index, MEMBERS)): node for site in ("east", "west") for node in lab.nodes(site, "web")}
    balancer = haproxy("haproxy-cells.cfg", placed({name: node.address for name, node in webs.items()}))

    async def read_all(site):
        for number in range(300):
            async with session.get(f"{balancer}/pages/Page-{number}") as response:
                assert (response.status, response.headers["Lorewiki-Site"]) == (200, site)
                assert f"<h1>Page {number}</h1>" in await response.text()

    async def until_down(*names):
        """Reads that come sooner go to any server, which would need the stores."""
        capfd.readouterr()
        lab.kill(*names)
        await asyncio.sleep(2)  # The held pages must outlast the stores by at least this long.
        dead, said = ["-".join(map(str, server)) for server, node in webs.items() if node.name in names], ""
        async with asyncio.timeout(30):
            while not all(f"readers/{server} is DOWN" in said for server in dead):
                await asyncio.sleep(0.1)
                said += capfd.readouterr().err

    async with aiohttp.ClientSession() as session:
        assert (await asyncio.to_thread(lab.run, "switch", "--to", "west"))[0] == 0
        browser = {"Sec-Fetch-Site": "same-origin"}  # Another client than the readers, who have written nothing.
        async with aiohttp.request("PUT", f"{balancer}/pages/New", json={"text": "new"}, headers=browser) as response:
            assert (response.status, response.headers["Lorewiki-Site"]) == (201, "west")
        # Nobody has read any page yet, at either site.
        stores = [node.name for node in lab.nodes() if node.role in ("rows", "content")]
        await until_down(*stores, webs["east", 0, 1].name)
        await read_all("east")
        await until_down(*(node.name for node in lab.nodes("east", "web") if lab.pid(node.name)))
        await read_all("west")


async def test_a_read_that_would_wait_goes_to_the_other_site_while_that_is_up(haproxy):
    async def answer(site, request):
        refuses = request.headers.get("Siteswitch-Impatient") == site and request.path == "/pages/on-its-way"
        return web.Response(text=site, status=503 if refuses else 200)

    async def read(name):
        with suppress(aiohttp.ServerDisconnectedError):  # Until the checks show that the other site has gone.
            async with aiohttp.request("GET", f"{url}/pages/{name}", headers={"Siteswitch-Impatient": "west"}) as got:
                return got.status, await got.text()

    async with RawTestServer(partial(answer, "east")) as east, RawTestServer(partial(answer, "west")) as west:
        ports = {"east": east.port, "west": west.port}
        url = haproxy("haproxy-cells.cfg", placed({server: f"127.0.0.1:{ports[server[0]]}" for server in SERVERS}))
        async with asyncio.timeout(60):
            while [await read(name) for name in ("here", "on-its-way") * 5] != [(200, "east"), (200, "west")] * 5:
                await asyncio.sleep(0.1)
            await west.close()
            while [await read("on-its-way") for _ in range(5)] != [(200, "east")] * 5:
                await asyncio.sleep(0.1)
