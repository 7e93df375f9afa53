"""How many bytes of parcels may be on their way to one place, so that a thin link costs lag and never writes.

A link is taken to be wide until a shipment is late. The limit then falls to what that shipment shows the link to carry
in a round trip, and rises again for as long as shipments are on time.

A link that is offered only a little too much makes no shipment late, but keeps a queue. Its surplus goes bare however
long that queue is, so `_Queue` keeps it short.
"""

import math
from typing import NamedTuple

LATE_S = 0.5
"""Beyond the round trip. A put waits no longer than this for its parcel."""
_ON_TIME_S = 0.05
_MOST_BYTES, _LEAST_BYTES = 16 << 20, 4 << 10
_LEAST_SHARE_BYTES = 4 << 20
"""One sender of many may still get a few of the largest puts at once."""
_CALM_S = 5.0
_CREEP = 0.02
"""The shortest round trip is forgotten by so many seconds a second, in case the route has changed."""
_QUEUED_S, _STANDING_S = 0.12, 1.0
"""A queue stands once every shipment has waited for the first of these, for as long as the second."""
_EFFECT_S = 0.3


class Shipment(NamedTuple):
    sent_at: float
    size: int
    ahead: int
    """The bytes that were in flight once it had been sent."""


class _Queue:
    """A limit that shortens a standing queue. It is lifted again if the wait was not for the bytes ahead."""

    def __init__(self) -> None:
        self.limit = math.inf
        self._since = self._least_s = self._cut_at = self._before_cut_s = math.inf
        self._own_s = 0.0
        """What shipments take with few bytes ahead, as at a slow disk."""

    def note(self, shipment: Shipment, now: float, round_trip_s: float, base_s: float) -> None:
        """`round_trip_s` is the latest of a small call, which a busy machine delays as well."""
        took_s = now - shipment.sent_at
        self._own_s = took_s if shipment.ahead == shipment.size else min(self._own_s, took_s)
        if took_s <= max(round_trip_s, self._own_s) + _QUEUED_S:
            self._since = self._least_s = self._cut_at = math.inf
            self.limit += shipment.size / 8
        elif self._cut_at == math.inf or shipment.sent_at > self._cut_at:
            self._since, self._least_s = min(self._since, now), min(self._least_s, took_s)
            if now - self._since >= (_STANDING_S if self._cut_at == math.inf else _EFFECT_S):
                self._judge(shipment, now, base_s)

    def _judge(self, shipment: Shipment, now: float, base_s: float) -> None:
        if self._cut_at < now and self._least_s > 0.9 * self._before_cut_s:
            self.limit, self._own_s, self._cut_at = math.inf, self._least_s, math.inf
        else:
            share = (max(base_s, self._own_s) + _QUEUED_S / 2) / (took_s := now - shipment.sent_at)
            self.limit, self._cut_at, self._before_cut_s = max(_LEAST_BYTES, shipment.ahead * share), now, took_s
        self._since = self._least_s = math.inf


class Budget:
    def __init__(self, senders: int = 1) -> None:
        """Of one of so many that share the link."""
        self.limit = self._most_bytes = max(_MOST_BYTES // senders, _LEAST_SHARE_BYTES)
        self._in_flight: list[Shipment] = []
        self._bytes = 0
        self._round_trip_s, self._measured_at = math.inf, 0.0
        self._tight_at, self._latest_s = -math.inf, math.inf
        self._queue = _Queue()

    def note_round_trip(self, seconds: float, now: float) -> None:
        """Of a small call."""
        self._round_trip_s = min(seconds, self._round_trip_s + _CREEP * (now - self._measured_at))
        self._measured_at, self._latest_s = now, seconds

    def has_room(self, now: float) -> bool:
        overdue = bool(self._in_flight) and now - self._in_flight[0].sent_at > self._base_s + LATE_S
        if overdue or self._bytes >= min(self.limit, self._queue.limit):
            self._tight_at = now
            return False
        return True

    def send(self, size: int, now: float) -> Shipment:
        self._bytes += size
        self._in_flight.append(Shipment(now, size, self._bytes))
        return self._in_flight[-1]

    def end(self, shipment: Shipment, now: float) -> None:
        """It has been answered, or has failed."""
        self._in_flight.remove(shipment)
        self._bytes -= shipment.size
        took_s, due_s = now - shipment.sent_at, self._base_s + _ON_TIME_S
        self._queue.note(shipment, now, self._latest_s, self._base_s)
        if took_s > self._base_s + LATE_S:
            self.limit, self._tight_at = max(_LEAST_BYTES, min(self.limit, int(shipment.ahead * due_s / took_s))), now
        elif took_s <= due_s and now - self._tight_at > _CALM_S:
            self.limit, self._queue.limit = self._most_bytes, math.inf
        elif took_s <= due_s:
            self.limit = min(self._most_bytes, self.limit + shipment.size // 2)

    @property
    def _base_s(self) -> float:
        return self._round_trip_s if self._round_trip_s < math.inf else 0
