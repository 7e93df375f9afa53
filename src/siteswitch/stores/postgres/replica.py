"""Reads from a replica that may be gone, without making every caller wait to find that out."""

import asyncio
import contextlib

from asyncpg import Record

from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres.database import Database

_PATIENCE_S = 1.0
_PROBE_EVERY_S = 2.0


class Replica:
    def __init__(self, database: Database) -> None:
        self._database = database
        self.urls = database.urls
        self._answering = True

    async def fetch(self, sql: str, *args: object, extra_s: float) -> list[Record]:
        """No rows if it fails, and none from then on until it answers a probe."""
        if not self._answering:
            return []
        try:
            return await self._database.fetch(sql, *args, timeout_s=_PATIENCE_S + extra_s)
        except StoreError:
            if self._answering:
                self._answering = False
                self._database.in_background(self._probe())
            return []

    async def _probe(self) -> None:
        while not self._answering:
            await asyncio.sleep(_PROBE_EVERY_S)
            with contextlib.suppress(StoreError):
                await self._database.fetch("TABLE format")
                self._answering = True

    async def close(self) -> None:
        await self._database.close()
