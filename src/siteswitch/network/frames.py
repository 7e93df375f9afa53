"""What both ends of a connection share: mutual TLS, and frames with a bound on how much may wait.

The wire's version is the TLS application protocol. A frame is a header (body length, type, call number) and a body.

Between places the frames are compressed as one stream, since most of them repeat a state that has hardly changed.
"""

import asyncio
import logging
import socket
import ssl
import struct
from typing import cast

import zstandard
from msgspec import msgpack

from siteswitch.config import ConfigError, Tls
from siteswitch.protocol import levels
from siteswitch.runtime.keepalive import keep_alive

WIRE = "siteswitch/4"
_COMPRESSED = "+zstd"
_LEVELS = {WIRE if level == 1 else f"{WIRE}.{level}": level for level in levels.SPOKEN}
"""By their names in the greeting. The answerer takes the newest that both speak."""
SHUT_OUT = "it runs a release that `upgrade --finish` has shut out"
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, window_log=15, hash_log=13)
MAX_FRAME_BYTES = 64 << 20
MAX_BACKLOG_BYTES = 2 * MAX_FRAME_BYTES
MAX_OPEN_CALLS = 50_000
TICK_S = 0.5
"""Silence is counted in ticks, so a process that was itself paused does not blame its peers."""

_HEADER = struct.Struct(">IBQ")
CALL, REPLY, FAILURE, PING, PONG, LEAVING, WILL = range(7)
encode = msgpack.Encoder().encode

log = logging.getLogger(__name__)


def frame(kind: int, number: int = 0, body: bytes = b"") -> bytes:
    return _HEADER.pack(len(body), kind, number) + body


def channel_name(channel: str) -> str:
    return f"siteswitch-{channel}"


def tls_context(tls: Tls, purpose: ssl.Purpose, channel: str = "", *, compressed: bool = False) -> ssl.SSLContext:
    """A caller names its channel in clear, as a second protocol that nobody takes up, for traffic shapers to see."""
    if tls.cert_file is None:
        raise ConfigError("A node or a guard needs `tls.cert_file` and `tls.key_file`.")
    try:
        context = ssl.create_default_context(purpose, cafile=tls.ca_file)
        context.load_cert_chain(tls.cert_file, tls.key_file)
    except OSError as error:
        raise ConfigError(f"The files named in `tls` cannot be used: {error}") from error
    context.verify_mode = ssl.CERT_REQUIRED
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    if purpose == ssl.Purpose.CLIENT_AUTH:
        context.num_tickets = 0  # A process that dies with a ticket unread resets its connection, which voids its will.
    wires = [wire + ending for wire in _LEVELS for ending in ((_COMPRESSED, "") if compressed else ("",))]
    context.set_alpn_protocols([*wires, channel_name(channel)] if channel else wires)
    return context


class Framed(asyncio.Protocol):
    """One end of a connection. Frames queued in one turn of the loop leave in one write."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.transport: asyncio.Transport | None = None
        self.closed = False
        self.level = levels.LEVEL
        """The newest that both ends speak, once they have greeted each other."""
        self._inbox = bytearray()
        self._outbox: dict[int, bytes] = {}
        self._outbox_bytes = 0
        self._compressor: zstandard.ZstdCompressionObj | None = None
        self._decompressor: zstandard.ZstdDecompressionObj | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        wire = transport.get_extra_info("ssl_object").selected_alpn_protocol() or ""
        self.level = _LEVELS.get(wire.removesuffix(_COMPRESSED), 0)
        if wire.endswith(_COMPRESSED):
            self._compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION).compressobj()
            self._decompressor = zstandard.ZstdDecompressor().decompressobj()
        elif not self.level:
            reason = f"it does not speak {WIRE}; run the same release of siteswitch on every node"
            log.error("Refused the peer at %s: %s", transport.get_extra_info("peername"), reason)
            self.close(reason)
            return
        link = transport.get_extra_info("socket")
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        keep_alive(transport, {"keepalives_interval": "0", "keepalives_count": "0"})  # Each call has its own deadline.
        self._flush()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(f"the connection was lost ({exc or 'closed by the peer'})")

    def close(self, reason: str) -> None:
        self.closed = True
        if self.transport:
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        inbox, start = self._inbox, 0
        inbox += self._decompressor.decompress(data) if self._decompressor else data
        while len(inbox) - start >= _HEADER.size and not self.closed:
            size, kind, number = _HEADER.unpack_from(inbox, start)
            end = start + _HEADER.size + size
            if size > MAX_FRAME_BYTES:
                self.close(f"it sent a frame of {size} bytes")
            if end > len(inbox):
                break
            self.frame_received(kind, number, inbox[end - size : end])
            start = end
        del inbox[:start]

    def frame_received(self, kind: int, number: int, body: bytearray) -> None:
        raise NotImplementedError

    def why_no_room(self, body: bytes) -> str | None:
        if len(body) > MAX_FRAME_BYTES:
            return f"a message of {len(body)} bytes is over the limit of {MAX_FRAME_BYTES}"
        unsent = self._outbox_bytes + (self.transport.get_write_buffer_size() if self.transport else 0)
        return f"{unsent} bytes are already waiting for the link" if unsent + len(body) > MAX_BACKLOG_BYTES else None

    def queue(self, kind: int, number: int = 0, body: bytes = b"") -> None:
        if not self._outbox and self.transport:
            self.loop.call_soon(self._flush)
        self._outbox[number] = frame(kind, number, body)
        self._outbox_bytes += _HEADER.size + len(body)

    def withdraw(self, number: int) -> bool:
        """Take a frame back. False if it has been written."""
        unwritten = self._outbox.pop(number, b"")
        self._outbox_bytes -= len(unwritten)
        return bool(unwritten)

    def _flush(self) -> None:
        if self._outbox and self.transport and not self.closed and not self.transport.is_closing():
            frames, self._outbox, self._outbox_bytes = self._outbox, {}, 0
            data = b"".join(frames.values())
            if self._compressor:
                data = self._compressor.compress(data) + self._compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
            self.transport.write(data)
