"""Reads from a replica that may be gone, without making every caller wait to find that out."""

import contextlib

from asyncpg import Record

from siteswitch.runtime.breaker import Breaker
from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres.database import Database

_PATIENCE_S = 1.0
_PROBE_EVERY_S = 2.0


class Replica:
    def __init__(self, database: Database) -> None:
        self._database = database
        self.urls, self.ownership = database.urls, database.ownership
        self._breaker = Breaker(_PROBE_EVERY_S, _PROBE_EVERY_S)

    async def fetch(self, sql: str, *args: object, extra_s: float) -> list[Record]:
        """No rows if it fails, and none from then on until it answers a probe."""
        if self._breaker.is_open:
            if self._breaker.allows():
                self._database.in_background(self._probe())
            return []
        try:
            return await self._database.fetch(sql, *args, timeout_s=_PATIENCE_S + extra_s)
        except StoreError:
            self._breaker.failed()
            return []

    async def _probe(self) -> None:
        with contextlib.suppress(StoreError):
            await self._database.fetch("TABLE format", timeout_s=_PROBE_EVERY_S)
            self._breaker.succeeded()

    async def close(self) -> None:
        await self._database.close()
