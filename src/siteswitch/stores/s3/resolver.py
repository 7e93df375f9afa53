"""Keeps a name that hangs from holding up the S3 clients' other names. See `runtime/names.py`."""

import asyncio
import math
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from urllib.parse import urlsplit

from aiohttp.abc import AbstractResolver, ResolveResult

from siteswitch.runtime.names import addresses_of, is_silent

_MOST_WHILE_SILENT = 16
_QUIET_S = 1.0


class Ration:
    """For obstore, which looks a name up for each new connection, on 512 threads that all buckets share. While a name
    hangs and its endpoint answers nothing, only a few requests go there. Those may find a connection that is open."""

    def __init__(self, endpoint: str) -> None:
        self._host, self._answered_at = urlsplit(endpoint).hostname or "", -math.inf
        self._few = asyncio.Semaphore(_MOST_WHILE_SILENT)

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """A request waits here, within its own deadline, since a name that is only slow must refuse nothing."""
        silent = is_silent(self._host) and time.monotonic() - self._answered_at > _QUIET_S
        async with self._few if silent else nullcontext():
            yield
        self._answered_at = time.monotonic()


class Resolver(AbstractResolver):
    """For aiohttp."""

    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_UNSPEC) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=ip,
                port=port,
                family=socket.AF_INET6 if ":" in ip else socket.AF_INET,
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for ip in await addresses_of(host)
        ]

    async def close(self) -> None:
        """It holds nothing."""
