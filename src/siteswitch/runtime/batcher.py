"""Grouping items into calls."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import accumulate
from typing import Any, Generic, TypeVar

from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS, StoreError
from siteswitch.runtime.tasks import Tasks

T = TypeVar("T")
R = TypeVar("R")

ANY_NUMBER = 1 << 30
"""The `size` of a batch whose call costs the same however many wait for it."""
_SILENT_S = 1.0
"""A call that fails sooner was turned away, and the next may well succeed."""


def batches(items: Sequence[T], size: int) -> list[Sequence[T]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def runs_of(items: Iterable[T], size: Callable[[T], int], full: int) -> list[list[T]]:
    """Like `batches`, but each ends with the item that fills it."""
    runs: list[list[T]] = []
    held = full
    for item in items:
        if held >= full:
            runs.append([])
            held = 0
        runs[-1].append(item)
        held += size(item)
    return runs


def fitting(sizes: Sequence[int], full: int) -> int:
    """How many the first of those runs would have."""
    return next((count for count, total in enumerate(accumulate(sizes), 1) if total >= full), len(sizes))


class Beat:
    """Lets its waiters go together, so that their calls share a packet. After a lull the first goes at once."""

    def __init__(self, apart_s: float) -> None:
        self._apart_s, self._next_at = apart_s, -math.inf
        self._coming: asyncio.Event | None = None

    async def wait(self) -> None:
        if self._coming is None:
            self._coming = asyncio.Event()
            asyncio.get_running_loop().call_later(max(0, self._next_at - clock.now()), self._strike, self._coming)
        await self._coming.wait()

    def _strike(self, coming: asyncio.Event) -> None:
        self._coming, self._next_at = None, clock.now() + self._apart_s
        coming.set()


class Batcher(Generic[T, R]):
    """Sends items that arrive close together as one call. An item never joins a call that has already begun.

    A call has at most `size` items, and ends with the one that brings what they `weigh` to `max_bytes`. One that is not
    full waits `linger_s` for more, and until `apart_s` after the last began, which costs a lone item nothing.

    If it `sheds`, a call that times out also fails the items that are waiting. A silent store would otherwise take a
    whole timeout for each batch, and the queue would grow for as long as it stayed silent.
    """

    def __init__(
        self,
        tasks: Tasks,
        send: Callable[[list[T]], Awaitable[Sequence[R]]],
        *,
        at_once: int,
        size: int = 500,
        linger_s: float = 0,
        apart_s: float = 0,
        beat: Beat | None = None,
        weigh: Callable[[T], int] | None = None,
        max_bytes: int = 1 << 20,
        sheds: bool = False,
    ) -> None:
        self._tasks, self._send = tasks, send
        self._at_once, self._size, self._linger_s = at_once, size, linger_s
        self._apart_s, self._next_at, self._beat = apart_s, -math.inf, beat
        self._weigh, self._max_bytes, self._sheds = weigh, max_bytes, sheds
        self._queue: list[tuple[T, asyncio.Future[R]]] = []
        self._senders = 0
        self._gathering: list[tuple[T, asyncio.Future[R]]] | None = None

    def submit(self, item: T) -> asyncio.Future[R]:
        future: asyncio.Future[R] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        self._start()
        return future

    def _start(self) -> None:
        if self._queue and self._gathering is None and self._senders < self._at_once:
            batch: list[tuple[T, asyncio.Future[R]]] = []
            self._gathering = batch
            self._senders += 1
            self._tasks.spawn(self._flush(batch)).add_done_callback(partial(self._flushed, batch))

    async def _flush(self, batch: list[tuple[T, asyncio.Future[R]]]) -> None:
        wait_s = max(self._linger_s, self._next_at - clock.now()) if self._apart_s else self._linger_s
        if wait_s and len(self._queue) < self._size:
            await asyncio.sleep(wait_s)
        if self._beat:
            await self._beat.wait()
        if not self._queue:  # It was shed meanwhile.
            return
        batch += self._queue[: self._size]
        if self._weigh:
            del batch[fitting([self._weigh(item) for item, _ in batch], self._max_bytes) :]
        del self._queue[: len(batch)]
        if self._apart_s and not self._queue:  # What did not fit follows at once, or the pause would cap the rate.
            self._next_at = clock.now() + self._apart_s
        self._gathering = None
        self._start()
        began = clock.now()
        try:
            for (_, future), result in zip(batch, await self._send([item for item, _ in batch]), strict=True):
                if not future.done():
                    future.set_result(result)
        except Exception as error:
            _fail(batch, error)
            if self._sheds and isinstance(error, StoreError) and clock.now() - began > _SILENT_S:
                _fail(self._queue, error)
                self._queue = []

    def _flushed(self, batch: list[tuple[T, asyncio.Future[R]]], task: asyncio.Task[None]) -> None:
        """A store's driver may let a cancellation out. The callers were not cancelled, so to them it is a failure."""
        self._senders -= 1
        if self._gathering is batch:
            self._gathering = None
        if task.cancelled():
            _fail(batch, StoreError("the call was broken off"))
            if task.cancelling():  # Its owner is stopping, so nothing more is to be sent.
                _fail(self._queue, StoreError("the call was given up"))
                self._queue = []
        self._start()


def _fail(batch: Sequence[tuple[object, asyncio.Future[Any]]], error: Exception) -> None:
    for _, future in batch:
        if not future.done():
            future.set_exception(error)
            if isinstance(error, FAULTS):
                future.exception()  # Its caller need not wait for it, and a fault is no bug for the loop to report.
