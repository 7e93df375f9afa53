"""Bounds the memory that clients can tie up by being slow: requests half sent, and responses not yet taken."""

from collections import OrderedDict
from typing import Protocol

from siteswitch.runtime import clock

ROOM_BYTES = 192 << 20
_STALLED_S = 1.0
_CRAMMED = 1.5
"""With this many times the room claimed, even a client that has only just moved is cut off."""


class Claimant(Protocol):
    def drop(self) -> None: ...


class Room:
    """When it is full, the connections that have stood still for longest are dropped."""

    def __init__(self) -> None:
        self._claims: OrderedDict[Claimant, tuple[int, float]] = OrderedDict()
        """The bytes of each, and when it last moved. The stillest comes first."""
        self._claimed = 0

    def claim(self, connection: Claimant, size: int) -> None:
        """The connection has moved, and now ties up so many bytes."""
        now = clock.now()
        self._claimed += size - self._claims.pop(connection, (0, 0))[0]
        if not size:
            return
        self._claims[connection] = size, now
        while self._claimed > ROOM_BYTES:
            stillest, (taken, moved_at) = next(iter(self._claims.items()))
            if now - moved_at < _STALLED_S and self._claimed < _CRAMMED * ROOM_BYTES:
                return
            del self._claims[stillest]
            self._claimed -= taken
            stillest.drop()
