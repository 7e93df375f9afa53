"""One relayed connection. Its opening, its bytes and its end all cross the pipes in order, as TCP's would."""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, cast

from siteswitch_lab.link.gate import Gate
from siteswitch_lab.link.pipe import Pipe

BUFFER_BYTES = 256 << 10
"""Reading stops above this, and the kernel gets the same, so what a connection can have held is bounded."""
_CONNECT_SECONDS = 127
"""When Linux gives up on a connection that gets no answer."""
_END = b""


class Path(NamedTuple):
    caller: str
    """The calling node if that is known, or else its place."""
    forth: Pipe
    back: Pipe
    gate: Gate
    carries: str

    @property
    def clear(self) -> bool:
        return self.gate.open and not (self.forth.cut or self.back.cut)


def limit_buffer(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)


class End(asyncio.Protocol):
    """One of the two sockets, and the flow of what is read from it."""

    transport: asyncio.Transport
    other: "End"
    pipe: Pipe
    gate: Gate

    def __init__(self) -> None:
        self.carries, self.scheduled, self.served, self.last_due = "", False, 0, 0.0
        self.held: deque[bytes] = deque()
        self._held_bytes = 0
        self._joined = self._reading_paused = self._writing_paused = False
        self._ended = self._end_delivered = self._lost = False

    def join(self, other: "End", pipe: Pipe, path: Path) -> None:
        self.other, self.pipe, self.gate, self.carries, self._joined = other, pipe, path.gate, path.carries, True

    def wake(self) -> None:
        if self._joined:
            self.pipe.offer(self)

    def die(self) -> None:
        """Its machine is gone, and with it whatever had not left yet."""
        self.held.clear()
        self._held_bytes, self._ended = 0, True
        self.held.append(_END)
        self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(BUFFER_BYTES)

    def data_received(self, data: bytes) -> None:
        self.held.append(data)
        self._held_bytes += len(data)
        if self._held_bytes > BUFFER_BYTES and not self._reading_paused:
            self._reading_paused = True
            self.transport.pause_reading()
        self.wake()

    def eof_received(self) -> bool:
        self._ended = True
        self.held.append(_END)
        self.wake()
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost, self._writing_paused = True, False
        self.eof_received()
        if self._joined:
            self.other.wake()

    def pause_writing(self) -> None:
        self._writing_paused = True

    def resume_writing(self) -> None:
        self._writing_paused = False
        self.other.wake()

    def ready_bytes(self) -> int | None:
        return len(self.held[0]) if self.held and self.gate.open and not self.other._writing_paused else None

    def take(self, limit: int) -> bytes:
        chunk = self.held.popleft()
        if len(chunk) > limit:
            self.held.appendleft(chunk[limit:])
            chunk = chunk[:limit]
        self._held_bytes -= len(chunk)
        if self._reading_paused and self._held_bytes <= BUFFER_BYTES and not self.transport.is_closing():
            self._reading_paused = False
            self.transport.resume_reading()
        return chunk

    def deliver(self, chunk: bytes) -> None:
        sink = self.other.transport
        if sink.is_closing():
            return
        if chunk:
            sink.write(chunk)
        elif self._lost or self.other._end_delivered:
            sink.close()
            self.transport.close()
        else:
            self._end_delivered = True
            sink.write_eof()


class Caller(End):
    """The accepted socket. It dials the target once a handshake could have crossed the link."""

    def __init__(self, target: str, address: tuple[str, int], route: Callable[[bytes], Path | None]) -> None:
        """`route` is given the caller's first bytes, and returns None if it needs more."""
        super().__init__()
        self.target, self._address, self._route = target, address, route
        self.callee: End | None = None
        self.path: Path | None = None
        self.connected_at = 0.0
        self._changed = asyncio.Event()

    @property
    def finished(self) -> bool:
        return self._lost and (self.callee is None or self.callee._lost) and self._dialing.done()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._dialing = asyncio.create_task(self._dial())

    def wake(self) -> None:
        self._changed.set()
        super().wake()

    async def _dial(self) -> None:
        callee = End()
        with suppress(OSError):
            async with asyncio.timeout(_CONNECT_SECONDS):
                path = await self._handshake()
                await asyncio.get_running_loop().create_connection(lambda: callee, *self._address)
            with suppress(OSError):
                limit_buffer(callee.transport.get_extra_info("socket"))
            self.callee, self.connected_at = callee, time.monotonic()
            self.join(callee, path.forth, path)
            callee.join(self, path.back, path)
            self.wake()
            callee.wake()
            return
        self.transport.abort()

    async def _handshake(self) -> Path:
        while True:
            self._changed.clear()
            self.path = self.path or self._route(b"".join(self.held))
            if self.path and self.path.clear:
                await asyncio.sleep(self.path.forth.delay_seconds + self.path.back.delay_seconds)
                if self.path.clear:
                    return self.path
            if self._ended:
                raise ConnectionAbortedError("the caller gave up before the connection was made")
            await self._changed.wait()
