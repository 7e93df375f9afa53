"""Calling a store whose nodes can each answer any request, and whose requests are all safe to repeat."""

import asyncio
import contextlib
import math
import random
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from siteswitch.stores.base import StoreError

Client = TypeVar("Client")
Item = TypeVar("Item")
Answer = TypeVar("Answer")

SILENCE_SECONDS = 0.2
"""A request also goes to the next node once its own has answered nothing for this long. A node that is only busy keeps
answering other requests, so overload does not multiply the load."""
PATIENCE_SECONDS = 2.0
"""And after this long, whatever else its node is answering."""
DEADLINE_SECONDS = 10.0
SHUN_SECONDS = 2.0
SLOW_BYTES_PER_SECOND = 200_000


@dataclass
class _Node(Generic[Client]):
    client: Client
    answered_at: float = -math.inf
    shunned_until: float = -math.inf


class Endpoints(Generic[Client]):
    """Spreads requests over the nodes, and gets around one that is dead or frozen."""

    def __init__(self, store: str, clients: Iterable[Client], errors: tuple[type[Exception], ...]) -> None:
        self._store = store
        self._nodes = [_Node(client) for client in clients]
        self._errors = errors

    async def call(self, request: Callable[[Client], Awaitable[Answer]], sent_bytes: int = 0) -> Answer:
        """The first answer from any node. A large request gets time to be sent before it counts as slow."""
        sending_seconds = sent_bytes / SLOW_BYTES_PER_SECOND
        if len(self._nodes) > 1:
            return await self._race(request, sending_seconds)
        try:  # With no other node to turn to, a task for the request would only cost time.
            async with asyncio.timeout(DEADLINE_SECONDS + sending_seconds):
                return await request(self._nodes[0].client)
        except TimeoutError as error:
            raise failed(self._store, TimeoutError("no answer")) from error
        except self._errors as error:
            raise failed(self._store, error) from error

    async def _race(self, request: Callable[[Client], Awaitable[Answer]], sending_seconds: float) -> Answer:
        loop = asyncio.get_running_loop()
        now = loop.time()
        deadline = now + DEADLINE_SECONDS + sending_seconds
        untried = sorted(self._nodes, key=lambda node: (node.shunned_until < now, random.random()))
        tries: dict[asyncio.Future[Answer], _Node[Client]] = {}
        failure: BaseException = TimeoutError("no answer")
        node, started, next_is_due = untried[-1], now, True
        try:
            while (tries or untried) and now < deadline:
                if untried and next_is_due:
                    node, started = untried.pop(), now
                    tries[asyncio.ensure_future(request(node.client))] = node
                done, _ = await asyncio.wait(tries, timeout=SILENCE_SECONDS / 2, return_when=asyncio.FIRST_COMPLETED)
                now = loop.time()
                for task in done:
                    finished = tries.pop(task)
                    error = task.exception()
                    if not isinstance(error, self._errors):
                        finished.answered_at = now
                        if finished is node:
                            for overtaken in tries.values():
                                overtaken.shunned_until = now + SHUN_SECONDS
                        return task.result()
                    failure, finished.shunned_until = error, now + SHUN_SECONDS
                waited = now - started - sending_seconds / 10
                silent = min(waited, now - node.answered_at) >= SILENCE_SECONDS
                next_is_due = bool(done) or silent or waited >= PATIENCE_SECONDS
        finally:
            for task in tries:
                _abandon(task)
        raise failed(self._store, failure) from failure


class Connection(Generic[Client]):
    """A client that is opened on first use, once for all callers, and again if opening failed."""

    def __init__(self, open_: Callable[[], Coroutine[Any, Any, Client]], close: Callable[[Client], Awaitable[None]]):
        self._open = open_
        self._close = close
        self._opening: asyncio.Task[Client] | None = None

    async def get(self) -> Client:
        opening = self._opening
        if opening is None or (opening.done() and opening.exception()):
            opening = self._opening = asyncio.create_task(self._open())
            opening.add_done_callback(_ignore_outcome)
        return opening.result() if opening.done() else await asyncio.shield(opening)

    async def close(self) -> None:
        opening, self._opening = self._opening, None
        if opening is not None:
            with contextlib.suppress(Exception):  # It never opened, or is broken already.
                await self._close(await opening)


async def each(items: Sequence[Item], work: Callable[[Item], Awaitable[Answer]], at_once: int) -> list[Answer]:
    """The answers in order, with a bounded number in flight. The first failure stops the rest."""
    if len(items) == 1:
        return [await work(items[0])]
    answers: dict[int, Answer] = {}
    queue = enumerate(items)

    async def worker() -> None:
        for index, item in queue:
            answers[index] = await work(item)

    workers = [asyncio.create_task(worker()) for _ in range(min(at_once, len(items)))]
    try:
        await asyncio.gather(*workers)
    finally:
        for task in workers:
            _abandon(task)
    return [answers[index] for index in range(len(items))]


def batches(items: Sequence[Item], size: int) -> list[Sequence[Item]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def failed(store: str, error: BaseException) -> StoreError:
    first_line = str(error).partition("\n")[0][:1500]
    return StoreError(f"{store}: {type(error).__name__}: {first_line}")


def _abandon(task: asyncio.Future[Any]) -> None:
    task.cancel()
    task.add_done_callback(_ignore_outcome)


def _ignore_outcome(task: asyncio.Future[Any]) -> None:
    if not task.cancelled():
        task.exception()
