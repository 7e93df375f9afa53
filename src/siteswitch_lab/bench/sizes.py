"""Large writes: the peak rate of 30 KB pages, and the time of the largest page and the largest file."""

import asyncio
import functools
import hashlib
import itertools
import random
import secrets
import time
from collections.abc import AsyncIterator

import aiohttp
import click
import uvloop

from siteswitch.runtime.tasks import each
from siteswitch_lab import seed
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, percentiles_ms, spread
from siteswitch_lab.bench.usage import MIB
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import RECOVERY_SECONDS, Trial
from siteswitch_lab.judge.workload import Workload

WRITERS = 256
READERS = 32
LARGE_PAGES = 5


@functools.cache
def _prose() -> str:
    return "\n".join(map(seed.page_text, range(1500)))


def _text(number: int, size: int) -> str:
    start = number * 7919 % (len(_prose()) - size)
    return _prose()[start : start + size]


class _Requests:
    def __init__(self, trial: Trial, session: aiohttp.ClientSession) -> None:
        self._trial, self._session = trial, session
        self._urls = itertools.cycle(trial.target.urls[trial.writer])

    async def _put_page(self, number: int, size: int) -> float | None:
        """How long it took, or None if it was not acknowledged."""
        page, start = {"text": _text(number, size)}, time.monotonic()
        async with self._session.put(f"{next(self._urls)}/pages/Size-{size}-{number}", json=page) as answer:
            return time.monotonic() - start if answer.ok else None

    async def _page_is_right(self, number: int, size: int) -> bool:
        url = f"{next(self._urls)}/pages/Size-{size}-{number}"
        async with self._session.get(url, headers={"Accept": "application/json"}) as answer:
            return answer.ok and (await answer.json())["text"] == _text(number, size)

    async def peak(self, size: int, seconds: float) -> Figures:
        numbers, start = itertools.count(), time.monotonic()
        waits: dict[int, float] = {}

        async def keep_writing() -> None:
            while time.monotonic() < start + seconds:
                number = next(numbers)
                if wait := await self._put_page(number, size):
                    waits[number] = wait

        await asyncio.gather(*(keep_writing() for _ in range(WRITERS)))
        rate = round(len(waits) / (time.monotonic() - start))
        right = await each(list(waits), lambda number: self._page_is_right(number, size), READERS)
        self._trial.expect(any(right) and all(right), f"each page of {size} bytes reads back", right.count(False))
        return {"per_second": rate, "refused": next(numbers) - len(waits), "latency_ms": percentiles_ms(waits.values())}

    async def large_pages(self, size: int) -> Figures:
        puts, gets = [], []
        for number in range(LARGE_PAGES):
            wait, start = await self._put_page(number, size), time.monotonic()
            self._trial.expect(await self._page_is_right(number, size), f"a page of {size} bytes reads back")
            gets.append(round(time.monotonic() - start, 3))
            puts += [round(wait, 3)] if wait else []
        return {"put_seconds": spread(puts), "get_seconds": spread(gets)}

    async def _until_served(self, url: str) -> None:
        async with asyncio.timeout(RECOVERY_SECONDS):
            while True:
                async with self._session.head(url) as answer:
                    if answer.ok:
                        return
                await asyncio.sleep(0.1)

    async def file(self, mib: int) -> Figures:
        path, noise = f"/media/Size-{secrets.token_hex(8)}", random.randbytes(MIB)
        url = next(self._urls) + path
        sent, received = hashlib.sha256(), hashlib.sha256()

        async def chunks() -> AsyncIterator[bytes]:
            for number in range(mib):
                chunk = noise[number:] + noise[:number]  # Garage stores equal blocks once.
                sent.update(chunk)
                yield chunk

        start = time.monotonic()
        async with self._session.put(url, data=chunks()) as answer:
            self._trial.expect(answer.ok, f"a file of {mib} MiB is acknowledged", answer.status)
        stored = time.monotonic()
        await self._until_served(self._trial.target.urls[self._trial.standby][0] + path)
        copied = time.monotonic()
        async with self._session.get(url) as answer:
            async for chunk in answer.content.iter_any():
                received.update(chunk)
        self._trial.expect(sent.digest() == received.digest(), "the file reads back")
        times = {"put": stored - start, "reach_standby": copied - stored, "get": time.monotonic() - copied}
        return {f"{name}_seconds": round(seconds, 2) for name, seconds in times.items()}


@benchmark
@click.option("--seconds", type=Finite(1, 120), default=10.0, show_default=True, help="Of writing 30 KB pages.")
@click.option("--file-mib", type=click.IntRange(1, 1024), default=1024, show_default=True)
def sizes(seconds: float, file_mib: int) -> Benchmark:
    """Write and read back 2 MiB pages, a 1 GiB file, and as many 30 KB pages as 256 clients can."""

    async def measure(trial: Trial) -> Figures:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            requests = _Requests(trial, session)
            return {
                "page_2_mib": await requests.large_pages(2 * MIB),
                "file": await requests.file(file_mib),
                "pages_30_kb": await requests.peak(30_000, seconds),
            }

    return Benchmark(Workload(range(0), range(0)), lambda trial: uvloop.run(measure(trial)), checks_itself=True)
