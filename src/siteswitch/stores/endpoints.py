"""Calling a store whose nodes can each answer any request."""

import asyncio
import contextlib
import math
import random
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any, Generic, TypeVar

from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.faults import in_plain_words
from siteswitch.stores.base import NodeSilent, StoreError

Client = TypeVar("Client")
Answer = TypeVar("Answer")

SILENCE_SECONDS = 0.2
"""A request also goes to the next node once its own has answered nothing for this long. A node that is only busy keeps
answering other requests, so overload does not multiply the load."""
PATIENCE_SECONDS = 2.0
"""And after this long, whatever else its node is answering."""
DEADLINE_SECONDS = 10.0
REST_SECONDS = 2.0
"""A node that has failed is asked last for so long. It is given a write first only once it has answered again."""
_FIRST_REOPEN_SECONDS, _MOST_REOPEN_SECONDS = 0.05, 1.0
_QUEUED_SECONDS = 0.01
SLOW_BYTES_PER_SECOND = 200_000
_SUSPECT_SECONDS = 5.0
"""If every node has failed an upload within so long, the store is overloaded."""
_MOST_REPEATS, _REPEATS_PER_ANSWER, _REPEATS_PER_SECOND = 5.0, 0.1, 0.2
_SLOW_TIMES, _SLOW_REST_SECONDS, _NEWEST_WEIGHT = 4, 30.0, 0.3
_GROUP = 3
"""A process keeps to so many nodes while they answer, and one request tries one more of those that have not failed."""


@dataclass
class _Node(Generic[Client]):
    client: Client
    group: int
    answered_at: float = -math.inf
    upload_failed_at: float = -math.inf
    left_behind_at: float = -math.inf
    """When another node last answered a request of which this one had heard first, and had been silent since."""
    upload_seconds: float = 0
    """How long its uploads have lately taken."""
    slow_until: float = -math.inf
    breaker: Breaker = field(default_factory=lambda: Breaker(REST_SECONDS, REST_SECONDS))


class _Repeats:
    """A budget for sending a slow request again, when nothing shows that the fault is one node's. If the whole store is
    slow, each repeat makes it slower."""

    def __init__(self) -> None:
        self._left, self._counted_at = _MOST_REPEATS, -math.inf

    def earn(self, repeats: float = _REPEATS_PER_ANSWER) -> None:
        self._left = min(self._left + repeats, _MOST_REPEATS)

    def spend(self, now: float) -> bool:
        self.earn((now - self._counted_at) * _REPEATS_PER_SECOND)
        self._counted_at, affordable = now, self._left >= 1
        self._left -= affordable
        return affordable


