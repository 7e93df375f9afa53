"""One process of the read load. It is open-loop, checks every answer, and keeps counts by the second.

Hundreds of thousands of reads a second cannot all be recorded. So the reader is told of each acknowledged write, and
passes an answer that is the whole of the newest version that it knows. Any other goes to the judge.
"""

import asyncio
import gc
import math
import random
import re
import secrets
import time
import zlib
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from siteswitch_lab import seed
from siteswitch_lab.folder import Folder
from siteswitch_lab.judge import bodies
from siteswitch_lab.judge.record import NO_ANSWER, NO_VERSION, SEED, SHED, UNTRACED, parse_version
from siteswitch_lab.plan import SITES, Node
from siteswitch_lab.scale import sweeps
from siteswitch_lab.scale.balancer import Read, Site
from siteswitch_lab.scale.demand import Demand, Drawn
from siteswitch_lab.scale.service import serve

STEPS_PER_DOUBLING = 8
"""Of the latency histogram, so a percentile is at most 9% too high."""
ABSENT = NO_VERSION, UNTRACED
"""The version and the write of a key that is deleted."""
_TICK_S = 0.005
"""Reads leave in bursts, which a tunnelled network carries far more cheaply. Their wait for that counts as latency."""
_TRACED_KEPT = 500_000
_ETAG = re.compile(rb'\r\nETag: ("[^"]*")', re.IGNORECASE)
_FAILURES = {NO_ANSWER: "unanswered", SHED: "shed", 503: "unavailable"}


@dataclass(slots=True)
class _Stream:
    site: Site
    apart_s: float
    draws: Iterator[Drawn]
    due: float


