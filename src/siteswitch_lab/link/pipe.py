"""One direction between two places: a bandwidth cap, shared fairly among connections, and then a delay.

Nothing is ever dropped from the middle of a stream. A cut stops the sending, as endless retransmission would, and the
sender feels it as backpressure.
"""

import asyncio
import heapq
import itertools
import math
import random
import time
from collections import Counter
from typing import Protocol

_TICK_SECONDS = 0.001
"""The event loop's timers are no finer."""
_CATCH_UP_SECONDS = 0.02
_PACKET_BYTES = 1500


class Flow(Protocol):
    """One direction of one connection."""

    carries: str
    scheduled: bool
    served: int
    """The pipe's virtual time at which it has had its fair share."""
    last_due: float

    def ready_bytes(self) -> int | None:
        """The size of what it would send next, or None if it may not send now."""

    def take(self, limit: int) -> bytes: ...

    def deliver(self, chunk: bytes) -> None: ...


class Pipe:
    def __init__(self) -> None:
        self.carried: Counter[str] = Counter()
        self.cut = False
        self.delay_seconds = self._jitter_seconds = 0.0
        self._bytes_per_second, self._quantum = math.inf, 1 << 20
        self._queue: list[tuple[int, int, int, Flow]] = []
        self._flight: list[tuple[float, int, Flow, bytes]] = []
        self._order = itertools.count()
        self._virtual_time = 0
        self._busy_until = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due = math.inf

    def set(self, delay_seconds: float, jitter_seconds: float, bytes_per_second: float, cut: bool) -> None:
        self.delay_seconds, self._jitter_seconds, self.cut = delay_seconds, jitter_seconds, cut
        self._bytes_per_second = bytes_per_second
        self._quantum = max(_PACKET_BYTES, int(bytes_per_second * _TICK_SECONDS))
        self._busy_until = time.monotonic()
        self._run()

    def offer(self, flow: Flow) -> None:
        if not flow.scheduled:
            if not self._queue:
                self._busy_until = max(self._busy_until, time.monotonic())
            self._schedule(flow)
            self._run()

    def _schedule(self, flow: Flow) -> None:
        """Start-time fair queueing: a flow that has been quiet goes ahead of every flow with a backlog."""
        size = flow.ready_bytes()
        flow.scheduled = size is not None
        if size is not None:
            heapq.heappush(self._queue, (max(self._virtual_time, flow.served), size, next(self._order), flow))

    def _on_timer(self) -> None:
        self._timer_due = math.inf
        self._run()

    def _run(self) -> None:
        now, flight = time.monotonic(), self._flight
        self._busy_until = max(self._busy_until, now - _CATCH_UP_SECONDS)
        while self._queue and not self.cut and self._busy_until <= now + _TICK_SECONDS:
            self._send(now)
        while flight and flight[0][0] <= now + _TICK_SECONDS / 2:
            _, _, flow, chunk = heapq.heappop(flight)
            flow.deliver(chunk)
        due = min(flight[0][0] if flight else math.inf, self._busy_until if self._queue and not self.cut else math.inf)
        if due < self._timer_due:
            if self._timer:
                self._timer.cancel()
            self._timer_due = due
            self._timer = asyncio.get_running_loop().call_later(max(due - now, _TICK_SECONDS), self._on_timer)

    def _send(self, now: float) -> None:
        self._virtual_time, _, _, flow = heapq.heappop(self._queue)
        if flow.ready_bytes() is not None:
            chunk = flow.take(self._quantum)
            self.carried[flow.carries] += len(chunk)
            flow.served = self._virtual_time + len(chunk)
            self._busy_until += len(chunk) / self._bytes_per_second
            due = max(now, self._busy_until) + self.delay_seconds + self._jitter_seconds * random.random()
            flow.last_due = max(flow.last_due, due)
            heapq.heappush(self._flight, (flow.last_due, next(self._order), flow, chunk))
        self._schedule(flow)
