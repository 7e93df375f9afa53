"""How much a transfer may have in flight.

The window is sized in bytes: it holds what was stored in the last second and a little more, or two round trips' worth
if that is more. So it at least doubles each round trip while it is the limit, and otherwise keeps about a second, or
one round trip, of work queued.
"""

import math
from collections import deque
from collections.abc import Awaitable
from typing import TypeVar

from siteswitch.runtime import clock
from siteswitch.runtime.window import Window

T = TypeVar("T")
_FIRST_BYTES, _MOST_BYTES = 2 << 20, 64 << 20
_QUEUED_S = 1.0
_LONGEST_ROUND_TRIP_S = 4.0
"""A slower answer was probably stalled, and must not open the window wide on a narrow link."""


class Pace(Window):
    def __init__(
        self, first_bytes: int = _FIRST_BYTES, queued_s: float = _QUEUED_S, most_bytes: float = math.inf
    ) -> None:
        super().__init__(first_bytes)
        self._first_bytes, self._queued_s, self._most_bytes = first_bytes, queued_s, most_bytes
        self._lately: deque[tuple[float, int]] = deque()
        self._lately_bytes = self._reading = 0
        self._round_trip_s = 0.0
        """The quickest answer since a request last had no other ahead of it."""

    async def timed(self, read: Awaitable[T]) -> T:
        began, alone = clock.now(), not self._reading
        self._reading += 1
        try:
            answer = await read
        finally:
            self._reading -= 1
        took_s = min(clock.now() - began, _LONGEST_ROUND_TRIP_S)
        self._round_trip_s = took_s if alone else min(took_s, self._round_trip_s or took_s)
        return answer

    def narrow(self) -> None:
        """After a failure it starts again, so that little is queued that was looked for long ago."""
        self._lately.clear()
        self._lately_bytes, self.limit = 0, self._first_bytes

    def widen(self, weight: int) -> None:
        """So much has been stored."""
        now = clock.now()
        self._lately.append((now, weight))
        self._lately_bytes += weight
        while self._lately[0][0] < now - self._queued_s:
            self._lately_bytes -= self._lately.popleft()[1]
        two_round_trips = 2 * self._round_trip_s * self._lately_bytes / self._queued_s
        self.limit = min(max(self._first_bytes + self._lately_bytes, two_round_trips), self._most_bytes, _MOST_BYTES)
