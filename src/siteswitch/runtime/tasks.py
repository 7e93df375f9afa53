"""Waiting on conditions, and running work side by side."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import aclosing
from typing import Any, TypeVar

from siteswitch.runtime.faults import FAULTS

log = logging.getLogger(__name__)
T = TypeVar("T")
R = TypeVar("R")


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


async def regardless(work: Iterable[Awaitable[T]]) -> list[T]:
    """Like `together`, but each runs to its end whatever becomes of the others. Then the first failure is raised."""
    items = list(work)
    if len(items) == 1:
        return [await items[0]]
    tasks = [asyncio.ensure_future(item) for item in items]
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]


async def first_to_end(work: Iterable[Awaitable[object]]) -> None:
    """Run them side by side until one returns or raises."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.gather(*(task for task in tasks if task.done()))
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


async def chained(first: Iterable[T], then: AsyncIterator[T]) -> AsyncIterator[T]:
    for item in first:
        yield item
    async for item in then:
        yield item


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


async def worked_ahead(
    items: AsyncGenerator[T], work: Callable[[T], Coroutine[Any, Any, R]], ahead: int
) -> AsyncGenerator[list[R]]:
    """The answers in their order, in runs of as many as are ready. Work on so many items goes on meanwhile.

    A failure is raised in its turn, once every answer before it has been given.
    """
    begun, changed = deque[asyncio.Task[R]](), Signal()

    def spawn(coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        task.add_done_callback(lambda _: changed.notify())
        return task

    async def begin() -> None:
        async with aclosing(items):
            async for item in items:
                begun.append(spawn(work(item)))
                await changed.until(lambda: len(begun) < ahead, math.inf)

    beginning = spawn(begin())
    try:
        while begun or not beginning.done():
            await changed.until(lambda: (begun[0] if begun else beginning).done(), math.inf)
            ready = list[R]()
            while begun and begun[0].done() and not (ready and begun[0].exception()):
                ready.append(begun.popleft().result())
            changed.notify()
            if ready:
                yield ready
        beginning.result()
    finally:
        for task in (beginning, *begun):
            task.cancel()
