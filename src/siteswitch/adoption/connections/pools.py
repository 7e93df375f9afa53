"""Ends this process's connections to a deposed primary, for a program that does not show them to `expect_read`.

That server may wake and answer them with rows that have since been deleted. Nothing can be asked of it while it is
frozen, so they are ended from this side. To the program's pool that looks as if the server had stopped.
"""

import asyncio
import contextlib
import socket
from typing import NamedTuple

import psutil

from siteswitch.runtime.faults import FAULTS
from siteswitch.site import Site
from siteswitch.stores.base import SERVER_SQL

_ANSWER_S = 5.0
_ASK = f"SELECT {SERVER_SQL}, (pg_split_walfile_name(pg_walfile_name(pg_current_wal_lsn()))).timeline_id"


class _Primary(NamedTuple):
    server: str
    timeline: int
    address: tuple[str, int]


class Pools:
    def __init__(self, site: Site) -> None:
        self._site, self._asking = site, asyncio.Lock()
        self._primary: _Primary | None = None

    async def meet_primary(self) -> None:
        """A pool may connect long before its program's first read."""
        while self._site.config.adopt.tables and self._site.stores.tables() and not self._primary:
            with contextlib.suppress(*FAULTS):
                await self.leave_all_but("")
            await asyncio.sleep(1)

    async def leave_all_but(self, server: str) -> None:
        """A server that has only restarted, on the same timeline, has ended its connections itself."""
        async with self._asking:
            before, tables = self._primary, self._site.stores.tables()
            if not tables or (before and before.server == server):
                return
            async with tables.database.session(_ANSWER_S) as connection:
                [(found, timeline)] = await connection.fetch(_ASK)
                address = connection._transport.get_extra_info("peername")[:2]  # type: ignore[attr-defined]
            if before and before.timeline != timeline:
                await asyncio.to_thread(_end_connections, before.address)
            self._primary = _Primary(found, timeline, address)


def _end_connections(address: tuple[str, int]) -> None:
    for one in (one for one in psutil.Process().net_connections("tcp") if one.raddr == address):
        # It asks the duplicate, since the descriptor may have been closed and used again meanwhile.
        with contextlib.suppress(OSError), socket.fromfd(one.fd, one.family, socket.SOCK_STREAM) as duplicate:
            if duplicate.getpeername()[:2] == address:
                duplicate.shutdown(socket.SHUT_RDWR)
