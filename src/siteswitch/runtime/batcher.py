"""Grouping items into calls."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, TypeVar

from siteswitch.runtime.tasks import Tasks

T = TypeVar("T")
R = TypeVar("R")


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
