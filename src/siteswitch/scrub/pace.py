"""How hard a comparison of names may work the stores.

A store's speed is not known beforehand, so a pace is not a rate. It is how many requests a cell has under way on
average, which is about how many of the store's cores it keeps busy.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator

from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.stores.base import NEEDED_NAMES_PER_S

URGENT = math.inf
"""For an audit, which has a rate of its own, and a full copy."""
AFTER_FAILOVER = 6.0
"""The report is not verified until it ends, and a repair has no such deadline. So it gives way only by going no
faster than it must. A bucket's listing finds its own width."""
SHARED_AFTER_FAILOVER = 1.0
"""Of a store that every cell lists a part of, and that has too few nodes for a request from each."""
ALARMED = 0.25
GENTLE = 0.03
"""Nothing suggests damage. A cell of 11 million keys then takes about three hours."""
AT_ONCE = 4
SMALL_SITE = 1_500_000
"""So many names are listed briskly at any pace, with `AT_ONCE` requests for the whole site. It takes under a minute."""
_STRAINED = 2.0
"""A store that takes so many times its best is overloaded, perhaps by other processes, and the pace falls further."""
_LEAST_AFTER_FAILOVER = 0.4
"""A cold disk looks like overload too, and that comparison must end."""
_LONGEST_S = 2.0
"""A request that was stuck says no more about the store's load than one that took this long."""
_GIVE_WAY_S, _SAVED_UP_S = 2.0, 10.0
_GIVING_NAMES_PER_S = 1.2 * NEEDED_NAMES_PER_S
_LOOP_REST = 0.25
_REPAIRING_S, _REPORTING_MS = 0.5, 2_000


@contextlib.asynccontextmanager
async def sharing_the_loop() -> AsyncIterator[None]:
    """Around a page's worth of computing. A mere turn afterwards would give a copy one step for each page."""
    began = clock.processor_s()
    yield
    await asyncio.sleep(min(_LOOP_REST * (clock.processor_s() - began), _LONGEST_S))


def _is_recovering(site: Site) -> bool:
    peer = site.journal.state.sites[site.peer_name]
    rejoining = peer.standing == "rejoining" and site.journal.tip.elapsed_ms - peer.reported_ms < _REPORTING_MS
    return rejoining or clock.now() - site.repaired_at < _REPAIRING_S


class Pace:
    def __init__(self, busy: float, cells: int, streams: int = 1, site: Site | None = None) -> None:
        """`streams` is how many tasks make requests side by side. It gives way to the recovery of a `site`."""
        self._site = site
        self._busy, self._cells, self._streams = busy, cells, streams
        self._least_busy = _LEAST_AFTER_FAILOVER if busy >= SHARED_AFTER_FAILOVER else 0
        self._names, self._next_at, self._due_at = 0, clock.now(), clock.now()
        self._asked_at: dict[object, float] = {}
        self._usual_s, self._usual_names, self._best_name_s = 0.0, 0.0, math.inf

    async def rest(self, names: int) -> None:
        """After each page. It spaces the requests evenly, whichever tasks make them."""
        now, stream = clock.now(), asyncio.current_task()
        asked_at = self._asked_at.get(stream, now - self._usual_s if self._names else self._next_at)
        weight = 0.25 if self._names else 1
        self._usual_s += weight * (min(now - asked_at, _LONGEST_S) - self._usual_s)
        self._usual_names += weight * (max(names, 1) - self._usual_names)
        self._names += names
        name_s = max(self._usual_s, 1e-6) / self._usual_names
        self._best_name_s = min(1.001 * self._best_name_s, name_s)  # One lucky stretch must not count for ever.
        busy = max(self._busy * min(1, _STRAINED * self._best_name_s / name_s), self._least_busy)
        if self._names * self._cells < SMALL_SITE:
            busy = max(self._busy, AT_ONCE / self._cells)
        if busy < self._streams and self._busy < AFTER_FAILOVER:
            self._next_at = max(now, max(self._next_at, asked_at) + self._usual_s / busy)
            await asyncio.sleep(self._next_at - now)
        if self._site:
            await self._give_way(self._site, names)
        self._asked_at[stream] = clock.now()

    async def _give_way(self, site: Site, names: int) -> None:
        """To a repair or a rejoin, which readers are waiting for. It never stops altogether."""
        began = clock.now()
        if self._busy < SHARED_AFTER_FAILOVER:
            while _is_recovering(site) and clock.now() < began + _GIVE_WAY_S:
                await asyncio.sleep(0.1)
        elif self._busy != URGENT and (_is_recovering(site) or began - site.trailed_at < _REPAIRING_S):
            self._due_at = max(self._due_at, began - _SAVED_UP_S) + names / _GIVING_NAMES_PER_S
            await asyncio.sleep(self._due_at - began)
