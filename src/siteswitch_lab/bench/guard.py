"""Each form of the guard, from the application's side: a small page and a large file, written and read back."""

import asyncio
import io
import os
import statistics
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, AsyncExitStack, contextmanager
from typing import TypeVar

import click
import uvloop
from aiohttp import ClientSession

from siteswitch.guard import Payload, connect, connect_sync
from siteswitch.runtime.tasks import each
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.guards import TOKEN, http_guard
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

T = TypeVar("T")

_CALLERS = 16
_CHUNK = 1 << 20


def _chunks(body: bytes) -> Iterator[bytes]:
    return (body[start : start + _CHUNK] for start in range(0, len(body), _CHUNK))


class _Check:
    """Compares what is read with what was written, piece by piece."""

    def __init__(self, body: bytes) -> None:
        self._body, self._offset, self._same = body, 0, True

    def add(self, chunks: Iterable[bytes]) -> bool:
        """Whether all has come, and is right."""
        for chunk in chunks:
            self._same &= self._body.startswith(chunk, self._offset)
            self._offset += len(chunk)
        return self._same and self._offset == len(self._body)


_Timing = tuple[float, bool]
_Form = Callable[[bool, str, bytes, int, int], list[_Timing]]
"""Takes whether to write, the kind, the body, the calls and the callers. Gives each call's seconds, and its success."""


def _on_a_loop(runner: asyncio.Runner, call: Callable[[bool, str, bytes], Awaitable[bool]]) -> _Form:
    async def everyone(write: bool, kind: str, body: bytes, calls: int, callers: int) -> list[_Timing]:
        async def timed(_: int) -> _Timing:
            start, right = time.perf_counter(), await call(write, kind, body)
            return time.perf_counter() - start, right

        return await each(range(calls), timed, callers)

    return lambda *arguments: runner.run(everyone(*arguments))


@contextmanager
def _entered(opener: Callable[[], AbstractAsyncContextManager[T]]) -> Iterator[tuple[asyncio.Runner, T]]:
    stack = AsyncExitStack()

    async def enter() -> T:
        return await stack.enter_async_context(opener())

    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        try:
            yield runner, runner.run(enter())
        finally:
            runner.run(stack.aclose())


@contextmanager
def _async(lab: Lab, site: str) -> Iterator[tuple[_Form, int]]:
    async def call(write: bool, kind: str, body: bytes) -> bool:
        if write:
            return bool(await client.put(kind, "Timed", body=Payload.collect(_chunks(body))))
        found = (await client.get(kind, "Timed")).body
        return found is not None and _Check(body).add(found.chunks())

    with _entered(lambda: connect(lab.config(site), site)) as (runner, client):
        runner.run(client.wait_readable(10))
        yield _on_a_loop(runner, call), os.getpid()


@contextmanager
def _sync(lab: Lab, site: str) -> Iterator[tuple[_Form, int]]:
    def timed(write: bool, kind: str, body: bytes) -> _Timing:
        start = time.perf_counter()
        if write:
            right = bool(client.put(kind, "Timed", body=Payload.collect(_chunks(body))))
        else:
            found = client.get(kind, "Timed").body
            right = found is not None and _Check(body).add(found.chunks())
        return time.perf_counter() - start, right

    def in_threads(write: bool, kind: str, body: bytes, calls: int, callers: int) -> list[_Timing]:
        with ThreadPoolExecutor(callers) as pool:
            shares = pool.map(lambda _: [timed(write, kind, body) for _ in range(calls // callers)], range(callers))
            return [timing for share in shares for timing in share]

    with connect_sync(lab.config(site), site) as client:
        yield in_threads, os.getpid()


@contextmanager
def _http(lab: Lab, site: str) -> Iterator[tuple[_Form, int]]:
    async def call(write: bool, kind: str, body: bytes) -> bool:
        if write:
            async with session.put(f"/v1/{kind}/Timed", data=io.BytesIO(body)) as response:
                return response.ok
        check = _Check(body)
        async with session.get(f"/v1/{kind}/Timed") as response:
            async for chunk in response.content.iter_any():
                check.add([chunk])
        return check.add([])

    headers = {"Authorization": f"Bearer {TOKEN}"}
    with (
        http_guard(lab, site, plain=True) as served,
        _entered(lambda: ClientSession(served.url, headers=headers)) as (runner, session),
    ):
        yield _on_a_loop(runner, call), served.pid


def _figures(trial: Trial, form: _Form, pid: int, reads: int, large_mib: int) -> Figures:
    wrong = 0

    def seconds(write: bool, kind: str, body: bytes, calls: int, callers: int = 1) -> list[float]:
        nonlocal wrong
        timings = form(write, kind, body, calls, callers)
        wrong += sum(not right for _, right in timings)
        return [taken for taken, _ in timings]

    def median_ms(write: bool, kind: str, body: bytes, calls: int) -> float:
        return round(1000 * statistics.median(seconds(write, kind, body, calls)), 2)

    small, large = os.urandom(2000), os.urandom(large_mib << 20)
    figures = {
        "small_put_ms": median_ms(True, "page", small, 21),
        "small_get_ms": median_ms(False, "page", small, reads // 10),
    }
    start, used = time.perf_counter(), cpu_seconds(pid)
    calls = len(seconds(False, "page", small, reads, _CALLERS))
    figures |= {
        "small_gets_per_second": round(calls / (time.perf_counter() - start)),
        "cpu_us_per_small_get": round(1e6 * (cpu_seconds(pid) - used) / calls),
        "large_put_ms": median_ms(True, "media", large, 3),
        "large_get_ms": median_ms(False, "media", large, 3),
    }
    trial.expect(not wrong, "every call succeeds, and every read gives the bytes that were written", wrong)
    return figures


@benchmark
@click.option("--reads", type=click.IntRange(100, 10_000_000), default=50_000, show_default=True)
@click.option("--large-mib", type=click.IntRange(1, 1024), default=64, show_default=True)
def guard(reads: int, large_mib: int) -> Benchmark:
    """Time the async guard, the blocking guard and the guard over HTTP, on a 2 KB page and on a large file."""

    def script(trial: Trial) -> Figures:
        figures = {}
        for name, opened in {"async": _async, "sync": _sync, "http": _http}.items():
            with opened(trial.lab, trial.writer) as (form, pid):
                figures[name] = _figures(trial, form, pid, reads, large_mib)
        return figures

    return Benchmark(Workload(range(0), range(0)), script, checks_itself=True)
