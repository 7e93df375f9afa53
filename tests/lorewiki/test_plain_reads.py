"""The quick way to answer plain reads gives the answers that aiohttp gives, whatever a client sends."""

import asyncio
import re
import socket
from collections import Counter
from contextlib import AsyncExitStack
from urllib.parse import quote

import pytest
import uvloop
from aiohttp import web
from hypothesis import given, settings
from hypothesis import strategies as st

from lorewiki.app import Lorewiki
from siteswitch.frontends import http
from siteswitch.frontends.http import room
from siteswitch.frontends.http.connection import TICK_S, Connection, Connections
from siteswitch.guard import NotFound, Payload, Unavailable, connect

ODD_TITLES = ["a b", "a+b", "a%20b", "a/b", "/a", "..", "é", "a?b", "a#b", "a;b=c", "\0", "x" * 255]
BROWSER = [
    "Host: lorewiki",
    "Connection: keep-alive",
    'sec-ch-ua: "Chromium";v="140", "Not=A?Brand";v="24"',
    "Upgrade-Insecure-Requests: 1",
    "User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36",
    "Accept-Encoding: gzip, deflate, br, zstd",
    "Accept-Language: en-GB,en;q=0.9",
]
PATHS = [
    *("/pages/Page-0", "/pages/Page-1", "/media/File-0", "/pages/Page%2D0", "/pages/Page%2d0", "/pages/Absent"),
    *(f"/pages/{spelling}" for title in ODD_TITLES for spelling in (title, quote(title), quote(title, safe=""))),
    *("/pages/", "/pages", "//pages/Page-0", "/pages/%FF", "/pages/%", "/pages/Page-0?x=1", "/pages/Page-0#x"),
    *("http://lorewiki/pages/Page-0", "/Pages/Page-0", "/pages/Page-0/", "/pages/" + "x" * 256, "*"),
]
HEADERS = [
    *(f"{name}: {value}" for name in ("Accept", "accept") for value in ("application/json", "text/html", "*/*", "")),
    *("Accept: text/html;q=0.5, application/json;q=0.9", "Accept:application/json  ", "Accept: \xff\xfe"),
    *(f"If-None-Match: {tag}" for tag in ('"0-1"', 'W/"0-1"', '"0-3", "0-2"', '"0-11"', "*", "0-1")),
    *('if-none-match: "0-1"', 'If-Match: "9-9"', "Range: bytes=0-9", "Host: another", "host: another", "Cookie: a=b"),
    *(f"Connection: {value}" for value in ("close", "Keep-Alive", "keep-alive, close", "upgrade", "")),
    *("Proxy-Connection: close", "Upgrade: h2c", "Expect: 100-continue", "Sec-WebSocket-Key1: x", "User-Agent: b"),
    *("Content-Length: 0", "Content-Length: 5", "Transfer-Encoding: chunked", "Content-Encoding: gzip"),
    *("No colon", " folded", "Name : value", "X: a\0b", "X: a\nY: b", "X: a\rb", ": nameless", "X: " + "x" * 8200),
    "\r\n".join(f"X-{number}: y" for number in range(130)),
]


def mostly(usual, *unusual):
    return st.sampled_from([usual] * 6 * len(unusual) + list(unusual))


@st.composite
def requests(draw):
    path = draw(st.sampled_from(PATHS[:3]) | st.sampled_from(PATHS))
    method, version = draw(mostly("GET", "HEAD", "get", "POST")), draw(mostly("HTTP/1.1", "HTTP/1.0", "HTTP/2.0"))
    usual = draw(st.sampled_from([BROWSER, BROWSER, BROWSER[:1], BROWSER[:1], []]))
    lines = [f"{method} {path} {version}", *usual, *draw(st.lists(st.sampled_from(HEADERS), max_size=2))]
    request = draw(mostly("", "\r\n")) + "\r\n".join(lines) + "\r\n\r\n" + draw(mostly("", "hello", "0\r\n\r\n"))
    return request.encode().replace("\xff\xfe".encode(), b"\xff\xfe")


@st.composite
def conversations(draw):
    """Pieces of bytes, each with whether the client then waits for its answers."""
    pieces = []
    for request in draw(st.lists(requests(), min_size=1, max_size=4)):
        manner = draw(mostly("waits", "hurries", "splits", "joins"))
        if manner == "splits":
            cut = draw(st.integers(1, len(request) - 1))
            pieces += [(request[:cut], True), (request[cut:], True)]
        elif manner == "joins" and pieces:
            pieces[-1] = pieces[-1][0] + request, True
        else:
            pieces.append((request, manner != "hurries"))
    return pieces


