"""Makes one store's traffic trail.

A delay on each chunk would cost a carrier with handshakes many times the lag, and one with timeouts would never get
through. So the gate holds everything for the length of the lag, lets it all through, and holds again.
"""

import asyncio
import time
from collections.abc import Callable

_OPEN_ROUND_TRIPS = 6
"""Enough for a few requests, one after the other."""


class Gate:
    def __init__(self, on_open: Callable[[], None], is_busy: Callable[[], bool]) -> None:
        self._on_open, self._is_busy = on_open, is_busy
        self._lag_seconds = self._rtt_seconds = 0.0
        self._stalled = self._holding = False
        self._since = time.monotonic()
        self._timer: asyncio.TimerHandle | None = None
        self.open = True

    def set(self, lag_seconds: float, stalled: bool, rtt_seconds: float) -> None:
        if lag_seconds < self._lag_seconds or stalled < self._stalled:
            self._holding, self._since = False, time.monotonic()
        elif lag_seconds > self._lag_seconds and not self._holding:
            self._holding, self._since = True, time.monotonic()
        self._lag_seconds, self._stalled, self._rtt_seconds = lag_seconds, stalled, rtt_seconds
        self._tick()

    def _tick(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._lag_seconds:
            if time.monotonic() - self._since >= self._phase_seconds():
                self._holding, self._since = not self._holding, time.monotonic()
            self._timer = asyncio.get_running_loop().call_later(0.01, self._tick)
        was_open, self.open = self.open, not (self._holding or self._stalled)
        if self.open and not was_open:
            self._on_open()

    def _phase_seconds(self) -> float:
        if self._holding:
            return self._lag_seconds
        burst_seconds = max(0.1 + _OPEN_ROUND_TRIPS * self._rtt_seconds, self._lag_seconds / 4)
        return burst_seconds + self._lag_seconds if self._is_busy() else burst_seconds
