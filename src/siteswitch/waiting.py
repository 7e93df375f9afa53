"""Small tools for waiting on conditions, batching calls and keeping background work alive."""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Sequence
from typing import Any, Generic, TypeVar

from siteswitch import clock
from siteswitch.network.calls import Unreachable
from siteswitch.stores.base import StoreError

log = logging.getLogger(__name__)
T = TypeVar("T")
R = TypeVar("R")

FAULTS = (StoreError, Unreachable, TimeoutError)
"""What other machines do to us, as opposed to bugs."""
_LARGE_AT_ONCE = 4


class Signal:
    """Wakes each waiter once its own condition is true."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], object]] = {}

    def notify(self) -> None:
        for waiter, condition in self._waiters.items():
            if not waiter.done() and condition():
                waiter.set_result(None)

    async def until(self, condition: Callable[[], object], timeout_s: float) -> bool:
        if not condition() and timeout_s > 0:
            loop = asyncio.get_running_loop()
            waiter: asyncio.Future[None] = loop.create_future()
            timer = loop.call_later(min(timeout_s, 1e6), lambda: None if waiter.done() else waiter.set_result(None))
            self._waiters[waiter] = condition
            try:
                await waiter
            finally:
                timer.cancel()
                del self._waiters[waiter]
        return bool(condition())


class Tasks:
    """Background tasks that end with their owner. One that fails does not take the others with it."""

    def __init__(self) -> None:
        self._running: dict[asyncio.Task[Any], None] = {}

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running[task] = None
        task.add_done_callback(self._ended)
        return task

    def _ended(self, task: asyncio.Task[Any]) -> None:
        del self._running[task]
        if not task.cancelled() and (error := task.exception()) and not isinstance(error, FAULTS):
            log.error("a background task failed", exc_info=error)

    def cancel(self) -> None:
        for task in list(self._running):
            task.cancel()


async def repeat(name: str, work: Callable[[], Awaitable[object]], pause_s: float) -> None:
    """Run `work` for ever, with a pause between runs, whatever it raises."""
    quiet_until = 0.0
    while True:
        try:
            await work()
        except Exception as error:
            if clock.now() >= quiet_until:
                quiet_until = clock.now() + 10
                log.warning("%s failed and will be retried: %r", name, error, exc_info=not isinstance(error, FAULTS))
            await asyncio.sleep(0.1)
        await asyncio.sleep(pause_s)


async def persist(work: Callable[[], Awaitable[T]], timeout_s: float) -> T:
    """Retry `work` through faults, and raise the last one when the time is up."""
    deadline = clock.now() + timeout_s
    while True:
        try:
            return await work()
        except FAULTS:
            if clock.now() >= deadline:
                raise
            await asyncio.sleep(0.05)


async def together(work: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but a failure cancels the rest."""
    items = list(work)
    if len(items) == 1:
        return [await items[0]]
    tasks = [asyncio.ensure_future(item) for item in items]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def each(items: Iterable[T], work: Callable[[T], Awaitable[R]], at_once: int) -> list[R]:
    """Do `work` for every item, a bounded number at a time. The answers keep their order."""
    pending = list(items)
    queue = enumerate(pending)
    answers: dict[int, R] = {}

    async def worker() -> None:
        for index, item in queue:
            answers[index] = await work(item)

    await together(worker() for _ in range(min(at_once, len(pending))))
    return [answers[index] for index in range(len(pending))]


async def each_by_size(
    items: Iterable[T], size: Callable[[T], int], work: Callable[[T], Awaitable[object]], at_once: int, small: int
) -> None:
    """`each`, for moving bodies. Those of over `small` bytes come last and few at a time, to spare memory and link."""
    pending = list(items)
    await each((item for item in pending if size(item) <= small), work, at_once)
    await each((item for item in pending if size(item) > small), work, _LARGE_AT_ONCE)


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


async def each_streamed(items: AsyncIterator[T], work: Callable[[T], Awaitable[object]], at_once: int) -> None:
    """Like `each`, for items that are fetched only as fast as they are worked on."""
    turn = asyncio.Lock()

    async def worker() -> None:
        while True:
            async with turn:
                if (item := await anext(items, None)) is None:
                    return
            await work(item)

    await together(worker() for _ in range(at_once))


class Batcher(Generic[T, R]):
    """Sends items that arrive close together as one call. An item never joins a call that has already begun."""

    def __init__(
        self,
        tasks: Tasks,
        send: Callable[[list[T]], Awaitable[Sequence[R]]],
        *,
        at_once: int,
        size: int = 500,
        linger_s: float = 0,
    ) -> None:
        self._tasks, self._send = tasks, send
        self._at_once, self._size, self._linger_s = at_once, size, linger_s
        self._queue: list[tuple[T, asyncio.Future[R]]] = []
        self._senders = 0
        self._gathering = False

    def submit(self, item: T) -> asyncio.Future[R]:
        future: asyncio.Future[R] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        self._start()
        return future

    def _start(self) -> None:
        if self._queue and not self._gathering and self._senders < self._at_once:
            self._gathering = True
            self._senders += 1
            self._tasks.spawn(self._flush())

    async def _flush(self) -> None:
        if self._linger_s and len(self._queue) < self._size:
            await asyncio.sleep(self._linger_s)
        batch, self._queue = self._queue[: self._size], self._queue[self._size :]
        self._gathering = False
        self._start()
        try:
            for (_, future), result in zip(batch, await self._send([item for item, _ in batch]), strict=True):
                if not future.done():
                    future.set_result(result)
        except Exception as error:
            for _, future in batch:
                if not future.done():
                    future.set_exception(error)
        finally:
            self._senders -= 1
        self._start()
