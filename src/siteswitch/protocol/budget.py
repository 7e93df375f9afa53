"""How many bytes of parcels may be on their way to one place, so that a thin link costs lag and never writes.

A link is taken to be wide until a shipment is late. The limit then falls to what that shipment shows the link to carry
in a round trip, and rises again for as long as shipments are on time.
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


class Shipment(NamedTuple):
    sent_at: float
    size: int
    ahead: int
    """The bytes that were in flight once it had been sent."""


class Budget:
    def __init__(self, senders: int = 1) -> None:
        """Of one of so many that share the link."""
        self.limit = self._most_bytes = max(_MOST_BYTES // senders, _LEAST_SHARE_BYTES)
        self._in_flight: list[Shipment] = []
        self._bytes = 0
        self._round_trip_s, self._measured_at = math.inf, 0.0
        self._tight_at = -math.inf

    def note_round_trip(self, seconds: float, now: float) -> None:
        """Of a small call."""
        self._round_trip_s = min(seconds, self._round_trip_s + _CREEP * (now - self._measured_at))
        self._measured_at = now

    def has_room(self, now: float) -> bool:
        overdue = bool(self._in_flight) and now - self._in_flight[0].sent_at > self._base_s + LATE_S
        if overdue or self._bytes >= self.limit:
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
        if took_s > self._base_s + LATE_S:
            self.limit, self._tight_at = max(_LEAST_BYTES, min(self.limit, int(shipment.ahead * due_s / took_s))), now
        elif took_s <= due_s:
            calm = now - self._tight_at > _CALM_S
            self.limit = self._most_bytes if calm else min(self._most_bytes, self.limit + shipment.size // 2)

    @property
    def _base_s(self) -> float:
        return self._round_trip_s if self._round_trip_s < math.inf else 0