@pytest.fixture(scope="module")
def site(module_lab):
    """A Lorewiki in this process, which holds every key of the test, and a way to run on its loop."""

    async def start():
        guard = await stack.enter_async_context(connect(module_lab.config("east"), "east"))
        assert await guard.wait_readable(30)
        for title in ODD_TITLES:
            await guard.put("page", title, data=b"text", body=Payload(b"<p>text</p>"), links=[("media", "File-1")])
        return Lorewiki(guard, "east")

    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        stack = AsyncExitStack()
        yield runner.run(start()), runner.run
        runner.run(stack.aclose())


async def converse(front, pieces, *, quick):
    """All that the server sends: for each response its status line, its headers in any order, and its body."""
    assert await front.guard.wait_readable(30)  # Its loop stands still between the examples.
    shared, loop = Connections(front), asyncio.get_running_loop()
    shared.quick = quick
    client, accepted = socket.socketpair()
    with client:
        client.setblocking(False)
        transport, connection = await loop.connect_accepted_socket(shared, accepted)
        for piece, waits in [*pieces, (b"", True)]:
            if piece and not transport.is_closing():
                connection.data_received(piece)
            while waits and not await is_quiet(front, connection):
                pass
        transport.close()
        said = b""
        while more := await loop.sock_recv(client, 1 << 20):
            said += more
    parts = [response.partition(b"\r\n\r\n") for response in re.split(rb"(?=HTTP/\d\.\d \d{3} )", said)[1:]]
    return [(sorted(re.sub(rb"Date: [^\r]*", b"Date", head).split(b"\r\n")), body) for head, _, body in parts]


async def is_quiet(front, connection):
    for _ in range(20):
        await asyncio.sleep(0)
        if connection._checking or front._reads.in_hand:
            return False
    return True


def test_both_ways_give_the_same_answers(site, monkeypatch):
    front, run = site
    quick, send = Counter(), Connection._send

    def counted(connection, status, rest):
        quick[status] += bool(connection._checking)
        send(connection, status, rest)

    @settings(max_examples=2500, derandomize=True, deadline=None)
    @given(conversations())
    def check(pieces):
        ordinary = run(converse(front, pieces, quick=False))
        assert run(converse(front, pieces, quick=True)) == ordinary

    monkeypatch.setattr(Connection, "_send", counted)
    check()
    assert quick[200] > 500
    assert quick[304] > 5
    assert quick[404] > 5


def test_a_connection_is_quick_again_after_an_ordinary_request(site, monkeypatch):
    front, run = site
    read = "\r\n".join(["GET /pages/Page-2 HTTP/1.1", *BROWSER, "", ""]).encode()
    while run(front.guard.get_as(*front.wanted("/pages/Page-2", ""))) and not run(is_vouched_for(front)):
        pass
    ordinary = []
    monkeypatch.setattr(http.server, "respond", lambda *args: ordinary.append(1) or http.finished.respond(*args))
    pieces = [(read, True), (read.replace(b"GET", b"HEAD"), True), (read, True), (read, True)]
    assert len(run(converse(front, pieces, quick=True))) == 4
    assert len(ordinary) == 1


async def is_vouched_for(front):
    answer = asyncio.get_running_loop().create_future()
    (*key, form), reader = front.wanted("/pages/Page-2", ""), front.guard.reader
    reader.freshness.confirm(reader.held.peek(tuple(key), form), lambda _, yes: answer.set_result(yes))
    return await answer


READ = b"GET /pages/Page-2 HTTP/1.1\r\nHost: x\r\n"


async def accept(stack, front, shared):
    """A client with a small window, the server's transport and its connection."""
    assert await front.guard.wait_readable(30)
    listener, client = stack.enter_context(socket.create_server(("127.0.0.1", 0))), stack.enter_context(socket.socket())
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.connect(listener.getsockname())
    client.setblocking(False)
    transport, connection = await asyncio.get_running_loop().connect_accepted_socket(shared, listener.accept()[0])
    stack.callback(transport.abort)
    return client, transport, connection


