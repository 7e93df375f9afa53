"""One process of the read load. It is open-loop, checks every body, and keeps counts by the second.

It speaks HTTP itself, since a client library would cost several times what the rest does. Like a load balancer, it
takes the less busy of two web processes, passes over one that does not answer, and then asks another once. In a lab
with cells it routes by key, as deploy/haproxy-cells.cfg does.
"""

import asyncio
import gc
import math
import random
import re
import time
import zlib
from collections import Counter, defaultdict, deque
from typing import Any, NamedTuple, cast

from siteswitch.protocol.shares import homes
from siteswitch_lab import seed
from siteswitch_lab.folder import Folder
from siteswitch_lab.judge import bodies
from siteswitch_lab.plan import SITES, Node
from siteswitch_lab.scale.service import serve

STEPS_PER_DOUBLING = 8
"""Of the latency histogram, so a percentile is at most 9% too high."""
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
_HOT_PER_S = 500
"""A key that is read more often is spread over all the web processes."""
_TICK_S = 0.002
_TIMEOUT_S = 2.0
_SHUN_S = 3.0
_CONNECTIONS = 100
_MAX_WAITING = 3_000
_FILE_SHARE = 0.05
_SCATTER = 2_147_483_647
"""A prime. Rank times this is a key's number, so the edited keys are a fair sample of the popular and the obscure."""
_CHECKED_KEPT = 2_000_000
_LENGTH = re.compile(rb"\r\nContent-Length: (\d+)", re.IGNORECASE)


class _Read(NamedTuple):
    due: float
    is_file: bool
    number: int
    hot: bool
    retried: bool = False


class _Connection(asyncio.Protocol):
    def __init__(self, web: "_Web") -> None:
        self._web, self._held = web, b""
        self.read: _Read | None = None
        self.sent_at = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def send(self, read: _Read) -> None:
        self.read, self.sent_at = read, time.time()
        path = b"media/File" if read.is_file else b"pages/Page"
        self.transport.write(b"GET /%b-%d HTTP/1.1\r\n%b" % (path, read.number, BROWSER))

    def data_received(self, data: bytes) -> None:
        self._held = data = self._held + data
        start = data.find(b"\r\n\r\n") + 4
        length = _LENGTH.search(data, 0, start)
        if self.read and length and len(data) - start >= int(length[1]):
            read, self.read, self._held = self.read, None, b""
            self._web.reader.judge(self._web.site, read, int(data[9:12]), data[start:])
            self._web.release(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._web.forget(self)


class _Web:
    def __init__(self, reader: "Reader", node: Node) -> None:
        self.reader, self.site, self._node = reader, node.place, node
        self.shunned_until = 0.0
        self._idle: deque[_Connection] = deque()
        self._all: set[_Connection] = set()
        self._opening: set[asyncio.Task[None]] = set()
        self._waiting: deque[_Read] = deque()

    def send(self, read: _Read) -> None:
        if self._idle:
            self._idle.pop().send(read)
        elif len(self._waiting) >= _MAX_WAITING:
            self.reader.count(self.site, read, "shed")
        else:
            self._waiting.append(read)
            if len(self._all) + len(self._opening) < _CONNECTIONS and len(self._opening) < 8:
                self._opening.add(task := asyncio.create_task(self._open()))
                task.add_done_callback(self._opening.discard)

    def backlog(self) -> int:
        return len(self._all) - len(self._idle) + len(self._waiting)

    def release(self, connection: _Connection) -> None:
        if self._waiting:
            connection.send(self._waiting.popleft())
        else:
            self._idle.append(connection)

    def forget(self, connection: _Connection) -> None:
        self._all.discard(connection)
        if connection in self._idle:
            self._idle.remove(connection)
        if connection.read:
            self._waiting.append(connection.read)
            self._give_up()

    def expire(self, now: float) -> None:
        for connection in list(self._all):
            if connection.read and now - connection.sent_at > _TIMEOUT_S:
                connection.transport.abort()

    async def _open(self) -> None:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: _Connection(self), self._node.host, self._node.port()
                )
        except OSError:
            self._give_up()
        else:
            self._all.add(connection)
            self.release(connection)

    def _give_up(self) -> None:
        self.shunned_until = time.time() + _SHUN_S
        waiting, self._waiting = self._waiting, deque()
        for read in waiting:
            self.reader.retry(self.site, read)


