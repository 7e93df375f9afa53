"""Cuts what a client sends into messages. A bad one is refused at its header, before its body is taken in."""

from collections.abc import Mapping

from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.wire import Fatal

MAX_SQL_BYTES = 32 << 20
"""SQL is the only thing that the gateway must hold whole."""
PIECE_BYTES = 64 << 10
_SMALL, _LARGE = 10_000, (1 << 30) - 2
"""The server's own limits."""
_STREAMED = (wire.BIND, wire.CALL, wire.COPY_DATA)

LOGGING_IN = {wire.PASSWORD: 65_535, wire.TERMINATE: 4}
LOGGED_IN = {
    **dict.fromkeys((wire.SYNC, wire.FLUSH, wire.TERMINATE, wire.COPY_DONE), 4),
    **dict.fromkeys((wire.CLOSE, wire.DESCRIBE, wire.EXECUTE, wire.COPY_FAIL), _SMALL),
    **dict.fromkeys((wire.QUERY, wire.PARSE), MAX_SQL_BYTES),
    **dict.fromkeys(_STREAMED, _LARGE),
}


class Inbox:
    def __init__(self) -> None:
        self.buffer = bytearray()
        self.rest = 0
        """The bytes of the last message that are yet to be taken, by `take_rest`."""
        self._wanted = 0

    @property
    def is_full(self) -> bool:
        return len(self.buffer) > PIECE_BYTES and len(self.buffer) >= self._wanted

    def take_startup(self) -> bytes:
        """The first packet, which has no type. Like the others, it returns nothing until enough has come."""
        if len(self.buffer) < 4:
            return b""
        if not 8 <= (size := wire.int32_at(self.buffer)[0]) <= _SMALL:
            raise Fatal("08P01", "The first packet is not PostgreSQL's, or is too long.")
        return self._take(size)

    def take(self, limits: Mapping[int, int]) -> bytes:
        """The next message, or the beginning of one that is streamed."""
        if len(self.buffer) < 5:
            return b""
        kind, (size,) = self.buffer[0], wire.int32_at(self.buffer, 1)
        if kind not in limits or size < 4:
            raise Fatal("08P01", f"A message of type {kind} and length {size} is not valid here.")
        if size > limits[kind]:
            raise Fatal("54000", f"A message of type {chr(kind)} may have {limits[kind]} bytes, and this has {size}.")
        if taken := self._take(PIECE_BYTES if size >= PIECE_BYTES and kind in _STREAMED else size + 1):
            self.rest = size + 1 - len(taken)
        return taken

    def take_rest(self) -> bytes:
        taken = self._take(min(self.rest, len(self.buffer)))
        self.rest -= len(taken)
        return taken

    def _take(self, size: int) -> bytes:
        if len(self.buffer) < size:
            self._wanted = size
            return b""
        taken, self._wanted = bytes(self.buffer[:size]), 0
        del self.buffer[:size]
        return taken
