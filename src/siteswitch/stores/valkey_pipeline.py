"""One connection to a cache node, which all of a process's calls share.

The library's own client takes a connection for each call in flight, and drops it when a call is late. An overloaded
site would then spend its time connecting, and hundreds of processes would exhaust a node's connections.
"""

import asyncio
import ssl
from collections import deque
from collections.abc import Mapping
from typing import Any, Self

import hiredis
import redis.asyncio as redis

from siteswitch.config import CacheConfig, authority, split_address

_OPEN_SECONDS = 3.0
_READ_BYTES = 4 << 20


class _Connection(redis.Connection):
    def __init__(self, config: CacheConfig, address: str) -> None:
        (host, port), password = split_address(address), config.password.reveal() or None
        super().__init__(
            host=host,
            port=port,
            db=config.database,
            username="default" if password else None,  # With a name, a node that needs no password takes any.
            password=password,
            protocol=2,
            socket_timeout=None,
            socket_read_size=_READ_BYTES,
        )
        # The library's class for TLS would also trust the machine's own authorities.
        self._tls = ssl.create_default_context(cadata=authority(config.ca_file)) if config.ca_file else None

    def _connection_arguments(self) -> Mapping[str, Any]:
        """With the default limit, a large reply would take many turns of the event loop."""
        return {"host": self.host, "port": self.port, "ssl": self._tls, "limit": _READ_BYTES}

    @property
    def writable(self) -> bool:
        """Before 8.2, the library writes to a transport that has been lost, and lets uvloop's `RuntimeError` out."""
        return self._writer is not None and not self._writer.is_closing()


class Pipeline:
    """Replies come in the order of the calls. It never reconnects, so all of them come from one run of the server."""

    def __init__(self, connection: _Connection) -> None:
        self._connection = connection
        self._unanswered: deque[asyncio.Future[Any]] = deque()
        self._listening = asyncio.create_task(self._listen())

    @classmethod
    async def open(cls, config: CacheConfig, address: str) -> Self:
        connection = _Connection(config, address)
        async with asyncio.timeout(_OPEN_SECONDS):
            await connection.connect()  # type: ignore[no-untyped-call]
        return cls(connection)

    @property
    def broken(self) -> bool:
        return self._listening.done() or not self._connection.writable

    async def call(self, *command: bytes | str | int) -> Any:
        if self.broken:
            raise ConnectionError("the connection was closed")
        # The connection's own method takes a Python call for each word.
        packed = hiredis.pack_command(command)  # type: ignore[arg-type]
        self._unanswered.append(answer := asyncio.get_running_loop().create_future())
        try:
            await self._connection.send_packed_command(packed, check_health=False)
            return await answer
        finally:
            answer.cancel()

    async def close(self) -> None:
        self._listening.cancel()
        await self._connection.disconnect(nowait=True)

    async def _listen(self) -> None:
        reason = "the connection was closed"
        try:
            while True:
                try:
                    reply = await self._connection.read_response()
                except redis.ResponseError as refusal:
                    reply = refusal
                if not (answer := self._unanswered.popleft()).done():
                    (answer.set_exception if isinstance(reply, Exception) else answer.set_result)(reply)
        except (redis.RedisError, OSError, IndexError) as error:  # The last is a reply that nobody asked for.
            reason = str(error)
        finally:
            for answer in self._unanswered:
                if not answer.done():
                    answer.set_exception(ConnectionError(reason))