class Reader:
    def __init__(self, folder: Folder, node: Node) -> None:
        plan, readers = folder.plan, folder.plan.select(role="reader")
        self._counts = plan.options.pages, plan.options.media
        self._cells = plan.options.shards if plan.options.cells else 0
        self._webs: dict[str, list[_Web]] = {}
        self._shares: dict[str, float] = {}
        for site in SITES:
            # Each web process has three readers, so that a reader has somewhere else to turn.
            webs, turn = plan.select(site, "web"), readers.index(node)
            stride = 1 if self._cells else max(1, len(readers) // 3)
            self._webs[site] = [_Web(self, web) for web in webs[turn % stride :: stride]]
            self._shares[site] = len(self._webs[site]) / len(webs) / len(readers[turn % stride :: stride])
        self._rates: dict[str, float] = {}
        self._zipf, self._edited = 1.0, (0, 0)
        self._site_rate = 0.0
        self._checked: set[int] = set()
        self._seconds: defaultdict[tuple[int, str], Counter[int | str]] = defaultdict(Counter)
        self._task = asyncio.create_task(self._run())
        gc.freeze()

    def __call__(self, order: dict[str, Any]) -> Any:
        """Set the whole load's `rates` by site, or tell the counts of the seconds from `since` up to `until`."""
        if "rates" in order:
            self._rates = {site: rate * self._shares[site] for site, rate in order["rates"].items()}
            self._zipf, self._edited = order["zipf"], order["edited"]
            self._site_rate = max(order["rates"].values(), default=0)
            return None
        return [(*at, counts) for at, counts in self._seconds.items() if order["since"] <= at[0] < order["until"]]

    async def _run(self) -> None:
        dues, expired_at = dict.fromkeys(SITES, 0.0), 0.0
        while True:
            await asyncio.sleep(_TICK_S)
            now = time.time()
            for site, due in dues.items():
                if rate := self._rates.get(site):
                    webs = self._answering(site, now)
                    while due <= now:
                        self._route(site, read := self._draw(due), webs, now).send(read)
                        due += 1 / rate
                dues[site] = max(due, now)
            if now - expired_at > 0.2:
                expired_at = now
                for web in (web for webs in self._webs.values() for web in webs):
                    web.expire(now)

    def _answering(self, site: str, now: float) -> list[_Web]:
        return [web for web in self._webs[site] if web.shunned_until < now] or self._webs[site]

    def _route(self, site: str, read: _Read, answering: list[_Web], now: float) -> _Web:
        if self._cells and not read.hot:
            webs, key = self._webs[site], (seed.file_name if read.is_file else seed.page_name)(read.number)[0]
            cell, *members = homes(key, self._cells, count := len(webs) // self._cells)
            for member in members:
                if (web := webs[cell * count + member]).shunned_until < now:
                    return web
        return min(random.choices(answering, k=2), key=_Web.backlog)

    def _draw(self, due: float) -> _Read:
        is_file = random.random() < _FILE_SHARE
        count, power, luck = self._counts[is_file], 1 - self._zipf, random.random()
        rank = (1 + luck * ((count + 1) ** power - 1)) ** (1 / power) if power else (count + 1) ** luck
        whole = ((count + 1) ** power - 1) / power if power else math.log(count + 1)
        per_s = self._site_rate * (_FILE_SHARE if is_file else 1 - _FILE_SHARE) * int(rank) ** -self._zipf / whole
        return _Read(due, is_file, int(rank) * _SCATTER % count, per_s > _HOT_PER_S)

    def retry(self, site: str, read: _Read) -> None:
        if read.retried:
            self.count(site, read, "unanswered")
        else:
            self._seconds[int(read.due), site]["retried"] += 1
            now = time.time()
            self._route(site, read, self._answering(site, now), now).send(read._replace(retried=True))

    def judge(self, site: str, read: _Read, status: int, body: bytes) -> None:
        if status == 200:
            outcome = "found" if self._is_right(read, body) else "wrong"
        elif status == 404:
            outcome = "deleted" if read.number < self._edited[read.is_file] else "wrong"
        else:
            outcome = "unavailable"
        self.count(site, read, outcome)

    def _is_right(self, read: _Read, body: bytes) -> bool:
        if (mark := (read.number << 1 | read.is_file) << 32 | zlib.crc32(body)) in self._checked:
            return True
        if read.is_file:
            _, flaw = bodies.trace_file(f"File-{read.number}", body)
        else:
            _, flaw = bodies.trace_page(f"Page-{read.number}", None, body.decode(errors="replace"))
        if not flaw and len(self._checked) < _CHECKED_KEPT:
            self._checked.add(mark)
        return not flaw

    def count(self, site: str, read: _Read, outcome: str) -> None:
        counts = self._seconds[int(read.due), site]
        counts[outcome] += 1
        counts[math.ceil(STEPS_PER_DOUBLING * math.log2(max(1, (time.time() - read.due) * 1000)))] += 1


if __name__ == "__main__":
    serve(Reader)
