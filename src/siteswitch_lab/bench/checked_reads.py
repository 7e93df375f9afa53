"""Reads from one web process, sent as a browser sends them, with every answer checked.

Each answer must be whole, from a write to its own key, and at least as new as any edit that had been acknowledged when
it was asked for. The readers speak HTTP themselves, since a client library would cost more than the server does.
"""

import asyncio
import gc
import json
import multiprocessing
import random
import re
import time
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, cast

import aiohttp
import uvloop

from siteswitch.protocol.versions import parse as parse_version
from siteswitch_lab.judge import bodies
from siteswitch_lab.scale.balancer import BROWSER

_FILE_SHARE = 0.05
LISTING = 5
"""One page in so many lists no file."""
_HEAD = re.compile(rb"(?is)HTTP/1\.1 (\d+)(?=.*?\ncontent-length: (\d+))(?:(?=.*?\netag: \"(\d+-\d+)\"))?")
_FORK = multiprocessing.get_context("fork")


class Keys:
    """So many pages and files. A key is a page's number, or the complement of a file's."""

    def __init__(self, pages: int, files: int) -> None:
        self.pages, self.files = pages, files
        self.acknowledged: Any = _FORK.RawArray("q", pages)
        """Each page's newest version, shared by all the processes."""

    def draw(self, count: int, zipf: float, *, files: bool = True) -> list[int]:
        def ranks(among: int) -> list[int]:
            return random.choices(range(among), [rank**-zipf for rank in range(1, among + 1)], k=count)

        pairs = zip(ranks(self.pages), ranks(self.files), strict=True)
        return [~file if files and random.random() < _FILE_SHARE else page for page, file in pairs]

    async def edit(self, session: aiohttp.ClientSession, page: int) -> bool:
        text = bodies.page_text(f"Page-{page}", bodies.fresh_write())
        media = [f"File-{page % self.files}"] if page % LISTING else []
        async with session.put(f"/pages/Page-{page}", data=json.dumps({"text": text, "media": media})) as response:
            if response.ok:
                version = parse_version(response.headers["ETag"].strip('"'))
                self.acknowledged[page] = max(self.acknowledged[page], version)
            return response.ok


@dataclass
class Tally:
    answers: Counter[str] = field(default_factory=Counter)
    seconds: list[float] = field(default_factory=list)


class _Connection(asyncio.Protocol):
    def __init__(self, keys: Keys, tally: Tally, known: set[int], free: asyncio.Queue["_Connection"]) -> None:
        self._keys, self._tally, self._known, self._free = keys, tally, known, free
        self.backlog: Iterator[int] = iter(())
        self._held = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._tally.answers["unanswered"] += 1
        self.backlog = iter(())
        self._free.put_nowait(self)

    def send(self, key: int, due: float) -> None:
        self._key, self._due, self._floor = key, due, self._keys.acknowledged[key] if key >= 0 else 0
        path = b"pages/Page-%d" % key if key >= 0 else b"media/File-%d" % ~key
        self._transport.write(b"GET /%b HTTP/1.1\r\n%b" % (path, BROWSER))

    def data_received(self, data: bytes) -> None:
        self._held = data = self._held + data
        start = data.find(b"\r\n\r\n") + 4
        if (head := _HEAD.match(data, 0, start)) and len(data) - start >= int(head[2]):
            self._held, now = b"", time.perf_counter()
            self._tally.seconds.append(now - self._due)
            self._tally.answers[self._judge(head[1], head[3], data[start:])] += 1
            if (key := next(self.backlog, None)) is None:
                self._free.put_nowait(self)
            else:
                self.send(key, now)

    def _judge(self, status: bytes, etag: bytes | None, body: bytes) -> str:
        if status != b"200":
            return status.decode()
        if self._floor and (not etag or parse_version(etag.decode()) < self._floor):
            return "stale"
        if (mark := (key := self._key) << 32 | zlib.crc32(body)) not in self._known:
            if key < 0:
                _, flaw = bodies.trace_file(f"File-{~key}", body)
            else:
                _, flaw = bodies.trace_page(f"Page-{key}", None, body.decode(errors="replace"))
            if flaw:
                return "wrong"
            self._known.add(mark)
        return "right"


async def _read(address: str, keys: Keys, wanted: Sequence[int], connections: int, rate: float | None) -> Tally:
    tally, known, free = Tally(), set[int](), asyncio.Queue[_Connection]()
    host, _, port = address.rpartition(":")
    for _ in range(connections):
        opening = asyncio.get_running_loop().create_connection(
            lambda: _Connection(keys, tally, known, free), host, int(port)
        )
        free.put_nowait((await opening)[1])
    backlog, due = iter(wanted), time.perf_counter()
    for key in backlog:
        if rate:
            due += random.expovariate(rate)
            await asyncio.sleep(due - time.perf_counter())
        connection = await free.get()
        connection.backlog = iter(()) if rate else backlog
        connection.send(key, min(due, time.perf_counter()) if rate else time.perf_counter())
    for _ in range(connections):
        await free.get()
    return Tally(tally.answers.copy(), tally.seconds)


def read(
    address: str, keys: Keys, wanted: Sequence[int], *, processes: int, connections: int, rate: float | None = None
) -> Tally:
    """At `rate` in all, with each read timed from when it was due, or else as fast as the connections allow."""
    results: Any = _FORK.SimpleQueue()

    def work(part: Sequence[int]) -> None:
        gc.disable()
        tally = Tally(Counter(unanswered=len(part)))
        try:
            tally = uvloop.run(_read(address, keys, part, connections // processes, rate and rate / processes))
        finally:
            results.put(tally)

    workers = [_FORK.Process(target=work, args=(wanted[number::processes],)) for number in range(processes)]
    total = Tally()
    for worker in workers:
        worker.start()
    for tally in [results.get() for _ in workers]:
        total.answers += tally.answers
        total.seconds += tally.seconds
    for worker in workers:
        worker.join()
    return total


def edit_all(url: str, keys: Keys, pages: Iterable[int]) -> None:
    async def work(session: aiohttp.ClientSession, backlog: Iterator[int]) -> None:
        for page in backlog:
            while not await keys.edit(session, page):
                await asyncio.sleep(0.2)

    async def main() -> None:
        async with aiohttp.ClientSession(url, connector=aiohttp.TCPConnector(limit=0)) as session:
            backlog = iter(pages)
            await asyncio.gather(*(work(session, backlog) for _ in range(200)))

    uvloop.run(main())


def start_editing(url: str, keys: Keys, rate: float, zipf: float) -> multiprocessing.process.BaseProcess:
    """Until the process is terminated."""

    async def main() -> None:
        async with aiohttp.ClientSession(url) as session, asyncio.TaskGroup() as edits:
            for page in keys.draw(100_000, zipf, files=False):
                await asyncio.sleep(random.expovariate(rate))
                edits.create_task(keys.edit(session, page))

    editor = _FORK.Process(target=lambda: uvloop.run(main()), daemon=True)
    editor.start()
    return editor