@pytest.mark.parametrize(
    "before", [[], [READ + b"\r\n"] * 2, [READ + b"Connection: Upgrade\r\nUpgrade: h2c\r\n\r\n"]], ids=len
)
def test_half_a_head_is_dropped_after_a_minute_whatever_came_before(site, before):
    front, run = site

    async def stall():
        async with AsyncExitStack() as stack:
            _, transport, connection = await accept(stack, front, Connections(front))
            for piece in [*before, READ]:
                connection.data_received(piece)
            while not await is_quiet(front, connection):
                pass
            for _ in range(60 // TICK_S + 2):
                connection.tick()
            return transport.is_closing()

    assert run(stall())


def test_a_slow_reader_is_dropped_only_once_it_stops_and_others_are_refused_for_want_of_room(site, monkeypatch):
    front, run = site
    monkeypatch.setattr(room, "ROOM_BYTES", 1000)
    request = b"GET /media/Film HTTP/1.1\r\nHost: x\r\n\r\n"

    async def download():
        receive, shared = asyncio.get_running_loop().sock_recv, Connections(front)
        async with AsyncExitStack() as stack:
            client, transport, connection = await accept(stack, front, shared)
            await front.guard.put("media", "Film", body=Payload.collect([bytes(16 << 20)]))
            connection.data_received(request)
            while not connection._unsent:
                await asyncio.sleep(0.01)
            other, _, theirs = await accept(stack, front, shared)
            theirs.data_received(request)
            assert await receive(other, 12) == b"HTTP/1.1 503"
            for _ in range(2 * 60 // TICK_S):
                taken = 0
                while taken < 20_000 and not transport.is_closing():
                    taken += len(await receive(client, 4096))
                connection.tick()
            assert not transport.is_closing()
            for _ in range(60 // TICK_S + 2):
                connection.tick()
            assert transport.is_closing()

    run(download())


def test_an_impatient_read_is_refused_at_once_and_its_late_answer_goes_to_no_other_request(site, monkeypatch):
    front, run = site
    reads = []

    def refresh(key, form, on_wait):
        reads.append((asyncio.get_running_loop().create_future(), on_wait))
        return reads[-1][0]

    async def ask(connection, name, site):
        before = len(reads)
        connection.data_received(READ.replace(b"Page-2", name) + b"siteswitch-impatient: %b\r\n\r\n" % site)
        while len(reads) == before:
            await asyncio.sleep(0)
        return reads[-1]

    async def talk():
        async with AsyncExitStack() as stack:
            client, _, connection = await accept(stack, front, Connections(front))
            first, on_wait = await ask(connection, b"On-its-way", b"east")
            on_wait()
            assert (await asyncio.get_running_loop().sock_recv(client, 4096)).startswith(b"HTTP/1.1 503")
            second, on_wait = await ask(connection, b"Another", b"west")
            assert not on_wait
            first.set_exception(NotFound("There is no such key."))
            second.set_exception(Unavailable("The second."))
            assert b"The second." in await asyncio.get_running_loop().sock_recv(client, 4096)

    monkeypatch.setattr(front.guard.reader, "refresh", refresh)
    run(talk())


def test_a_front_that_asks_for_a_login_serves_no_held_page_without_it(site):
    class Private(Lorewiki):
        async def answer(self, request):
            return await super().answer(request) if "Cookie" in request.headers else web.Response(status=401)

    async def status(login):
        async with AsyncExitStack() as stack:
            client, _, connection = await accept(stack, front, Connections(front))
            connection.data_received(READ + login + b"\r\n")
            return await asyncio.get_running_loop().sock_recv(client, 12)

    front, run = Private(site[0].guard, "east"), site[1]
    assert run(status(b"Cookie: session=1\r\n")) == b"HTTP/1.1 200"
    assert run(status(b"")) == b"HTTP/1.1 401"


def test_a_download_that_ends_its_connection_says_so(site):
    front, run = site

    async def head():
        async with AsyncExitStack() as stack:
            client, _, connection = await accept(stack, front, Connections(front))
            await front.guard.put("media", "Clip", body=Payload.collect([bytes(2 << 20)]))
            connection.data_received(b"GET /media/Clip HTTP/1.1\r\nHost: x\r\nUpgrade: h2c\r\n\r\n")
            return (await asyncio.get_running_loop().sock_recv(client, 4096)).partition(b"\r\n\r\n")[0].split(b"\r\n")

    assert {b"HTTP/1.1 200 OK", b"Connection: close"} <= set(run(head()))
