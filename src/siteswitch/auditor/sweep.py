"""Removes the bodies that nothing names any more.

The content store sends each removal on to the other site, and does not wait for it. A quick site with a backlog would
swamp a slow one, whose auditors can hold back only their own requests. So a backlog goes in parts, and after each a
write to the other site's store, which queues behind them, shows how that store is bearing up.
"""

import asyncio
import math

from siteswitch.config import BodyStore
from siteswitch.runtime import clock
from siteswitch.runtime.limiter import Priority
from siteswitch.site import Site
from siteswitch.stores.base import Busy, StoreError

_FEWEST, _FIRST, _MOST = 25, 100, 2_000
_QUICK_S = 0.2
_SILENT_S = 4.0
_MOST_REST_S = 5.0
_UNHEARD_S = 30.0
"""A store that is cut off gets no removals either, so it is not waited for."""


class Sweeper:
    def __init__(self, site: Site, shard: int, store: BodyStore) -> None:
        self._site, self._rows, self._store = site, site.stores.rows[shard], store
        self._cell = site.stores.cells[shard].at(Priority.SCRUB)
        self._unheard_until = -math.inf

    async def sweep(self) -> None:
        size = _FIRST if self._is_paced() else _MOST
        while garbage := await self._rows.garbage(self._store, size):
            await self._cell.bodies[self._store].remove([item.object for item in garbage])
            await self._rows.swept(garbage)
            if len(garbage) < size:
                return
            if self._is_paced() and (late_s := await self._peers_delay_s()) > _QUICK_S:
                size = max(size // 4, _FEWEST)
                await asyncio.sleep(min(4 * late_s, _MOST_REST_S))
            else:
                size = min(2 * size, _MOST)

    def _is_paced(self) -> bool:
        peer = self._site.journal.state.sites[self._site.peer_name]
        return self._store == "content" and peer.standing == "member" and clock.now() >= self._unheard_until

    async def _peers_delay_s(self) -> float:
        began = clock.now()
        try:
            async with asyncio.timeout(_SILENT_S):
                await self._site.peer.bodies[self._store].set_beacon(1, "sweep")
        except Busy:
            return _SILENT_S
        except (StoreError, TimeoutError):
            self._unheard_until = clock.now() + _UNHEARD_S
            return 0
        return clock.now() - began - 2 * self._site.journal.round_trip_s  # Setting a beacon may first read it.
