"""Lets a read at the standby wait for a body that is on its way.

Each store is copied by itself, so a row often arrives a few tenths of a second before its content or file.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from siteswitch.protocol.journal import Lane
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.site import Site

T = TypeVar("T")

_PAUSES_S = (0.02, 0.04, 0.09, 0.1, 0.1, 0.15, 0.2, 0.3)
_LAGGING_S = 3.0
"""After a wait in vain, nothing is waited for: looking again and again would only slow a store that is behind."""


class Transit:
    def __init__(self, site: Site, holder: Holder) -> None:
        self._site, self._holder = site.name, holder
        self._stores: tuple[Lane, ...] = ("rows", *site.stores.bodies)
        self._lagging_until = 0.0

    async def arrival(self, version: Version, look: Callable[[], Awaitable[T | None]]) -> T | None:
        """The first thing that `look` finds, for as long as some part of this write may be about to arrive."""
        for pause_s in _PAUSES_S:
            if not self._is_due(version):
                return None
            await asyncio.sleep(pause_s)
            if found := await look():
                return found
        self._lagging_until = clock.now() + _LAGGING_S
        return None

    def _is_due(self, version: Version) -> bool:
        state = self._holder.state
        if not state or state.writer == self._site or clock.now() < self._lagging_until:
            return False
        return any(version > state.sites[self._site].marks.get(store, 0) for store in self._stores)
