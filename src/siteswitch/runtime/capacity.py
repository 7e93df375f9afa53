"""Which writes a process admits for one store.

All of them, until the store is late. From then on it admits only as many at a time as the store has answered in the
last second or so. The store thus stays busy, what is admitted waits about that long, and the rest is refused at once.
A write counts from its admission, since it reaches the store only a round trip later. See journal/collapses.md.
"""

import math
from collections import deque

from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.runtime import clock

LATE_S = 1.5
"""A shorter stall refuses nothing."""
_ALWAYS_ADMITTED = 17
"""So that one stuck request limits nothing, and a store that has recovered is noticed."""
_QUEUE_S, _LONGEST_QUEUE_S = 1.0, 2.0
"""The first is beyond a write's own time. The second is well within the scribe's patience for an open intent."""


class Booking:
    """A write's place, from its admission until the store has answered it or it is given up."""

    __slots__ = ("at", "is_early", "late_at")

    def __init__(self, is_early: bool) -> None:
        self.at, self.late_at = clock.now(), math.inf
        self.is_early = is_early
        """It found hardly any queue."""


class Capacity:
    def __init__(self) -> None:
        self._booked: set[Booking] = set()
        self._sent: dict[Booking, float] = {}
        """When each was sent to the store, the oldest first."""
        self._answered_at: deque[float] = deque()
        self._own_s = 0.0
        self._limited_until = -math.inf
        self._late_in_a_row = 0

    def refusal(self) -> str:
        """Why a further write is not to be admitted, if it is not."""
        now, waiting = clock.now(), len(self._booked)
        if waiting < _ALWAYS_ADMITTED or not (now < self._limited_until or self._is_late(now)):
            return ""
        span_s = self._forget_answers(now)
        if waiting < (answered := len(self._answered_at)):
            return ""
        self._limited_until = now + span_s
        if not answered:
            return f"does not answer: {waiting} writes are waiting for it"
        return f"is overloaded: it takes {answered / span_s:.0f} writes a second from here, and {waiting} are waiting"

    def book(self) -> Booking:
        self._booked.add(booking := Booking(len(self._booked) < _ALWAYS_ADMITTED))
        return booking

    def sent(self, booking: Booking, size: int = 0) -> None:
        """The write now waits for the store, with so many bytes."""
        if booking not in self._sent:
            self._sent[booking] = now = clock.now()
            booking.late_at = now + LATE_S + size / SLOWEST_BYTES_PER_S

    def pause(self, booking: Booking) -> None:
        """The store has answered a question of the write's, and will be sent the write itself later."""
        self._sent.pop(booking, None)

    def end(self, booking: Booking, *, answered: bool = False) -> None:
        """It may be called again."""
        self._booked.discard(booking)
        if self._sent.pop(booking, None) is None:
            return
        now = clock.now()
        self._late_in_a_row = self._late_in_a_row + 1 if booking.late_at < now else 0
        if answered:
            self._own_s = now - booking.at if booking.is_early else min(self._own_s, now - booking.at)
            self._answered_at.append(now)
            self._forget_answers(now)

    def _forget_answers(self, now: float) -> float:
        span_s = min(_QUEUE_S + self._own_s, _LONGEST_QUEUE_S)
        while self._answered_at and self._answered_at[0] < now - span_s:
            self._answered_at.popleft()
        return span_s

    def _is_late(self, now: float) -> bool:
        """Requests that time out leave the queue, though the store is no better."""
        late = 0
        for booking, sent_at in self._sent.items():
            if sent_at + LATE_S >= now or late >= _ALWAYS_ADMITTED:
                break
            late += booking.late_at < now
        return max(late, self._late_in_a_row) >= _ALWAYS_ADMITTED
