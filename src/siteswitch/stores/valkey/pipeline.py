"""One connection to a cache node, which all of a process's calls share.

The usual client takes a connection for each call in flight, and drops it when a call is late. An overloaded site would
then spend its time connecting, and hundreds of processes would exhaust a node's connections. This is only its parser.
"""

import asyncio
import ssl
from collections import deque
from typing import Any, Self, cast

import hiredis

from siteswitch.config import CacheConfig, authority, split_address
from siteswitch.runtime.keepalive import keep_alive
from siteswitch.runtime.names import dial

_OPEN_SECONDS = 3.0
_CLOSED = "the connection was closed"


class Refusal(Exception):
    """The node answered with an error."""


class Pipeline(asyncio.Protocol):
    """Replies come in the order of the calls. It never reconnects, so all of them come from one run of the server."""

    def __init__(self) -> None:
        self._reader = hiredis.Reader(replyError=Refusal)
        self._unanswered: deque[asyncio.Future[Any]] = deque()
        self._unsent: list[bytes] = []
        self._loop = asyncio.get_running_loop()

    @classmethod
    async def open(cls, config: CacheConfig, address: str) -> Self:
        tls = ssl.create_default_context(cadata=authority(config.ca_file)) if config.ca_file else None
        async with asyncio.timeout(_OPEN_SECONDS):
            transport, node = await dial(cls, *split_address(address), ssl=tls)
            try:
                keep_alive(transport)
                if password := config.password.reveal():
                    await node.call(
                        "AUTH", "default", password
                    )  # With a name, a node that needs no password takes any.
                if config.database:
                    await node.call("SELECT", config.database)
            except BaseException:
                transport.abort()
                raise
        return node

    @property
    def broken(self) -> bool:
        return self._transport.is_closing()

    def call(self, *command: bytes | str | int) -> asyncio.Future[Any]:
        if self._transport.is_closing():
            raise ConnectionError(_CLOSED)
        packed = hiredis.pack_command(command)  # type: ignore[arg-type]
        if not self._unsent:
            self._loop.call_soon(self._send)
        self._unsent.append(packed)
        self._unanswered.append(answer := self._loop.create_future())
        return answer

    def _send(self) -> None:
        """The calls of one turn of the event loop share a packet, which costs both ends more than a call does."""
        unsent, self._unsent = self._unsent, []
        if not self._transport.is_closing():
            self._transport.write(b"".join(unsent))

    async def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._reader.feed(data)
        try:
            while (reply := self._reader.gets()) is not False:
                if not (answer := self._unanswered.popleft()).done():
                    (answer.set_exception if isinstance(reply, Refusal) else answer.set_result)(reply)
        except (hiredis.ProtocolError, IndexError):  # The last is a reply that nobody asked for.
            self._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        while self._unanswered:
            if not (answer := self._unanswered.popleft()).done():
                answer.set_exception(ConnectionError(str(exc or _CLOSED)))
