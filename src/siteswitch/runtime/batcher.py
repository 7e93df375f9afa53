"""Grouping items into calls."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import accumulate
from typing import Any, Generic, Required, TypedDict, TypeVar, Unpack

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


class Batching(Generic[T]):
    """Sends items that arrive close together as one call. An item never joins a call that has already begun.

    A call has at most `size` items, and ends with the one that brings what they `weigh` to `max_bytes`. One that is not
    full waits `linger_s` for more, and until `apart_s` after the last began, which costs a lone item nothing.

    If it `sheds`, a call that times out also fails the items that are waiting. A silent store would otherwise take a
    whole timeout for each batch, and the queue would grow for as long as it stayed silent.
    """

    def __init__(
        self,
        tasks: Tasks,
        send: Callable[[list[T]], Awaitable[None]],
        fail: Callable[[list[T], Exception], None],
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
        self._tasks, self._send, self._fail = tasks, send, fail
        self._at_once, self._size, self._linger_s = at_once, size, linger_s
        self._apart_s, self._next_at, self._beat = apart_s, -math.inf, beat
        self._weigh, self._max_bytes, self._sheds = weigh, max_bytes, sheds
        self._queue: list[T] = []
        self._senders = 0
        self._gathering: list[T] | None = None

    def add(self, item: T) -> None:
        self._queue.append(item)
        self._start()

    def _start(self) -> None:
        if self._queue and self._gathering is None and self._senders < self._at_once:
            batch: list[T] = []
            self._gathering = batch
            self._senders += 1
            self._tasks.spawn(self._flush(batch)).add_done_callback(partial(self._flushed, batch))

    async def _flush(self, batch: list[T]) -> None:
        wait_s = max(self._linger_s, self._next_at - clock.now()) if self._apart_s else self._linger_s
        if wait_s and len(self._queue) < self._size:
            await asyncio.sleep(wait_s)
        if self._beat:
            await self._beat.wait()
        if not self._queue:  # It was shed meanwhile.
            return
        batch += self._queue[: self._size]
        if self._weigh:
            del batch[fitting(list(map(self._weigh, batch)), self._max_bytes) :]
        del self._queue[: len(batch)]
        if self._apart_s and not self._queue:  # What did not fit follows at once, or the pause would cap the rate.
            self._next_at = clock.now() + self._apart_s
        self._gathering = None
        self._start()
        began = clock.now()
        try:
            await self._send(batch)
        except Exception as error:
            self._fail(batch, error)
            if self._sheds and isinstance(error, StoreError) and clock.now() - began > _SILENT_S:
                self._shed(error)

    def _flushed(self, batch: list[T], task: asyncio.Task[None]) -> None:
        """A store's driver may let a cancellation out. The callers were not cancelled, so to them it is a failure."""
        self._senders -= 1
        if self._gathering is batch:
            self._gathering = None
        if task.cancelled():
            self._fail(batch, StoreError("the call was broken off"))
            if task.cancelling():  # Its owner is stopping, so nothing more is to be sent.
                self._shed(StoreError("the call was given up"))
        self._start()

    def _shed(self, error: Exception) -> None:
        waiting, self._queue = self._queue, []
        self._fail(waiting, error)


class Limits(TypedDict, total=False):
    at_once: Required[int]
    size: int
    linger_s: float
    apart_s: float
    beat: Beat | None
    max_bytes: int
    sheds: bool


class Batcher(Generic[T, R]):
    """`Batching`, with a future for each item's result."""

    def __init__(
        self,
        tasks: Tasks,
        send: Callable[[list[T]], Awaitable[Sequence[R]]],
        *,
        weigh: Callable[[T], int] | None = None,
        **batching: Unpack[Limits],
    ) -> None:
        self._send = send
        self._batching = Batching(tasks, self._answer, _fail, weigh=weigh and (lambda one: weigh(one[0])), **batching)

    def submit(self, item: T) -> asyncio.Future[R]:
        future: asyncio.Future[R] = asyncio.get_running_loop().create_future()
        self._batching.add((item, future))
        return future

    async def _answer(self, batch: list[tuple[T, asyncio.Future[R]]]) -> None:
        for (_, future), result in zip(batch, await self._send([item for item, _ in batch]), strict=True):
            if not future.done():
                future.set_result(result)


def _fail(batch: Sequence[tuple[object, asyncio.Future[Any]]], error: Exception) -> None:
    for _, future in batch:
        if not future.done():
            future.set_exception(error)
            if isinstance(error, FAULTS):
                future.exception()  # Its caller need not wait for it, and a fault is no bug for the loop to report.