class Endpoints(Generic[Client]):
    """Spreads requests over a few of the nodes, and gets around one that is dead, frozen or far slower."""

    def __init__(
        self,
        store: str,
        clients: Iterable[Client],
        errors: tuple[type[Exception], ...],
        turn: Callable[[Client], contextlib.AbstractAsyncContextManager[object]] = contextlib.nullcontext,
    ) -> None:
        """Each request runs in a `turn` of its node's, for which it may wait."""
        self._store, self._turn = store, turn
        shuffled = random.sample(listed := list(clients), len(listed))
        self._nodes = [_Node(client, number // _GROUP) for number, client in enumerate(shuffled)]
        self._errors = errors
        self._repeats = _Repeats()
        self._unbroken: set[asyncio.Task[Any]] = set()

    @property
    def usual(self) -> list[Client]:
        return [node.client for node in self._nodes[:_GROUP]]

    def _in_turn(self, is_shunned: Callable[[Breaker], bool], first: Client | None = None) -> list[_Node[Client]]:
        """The nodes that a request may try, from the last to the first."""
        now = asyncio.get_running_loop().time()

        def rank(node: _Node[Client]) -> tuple[float, ...]:
            is_slow = now < node.slow_until
            return is_shunned(node.breaker), is_slow, node.client is not first, node.group, random.random()

        nodes = sorted(self._nodes, key=rank)
        sound = accumulate(not node.breaker.is_open for node in nodes)
        return [node for node, nth in zip(nodes, sound, strict=True) if nth <= _GROUP + 1][::-1]

    async def call(
        self, request: Callable[[Client], Awaitable[Answer]], sent_bytes: int = 0, first: Client | None = None
    ) -> Answer:
        """The first answer from any node. A large request gets time to be sent before it counts as slow."""
        sending_seconds = sent_bytes / SLOW_BYTES_PER_SECOND
        if len(self._nodes) > 1:
            return await self._race(request, sending_seconds, first)
        try:  # With no other node to turn to, a task for the request would only cost time.
            async with asyncio.timeout(DEADLINE_SECONDS + sending_seconds):
                return await self._ask(self._nodes[0], request)
        except TimeoutError as error:
            raise failed(self._store, TimeoutError("no answer")) from error
        except self._errors as error:
            raise failed(self._store, error) from error

    async def _ask(self, node: _Node[Client], request: Callable[[Client], Awaitable[Answer]]) -> Answer:
        async with self._turn(node.client):
            return await request(node.client)

    async def _race(
        self, request: Callable[[Client], Awaitable[Answer]], sending_seconds: float, first: Client | None
    ) -> Answer:
        loop = asyncio.get_running_loop()
        now = loop.time()
        deadline = now + DEADLINE_SECONDS + sending_seconds
        untried = self._in_turn(lambda breaker: breaker.is_resting, first)
        tries: dict[asyncio.Future[Answer], _Node[Client]] = {}
        failure: BaseException = TimeoutError("no answer")
        node, started, next_is_due = untried[-1], now, True
        try:
            while (tries or (untried and next_is_due)) and now < deadline:
                if untried and next_is_due:
                    node, started = untried.pop(), now
                    tries[asyncio.ensure_future(self._ask(node, request))] = node
                done, _ = await asyncio.wait(tries, timeout=SILENCE_SECONDS / 2, return_when=asyncio.FIRST_COMPLETED)
                now = loop.time()
                for task in done:
                    finished = tries.pop(task)
                    error = task.exception()
                    if not isinstance(error, self._errors):
                        finished.answered_at = now
                        finished.breaker.succeeded()
                        self._repeats.earn()
                        for overtaken in tries.values() if finished is node else ():
                            overtaken.breaker.failed()
                            if overtaken.answered_at < started:
                                overtaken.left_behind_at = now
                                self._repeats.earn(1)
                        return task.result()
                    failure = error
                    finished.breaker.failed()
                waited = now - started - sending_seconds / 10
                silent = min(waited, now - node.answered_at) >= SILENCE_SECONDS
                if done and waited < PATIENCE_SECONDS:
                    next_is_due = True
                else:
                    slow = bool(untried) and (silent or waited >= PATIENCE_SECONDS)
                    next_is_due = slow and (node.left_behind_at > node.answered_at or self._repeats.spend(now))
        finally:
            for task in tries:
                _abandon(task)
        raise failed(self._store, failure) from failure

    async def call_unbroken(
        self,
        request: Callable[[Client], Awaitable[Answer]],
        probe: Callable[[Client], Awaitable[object]],
        sent_bytes: int,
    ) -> Answer:
        """For a request that must never be at two nodes at once, nor be cancelled.

        It goes to another node only after it has failed, and goes on even if the caller leaves. The caller is let go
        with `NodeSilent` if its node answers nothing, not even `probe`, while another does.
        """
        loop, sending_seconds = asyncio.get_running_loop(), sent_bytes / SLOW_BYTES_PER_SECOND
        started = loop.time()
        # A burst keeps a healthy node from answering anything for a while.
        allowed = SILENCE_SECONDS / 4 + min(PATIENCE_SECONDS, len(self._unbroken) * _QUEUED_SECONDS)
        untried = self._in_turn(lambda breaker: breaker.is_open)

        def is_worth_repeating() -> bool:
            untried[-1].upload_failed_at = loop.time()
            if any(loop.time() - other.upload_failed_at > _SUSPECT_SECONDS for other in untried[:-1]):
                return True
            return len(untried) > 1 and self._repeats.spend(loop.time())

        async def in_turn() -> Answer:
            while True:
                asked_at = loop.time()
                try:
                    answer = await self._noting(untried[-1], request)
                    self._repeats.earn()
                    self._note_upload(untried[-1], max(0, loop.time() - asked_at - sending_seconds / 10))
                    return answer
                except self._errors as error:
                    again = loop.time() - asked_at < SILENCE_SECONDS or is_worth_repeating()
                    untried.pop().breaker.failed()
                    if not (untried and again):
                        raise failed(self._store, error) from error

        sending = asyncio.create_task(in_turn())
        self._unbroken.add(sending)
        sending.add_done_callback(self._unbroken.discard)
        sending.add_done_callback(_ignore_outcome)
        while not (await asyncio.wait([sending], timeout=SILENCE_SECONDS / 2))[0] and untried:
            node, now = untried[-1], loop.time()
            if now - started > DEADLINE_SECONDS + sending_seconds:
                raise failed(self._store, TimeoutError("no answer"))
            silent = now - max(started + sending_seconds / 10, node.answered_at) > allowed
            if silent and len(self._nodes) > 1 and await self._left_behind(node, probe, sending):
                node.breaker.failed()
                if untried and is_worth_repeating():
                    raise NodeSilent(f"{self._store}: the node that was asked has fallen silent")
        try:
            return await asyncio.shield(sending)
        finally:
            del sending  # Its failure refers to this frame, and the cycle would keep the body's temporary file.

    def _note_upload(self, node: _Node[Client], seconds: float) -> None:
        """A starved node answers every probe. Its late uploads would pass for an overloaded store, and all copying
        would slow down for them."""
        node.upload_seconds += _NEWEST_WEIGHT * (seconds - node.upload_seconds) if node.upload_seconds else seconds
        quickest = min((other.upload_seconds for other in self._nodes if other.upload_seconds), default=0)
        if min(seconds, node.upload_seconds) > max(SILENCE_SECONDS, _SLOW_TIMES * quickest):
            node.slow_until = asyncio.get_running_loop().time() + _SLOW_REST_SECONDS

    async def _noting(self, node: _Node[Client], request: Callable[[Client], Awaitable[Answer]]) -> Answer:
        answer = await self._ask(node, request)
        node.answered_at = asyncio.get_running_loop().time()
        node.breaker.succeeded()
        return answer

    async def _left_behind(
        self, node: _Node[Client], probe: Callable[[Client], Awaitable[object]], sending: asyncio.Task[Any]
    ) -> bool:
        asked_at = asyncio.get_running_loop().time()
        others = random.sample([other for other in self._nodes if other is not node], min(2, len(self._nodes) - 1))
        probes = [asyncio.create_task(self._noting(asked, probe)) for asked in (node, *others)]
        try:
            await asyncio.wait([sending, *probes], timeout=PATIENCE_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait(
                [sending, probes[0]], timeout=SILENCE_SECONDS * 3 / 4, return_when=asyncio.FIRST_COMPLETED
            )
            overtaken = node.answered_at < asked_at and any(other.answered_at >= asked_at for other in others)
            return overtaken and not sending.done() and not probes[0].done()
        finally:
            for task in probes:
                _abandon(task)

    async def close(self) -> None:
        """Gives unbroken requests a moment to end."""
        if self._unbroken:
            await asyncio.wait(self._unbroken, timeout=PATIENCE_SECONDS)
        for task in self._unbroken:
            task.cancel()


class Connection(Generic[Client]):
    """A client that is opened on first use, once for all callers, and again after a rest if opening failed."""

    def __init__(self, open_: Callable[[], Coroutine[Any, Any, Client]], close: Callable[[Client], Awaitable[None]]):
        self._open = open_
        self._close = close
        self._opening: asyncio.Task[Client] | None = None
        self._breaker = Breaker(_FIRST_REOPEN_SECONDS, _MOST_REOPEN_SECONDS)

    async def get(self) -> Client:
        opening = self._opening
        if opening is None or (opening.done() and (opening.cancelled() or opening.exception())):
            if not self._breaker.allows() and opening and not opening.cancelled():
                raise ConnectionError(in_plain_words(opening.exception() or TimeoutError()))
            opening = self._opening = asyncio.create_task(self._open())
            opening.add_done_callback(self._opened)
        return opening.result() if opening.done() else await asyncio.shield(opening)

    def _opened(self, opening: asyncio.Task[Client]) -> None:
        if opening.cancelled() or opening.exception():
            self._breaker.failed()
        else:
            self._breaker.succeeded()

    async def close(self) -> None:
        opening, self._opening = self._opening, None
        if opening is not None:
            await asyncio.shield(self._end(opening))  # Or this caller's timeout would cancel all who wait for it.

    async def _end(self, opening: asyncio.Task[Client]) -> None:
        with contextlib.suppress(Exception):  # It never opened, or is broken already.
            await self._close(await opening)


def failed(store: str, error: BaseException) -> StoreError:
    first_line = in_plain_words(error).partition("\n")[0][:1500]
    return StoreError(f"{store}: {first_line}")


def _abandon(task: asyncio.Future[Any]) -> None:
    task.cancel()
    task.add_done_callback(_ignore_outcome)


def _ignore_outcome(task: asyncio.Future[Any]) -> None:
    if not task.cancelled():
        task.exception()