class Reader:
    def __init__(self, folder: Folder, _: Node) -> None:
        self._plan = plan = folder.plan
        self._life, self._turn, self._duty = secrets.token_hex(8), -1, dict[str, Any]()
        self._handed: dict[str, list[Any]] = {}
        self._sites: dict[str, Site] = {}
        self._shares: list[float] = []
        self._under_way = 0
        self._streams: list[_Stream] = []
        self._newest: dict[int, tuple[int, int]] = {}
        """The version and the write of each key that is not as it was loaded."""
        self._traced: dict[int, tuple[int, str]] = {}
        self._doubtful: dict[tuple[Any, ...], float] = {}
        self._heard: deque[tuple[float, float]] = deque([(0, 0)], maxlen=1000)
        """When each piece of news came, by this machine's clock and by the record's."""
        self._seconds: defaultdict[tuple[int, bool], Counter[str | int]] = defaultdict(Counter)
        self._task = asyncio.create_task(self._run())
        for number in range(min(seed.PROSES, plan.options.pages)):
            seed.page_html(number)
        gc.freeze()
        gc.set_threshold(100_000, 50, 1000)  # Its pauses would be counted against the site.

    def __call__(self, order: dict[str, Any]) -> Any:
        """A caller that does not know this reader's `life` has begun a new run, or has missed its restart."""
        if "sweep" in order:
            return sweeps.obey(order["sweep"])
        if order["life"] != self._life:
            self._life, self._turn, self._duty, self._streams = secrets.token_hex(8), -1, {}, []
            self._newest, self._doubtful, self._heard = {}, {}, deque([(0, 0)], maxlen=self._heard.maxlen)
            self._seconds.clear()
            return {"life": self._life}
        if order["turn"] < self._turn:
            return None  # The caller gave up on this call, and has had an answer to a later one.
        if order["turn"] > self._turn:  # Otherwise the last answer did not arrive.
            self._turn, self._handed = order["turn"], {"doubtful": [], "counts": []}
        self._handed["doubtful"] += self.trade(order["news"], order["now"])
        self._handed["counts"] += [(*at, self._seconds.pop(at)) for at in list(self._seconds)]
        if order["duty"] != self._duty:
            self._take_up(**order["duty"])
            self._duty = order["duty"]
        return {"life": self._life, "shares": self._shares, "under_way": self._under_way, **self._handed}

    def _take_up(self, sites: list[str], parts: list[int], peers: int, rates: dict[str, float], zipf: float) -> None:
        if not self._duty:
            plan = self._plan
            self._demand = Demand(plan.options, parts, len(plan.select(SITES[0], "web")) if plan.options.cells else 1)
            self._sites.update({name: Site(plan, name, parts, self._sites, self._judge) for name in SITES})
        for name, site in self._sites.items():
            site.in_use = name in rates
            if name in sites:
                site.probe()
        self._demand.streams(zipf, 0, peers)  # It works out the weights, before any read is due.
        self._streams = []
        for name in (name for name in sites if rates.get(name)):
            self._shares = [0.0, 0.0]
            for rate, draws in self._demand.streams(zipf, rates[name], peers):
                self._shares[next(draws)[2]] += rate / rates[name]
                self._streams.append(_Stream(self._sites[name], 1 / rate, draws, time.time() + random.random() / rate))

    def trade(self, news: list[list[int]], now: float) -> list[tuple[Any, ...]]:
        """Hear of writes, and hand over the doubtful answers, each with a moment by which it had not been sent."""
        self._newest.update((key, (version, write)) for key, version, write in news)
        doubtful, self._doubtful = self._doubtful, {}
        found = [
            (*answer, next((said for heard, said in reversed(self._heard) if heard <= due), 0))
            for answer, due in doubtful.items()
        ]
        self._heard.append((time.time(), now))
        return found

    async def _run(self) -> None:
        expired_at = 0.0
        while True:
            await asyncio.sleep(_TICK_S)
            now = time.time()
            for stream in self._streams:
                while stream.due <= now:
                    self._under_way += 1
                    stream.site.send(Read(stream.due, *next(stream.draws)))
                    stream.due += stream.apart_s
            if now - expired_at > 0.2:
                expired_at = now
                for site in self._sites.values():
                    site.expire(now)

    def _judge(self, site: str, read: Read, status: int, answer: bytes, start: int) -> None:
        counts = self._seconds[int(read.due), read.is_file]
        counts[math.ceil(STEPS_PER_DOUBLING * math.log2(max(1, (time.time() - read.due) * 1000)))] += 1
        counts[_FAILURES.get(status, "answered")] += 1
        counts["retried"] += read.retried
        self._under_way -= 1
        if status in _FAILURES:
            name = b"%b-%d" % (b"media/File" if read.is_file else b"page/Page", read.number)
            counts[f"cell {zlib.crc32(name) % self._plan.options.shards}"] += 1
            return
        key, number = read.number << 1 | read.is_file, read.number
        newest = self._newest.get(key)
        loaded = status == 200 and (
            answer[start:] == seed.file_bytes(number) if read.is_file else seed.page_html(number) in answer
        )
        if loaded and newest is None:
            return
        (version, write), flaw = ABSENT, ""
        if status == 200:
            version = parse_version(tag[1].decode()) if (tag := _ETAG.search(answer, 0, start)) else NO_VERSION
            write, flaw = (SEED, "") if loaded else self._trace(key, read, answer[start:])
        if flaw or status not in (200, 404) or (version, write) != newest:
            seen = site, key, status, version, write, flaw
            self._doubtful[seen] = max(read.due, self._doubtful.get(seen, 0))

    def _trace(self, key: int, read: Read, body: bytes) -> tuple[int, str]:
        if (mark := key << 32 | zlib.crc32(body)) not in self._traced:
            if len(self._traced) > _TRACED_KEPT:
                self._traced.clear()
            self._traced[mark] = (
                bodies.trace_file(f"File-{read.number}", body)
                if read.is_file
                else bodies.trace_page(f"Page-{read.number}", None, body.decode(errors="replace"))
            )
        return self._traced[mark]


if __name__ == "__main__":
    serve(Reader)
