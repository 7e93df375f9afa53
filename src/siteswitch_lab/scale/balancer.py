"""A reader's connections to the web processes. It speaks HTTP itself: a library would cost several times the rest.

Like deploy/haproxy-cells.cfg, it routes by key in a lab with cells, spreads the hottest keys, passes over a process
that fails a check, and asks a second when the first gives no answer. After a 503 it asks the other site, and while that
is in use it tells its own to wait for no body.
"""

import asyncio
import random
import re
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, cast

from siteswitch.guard import marks
from siteswitch.protocol.shares import homes
from siteswitch_lab.judge.record import NO_ANSWER, SHED
from siteswitch_lab.plan import Node, Plan

BROWSER = (
    b"Host: lorewiki\r\nConnection: keep-alive\r\n"
    b'sec-ch-ua: "Chromium";v="140", "Not=A?Brand";v="24"\r\nsec-ch-ua-mobile: ?0\r\nsec-ch-ua-platform: "Linux"\r\n'
    b"Upgrade-Insecure-Requests: 1\r\n"
    b"User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0\r\n"
    b"Accept: text/html,application/xhtml+xml,application/xml;q=0.9,image/avif,image/webp,image/apng,*/*;q=0.8\r\n"
    b"Sec-Fetch-Site: none\r\nSec-Fetch-Mode: navigate\r\nSec-Fetch-User: ?1\r\nSec-Fetch-Dest: document\r\n"
    b"Accept-Encoding: gzip, deflate, br, zstd\r\nAccept-Language: en-GB,en;q=0.9\r\n\r\n"
)
"""All of a request but its first line."""
TIMEOUT_S = 3.0
_ABANDONED_S = 30.0
"""A read that has timed out keeps its connection so long. Closing it at once would meet a stall with new ones."""
_CHECK_S, _CHECK_TIMEOUT_S = 0.25, 1.0
_UNUSED_S = 2.0
"""It checks only the processes that it has lately had a use for."""
_CONNECTIONS = 600
"""To each web process. With few, slow reads of cold files would hold them all, and the rest would queue here."""
_OPENING = 24
"""Enough for a process at the other site to take over the reads of one here in half a second."""
_MAX_WAITING = 1_000
_LENGTH = re.compile(rb"\r\nContent-Length: (\d+)", re.IGNORECASE)


class Read(NamedTuple):
    due: float
    is_file: bool
    number: int
    hot: bool
    retried: bool = False
    at_home: bool = True
    """It went to one of its own processes at the reader's own site."""


Answered = Callable[[str, Read, int, bytes, int], None]
"""It is given the site, the read, its status, the whole answer, and where the body starts in that."""


class _Connection(asyncio.Protocol):
    def __init__(self, web: "_Web") -> None:
        self._web, self._held = web, b""
        self.read: Read | None = None
        self.timed_out = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def send(self, read: Read) -> None:
        self.read, self.timed_out = read, False
        header = self._web.site.header if read.at_home and not read.retried else b""
        path = b"media/File" if read.is_file else b"pages/Page"
        self.transport.write(b"GET /%b-%d HTTP/1.1\r\n%b%b" % (path, read.number, header, BROWSER))

    def data_received(self, data: bytes) -> None:
        self._held = data = self._held + data
        start = data.find(b"\r\n\r\n") + 4
        length = _LENGTH.search(data, 0, start)
        if self.read and length and len(data) - start >= int(length[1]):
            read, self.read, self._held = self.read, None, b""
            counted = self.timed_out
            self._web.release(self)
            if not counted:
                self._web.site.ended(self._web, read, int(data[9:12]), data, start)

    def connection_lost(self, exc: Exception | None) -> None:
        self._web.forget(self)


