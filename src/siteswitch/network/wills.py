"""A will is a call that a node makes to itself once the process that left it has certainly ended.

It rests on one rule: a will's connection is closed in good order only by the kernel, as it clears the process away.
The process holds a second descriptor, so no library can close it, and withdraws a will by a reset. A reset, which a
firewall can forge, and silence both prove nothing. Nor does a close by a proxy, so the node takes a will only if both
ends see the same addresses.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
from collections.abc import Awaitable, Callable

from msgspec import Raw, Struct, msgpack

from siteswitch.config import split_address
from siteswitch.network.calls import NotDelivered
from siteswitch.network.frames import WILL, Framed, encode
from siteswitch.protocol.messages import Call
from siteswitch.runtime.faults import in_plain_words
from siteswitch.runtime.names import dial
from siteswitch.runtime.tasks import Tasks

_CONNECT_S = 5.0
_KEEPALIVE_S = 15
_CLOSE_WAIT = 8
"""Linux's number for the state of a connection that its peer has closed, and has not reset."""


class _Will(Struct, array_like=True):
    left_at: tuple[str, int]
    left_with: tuple[str, int]
    call: Raw


def _ends(transport: asyncio.BaseTransport) -> list[tuple[str, int]]:
    return [transport.get_extra_info(end)[:2] for end in ("sockname", "peername")]


class _Testator(Framed):
    def __init__(self) -> None:
        super().__init__()
        self.lapsed = asyncio.Event()

    def frame_received(self, kind: int, number: int, body: bytearray) -> None:
        pass

    def close(self, reason: str) -> None:
        super().close(reason)
        self.lapsed.set()


async def leave(address: str, context: ssl.SSLContext, call: Call[None]) -> None:
    """Returns when the node no longer holds the will. Cancelling it withdraws the will."""
    try:
        async with asyncio.timeout(_CONNECT_S):
            transport, testator = await dial(
                _Testator, *split_address(address), ssl=context, server_hostname="siteswitch"
            )
        if testator.closed or transport.is_closing():
            return
        # A bare number, which the garbage collector cannot close.
        descriptor = os.dup(transport.get_extra_info("socket").fileno())
    except OSError as error:
        raise NotDelivered(f"no connection to {address} ({in_plain_words(error)})") from error
    try:
        if hasattr(socket, "TCP_KEEPIDLE"):  # Nothing else would show that the node's machine has lost power.
            transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_S)
        here, there = _ends(transport)
        testator.queue(WILL, 0, encode(_Will(here, there, Raw(encode(call)))))
        await testator.lapsed.wait()
    finally:
        link = socket.socket(fileno=descriptor)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.close()
        testator.close("the will is withdrawn")


class Executor:
    """Holds a node's wills, until `tasks` is cancelled."""

    def __init__(self, carry_out: Callable[[bytes], Awaitable[object]]) -> None:
        self._carry_out = carry_out
        self.tasks = Tasks()

    def accept(self, transport: asyncio.BaseTransport, body: bytearray) -> bool:
        """If it does, the transport must be dropped at once. TLS would answer the close, and so provoke a reset."""
        will = msgpack.decode(body, type=_Will)
        if direct := hasattr(socket, "TCP_INFO") and _ends(transport) == [will.left_with, will.left_at]:
            link = socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))
            link.setblocking(False)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_S)
            self.tasks.spawn(self._await_end(link, bytes(will.call)))
        return direct

    async def _await_end(self, link: socket.socket, call: bytes) -> None:
        with link, contextlib.suppress(OSError):
            ended = not await asyncio.get_running_loop().sock_recv(link, 1)
            # A reset that somebody else has been told of also reads as the end.
            if ended and link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _CLOSE_WAIT:
                await self._carry_out(call)
