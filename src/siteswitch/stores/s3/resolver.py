"""Has aiohttp look names up as the rest of the harness does. See `runtime/names.py`."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from siteswitch.runtime.names import addresses_of


class Resolver(AbstractResolver):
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