class _Web:
    def __init__(self, site: "Site", node: Node) -> None:
        self.site, self._node = site, node
        self._probing: asyncio.Task[None] | None = None
        self._idle: deque[_Connection] = deque()
        self._all: set[_Connection] = set()
        self._opening: set[asyncio.Task[None]] = set()
        self._waiting: deque[Read] = deque()
        self.up = self.prompt = True
        self._used_at = 0.0

    def send(self, read: Read) -> None:
        self._used_at = read.due
        if self._probing is None:
            self.doubt()
        if self._idle:
            self._idle.pop().send(read)
        elif len(self._waiting) >= _MAX_WAITING:
            self.site.ended(self, read, SHED)
        else:
            self._waiting.append(read)
            if len(self._all) + len(self._opening) < _CONNECTIONS and len(self._opening) < _OPENING:
                self._opening.add(task := asyncio.create_task(self._open()))
                task.add_done_callback(self._opening.discard)

    def release(self, connection: _Connection) -> None:
        if self._waiting:
            connection.send(self._waiting.popleft())
        else:
            self._idle.append(connection)

    def forget(self, connection: _Connection) -> None:
        self._all.discard(connection)
        if connection in self._idle:
            self._idle.remove(connection)
        if connection.read and not connection.timed_out:
            self._waiting.append(connection.read)
            self._give_up()

    def expire(self, due_before: float) -> None:
        for connection in list(self._all) if len(self._all) > len(self._idle) else ():
            if not (read := connection.read) or read.due >= due_before:
                continue
            if not connection.timed_out:
                connection.timed_out = True
                self.doubt()
                self.site.ended(self, read, NO_ANSWER)
            elif read.due < due_before - _ABANDONED_S:
                connection.transport.abort()
        while self._waiting and self._waiting[0].due < due_before:
            self.site.ended(self, self._waiting.popleft(), NO_ANSWER)

    def doubt(self) -> None:
        """Ask whether it is serving promptly, until it is and has no reads."""
        if self._probing is None:
            self._probing = asyncio.create_task(self._probe())

    async def _probe(self) -> None:
        while self._probing:
            self.prompt = await self._says(b"/serving?prompt", _CHECK_TIMEOUT_S)
            self.up = self.prompt or await self._says(b"/serving", TIMEOUT_S)
            await asyncio.sleep(_CHECK_S)
            if self.prompt and time.time() - self._used_at > _UNUSED_S:
                self._probing = None

    async def _says(self, path: bytes, timeout_s: float) -> bool:
        with suppress(OSError):
            async with asyncio.timeout(timeout_s):
                reader, writer = await asyncio.open_connection(self._node.host, self._node.port())
                try:
                    writer.write(b"GET %b HTTP/1.1\r\n%b" % (path, BROWSER))
                    return (await reader.readline())[9:12] == b"200"
                finally:
                    writer.close()
        return False

    async def _open(self) -> None:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: _Connection(self), self._node.host, self._node.port()
                )
        except OSError:
            self._give_up()
        else:
            self._all.add(connection)
            self.release(connection)

    def _give_up(self) -> None:
        waiting, self._waiting = self._waiting, deque()
        self.doubt()
        for read in waiting:
            self.site.ended(self, read, NO_ANSWER)


class Site:
    """One site's web processes. A read that none of its own can take goes to another of `sites` that is in use."""

    def __init__(self, plan: Plan, name: str, parts: list[int], sites: dict[str, "Site"], answered: Answered) -> None:
        self._name, self._sites, self._answered = name, sites, answered
        self.in_use = False
        self.header = b""
        """For a first try, while the other site is in use."""
        self._webs = [_Web(self, node) for node in plan.select(name, "web")]
        self._cells = plan.options.shards if plan.options.cells else 0
        self._ours = self._webs
        if cells := self._cells:
            self._ours = [self._webs[part % cells * len(self._webs) // cells + part // cells] for part in parts]

    def probe(self) -> None:
        """After a power cut, a reader is back before the web processes beside it."""
        for web in self._ours:
            web.doubt()

    def send(self, read: Read, but: _Web | None = None, *, abroad: bool = False) -> None:
        """With `abroad`, the other site is asked first."""
        for web in () if abroad else self._homes(read):
            if web.prompt and web is not but:
                return web.send(read)
        others = [web for site in self._sites.values() if site.in_use and site is not self for web in site._homes(read)]
        own = self._homes(read)
        quick = [web for web in (*others, *own) if web.prompt and web is not but]
        spares = quick or [web for web in (*own, *others, *self._ours) if web.up and web is not but]
        return (spares[0] if spares else random.choice(self._ours)).send(read._replace(at_home=False))

    def _homes(self, read: Read) -> list[_Web]:
        webs = self._webs
        if not self._cells or (read.hot and not read.retried):
            return random.choices(self._ours, k=2)
        key = ("media", f"File-{read.number}") if read.is_file else ("page", f"Page-{read.number}")
        cell, first, second = homes(key, self._cells, members := len(webs) // self._cells)
        return [webs[cell * members + first], webs[cell * members + second]]

    def ended(self, web: _Web, read: Read, status: int, answer: bytes = b"", start: int = 0) -> None:
        if status == 503:
            web.doubt()
        if status in (NO_ANSWER, 503) and not read.retried and time.time() - read.due < TIMEOUT_S:
            self.send(read._replace(retried=True), web, abroad=status == 503)
        else:
            self._answered(self._name, read, status, answer, start)

    def expire(self, now: float) -> None:
        has_other = any(site.in_use for site in self._sites.values() if site is not self)
        self.header = f"{marks.IMPATIENT}: {self._name}\r\n".encode() if has_other else b""
        for web in self._webs:
            web.expire(now - TIMEOUT_S)
