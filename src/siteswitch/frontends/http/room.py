"""Bounds the memory that clients can tie up by being slow: requests half sent, and responses not yet taken."""

from collections import OrderedDict
from typing import Protocol

ROOM_BYTES = 128 << 20
"""For the transfers that have been admitted. While it is full, further ones are refused."""
CRAMMED_BYTES = 160 << 20
"""Small responses are never refused. Beyond this, a client that does not even take those is dropped."""
LOBBY_BYTES = 48 << 20
"""For what has not been admitted: half-sent heads, requests that wait behind another, and refused uploads."""
UPLOADS_BYTES = 32 << 20
"""For the uploads that are gathered in memory. The others go to files, however small."""


class Claimant(Protocol):
    def drop(self) -> None: ...


class Room:
    """An admitted transfer is never dropped to make room. A full lobby drops those that have stood still longest."""

    def __init__(self) -> None:
        self._admitted: dict[Claimant, int] = {}
        self._waiting: OrderedDict[Claimant, int] = OrderedDict()
        self._taken = self._lobby = 0

    @property
    def is_full(self) -> bool:
        return self._taken >= ROOM_BYTES

    @property
    def is_crammed(self) -> bool:
        return self._taken >= CRAMMED_BYTES

    def claim(self, connection: Claimant, admitted: int, waiting: int) -> None:
        """The connection has moved, and now ties up so many bytes of each sort."""
        self._taken += admitted - self._admitted.pop(connection, 0)
        self._lobby += waiting - self._waiting.pop(connection, 0)
        if admitted:
            self._admitted[connection] = admitted
        if waiting:
            self._waiting[connection] = waiting
        while waiting and self._lobby > LOBBY_BYTES:
            stillest, size = self._waiting.popitem(last=False)
            self._lobby -= size
            stillest.drop()
