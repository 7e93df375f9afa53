"""Evicts written keys from one cache node, or else has every reader pass the node over until it has been emptied.

Telling the readers takes two round trips. So while the node stays away, each record also covers the versions of the
next second: the node is emptied only once those are settled, and their writes need tell nobody.
"""

import contextlib
import math
from collections.abc import Sequence

from siteswitch.guard.lease import Lease
from siteswitch.protocol.messages.scribes import DISTRUST_AHEAD_S, Distrust
from siteswitch.protocol.versions import Version, sequence_of
from siteswitch.runtime import clock
from siteswitch.runtime.breaker import Breaker
from siteswitch.site import Site
from siteswitch.stores.base import ObjectId, StoreError
from siteswitch.stores.sharded import cache_name

_REST_S = 1.0
_LATELY_S = 3.0
_MOST_AHEAD = 5_000


class Evictions:
    def __init__(self, site: Site, lease: Lease, index: int, timeout_s: float) -> None:
        self._site, self._lease, self._index, self._timeout_s = site, lease, index, timeout_s
        self._breaker = Breaker(_REST_S, _REST_S)
        self._covered: Version = 0
        """Every reader knows that the node may have missed the writes up to here."""
        self._told: tuple[Version, float] = 0, -math.inf
        """The newest write for which they were last told, and when that began."""

    async def evict(self, objects: list[ObjectId]) -> Sequence[None]:
        if self._breaker.allows():
            with contextlib.suppress(StoreError):
                await self._site.stores.caches[self._index].evict(objects)
                self._breaker.succeeded()
                return [None] * len(objects)
            self._breaker.failed()
        if (newest := max(version for _, version in objects)) > self._covered:
            await self._tell_readers(newest)
        return [None] * len(objects)

    async def _tell_readers(self, newest: Version) -> None:
        (before, then), now = self._told, clock.now()
        pace = (sequence_of(newest) - sequence_of(before)) / (now - then) if 0 < now - then < _LATELY_S else 0
        through = newest + min(max(0, int(pace * DISTRUST_AHEAD_S)), _MOST_AHEAD)
        call = Distrust(self._site.name, cache_name(self._index), through)
        record = await self._site.journal.amend(call, lambda: self._lease.holder.state)
        await self._lease.await_readers(record, self._timeout_s)
        self._covered, self._told = max(self._covered, through), (newest, now)
