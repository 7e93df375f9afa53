"""Bounds what is read from clients in one turn of the event loop, before any handler can take or refuse it."""

import asyncio
from abc import ABC, abstractmethod

TURN_BYTES = 16 << 20
SIP_BYTES = 4 << 10
"""What each connection may still read in a turn that has had its fill."""
_READ_BYTES = 256 << 10


class Intake:
    """All of a listener's connections read into its buffer, one at a time."""

    def __init__(self) -> None:
        self.buffer = self._whole = memoryview(bytearray(_READ_BYTES))
        self._read = 0

    def count(self, size: int) -> bool:
        """Whether the turn has had its fill."""
        if not self._read:
            asyncio.get_running_loop().call_soon(self._begin_turn)
        self._read += size
        if full := self._read > TURN_BYTES:
            self.buffer = self._whole[:SIP_BYTES]
        return full

    def _begin_turn(self) -> None:
        self.buffer, self._read = self._whole, 0


class Metered(asyncio.BufferedProtocol, ABC):
    _intake: Intake
    _transport: asyncio.Transport

    @abstractmethod
    def data_received(self, data: bytes) -> None: ...

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._intake.buffer

    def buffer_updated(self, nbytes: int) -> None:
        self.data_received(self._intake.buffer[:nbytes].tobytes())
        # The loop reads again at once from a connection that has filled the buffer.
        if nbytes >= SIP_BYTES and self._intake.count(nbytes) and self._transport.is_reading():
            self._transport.pause_reading()
            asyncio.get_running_loop().call_soon(self._read_on)

    def _read_on(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()
