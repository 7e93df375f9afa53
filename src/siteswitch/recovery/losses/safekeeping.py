"""Keeps each conflict's stranded row and body whole at both sites, since it may wait for months."""

import math

from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.replication.conflicts import copy_conflicts
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import regardless, together
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_SCRUB_S = 3600.0


class Safekeeper:
    """It looks whenever a store may have lost something, and reads them all once an hour."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._looked: dict[int, tuple[object, float]] = {}

    async def look(self) -> None:
        site = self._site
        if site.journal.state.sites[site.peer_name].standing == "member":
            await regardless(map(self._look_in, site.stores.cells, site.peer.cells))

    async def _look_in(self, own: Cell, theirs: Cell) -> None:
        if not await own.findings.conflicts():
            return
        records = await together(expect_whole(self._site, cell) for cell in (own, theirs))
        stores = [(record.life, record.incarnations) for record in records]
        seen, at = self._looked.get(own.index, (None, -math.inf))
        if seen == stores and clock.now() - at < _SCRUB_S:
            return
        await copy_conflicts(own, theirs, self._site.stores, own.bodies)
        await copy_conflicts(own, own, self._site.peer, own.bodies)
        self._looked[own.index] = stores, clock.now()
