"""Keeps each conflict's stranded row and body whole at both sites, since it may wait for months."""

import math

from siteswitch.protocol.cases import Finding
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.replication.restore import restore_bodies
from siteswitch.replication.source import CellSource
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import regardless, together
from siteswitch.site import Site
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import Stores

_PAGE = 100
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
        after = None
        while page := await own.findings.findings(None, ["conflict"], after=after, limit=_PAGE, each=True):
            await _refill([self._site.stores, self._site.peer], page)
            after = page[-1].key, page[-1].operation
        self._looked[own.index] = stores, clock.now()


async def _refill(sites: list[Stores], conflicts: list[Finding]) -> None:
    cells = [stores.cell(conflicts[0].key) for stores in sites]
    versions, keys = {c.stranded or c.version for c in conflicts}, list(dict.fromkeys(c.key for c in conflicts))
    held = [{r.version: r for r in await cell.rows.stranded(keys) if r.version in versions} for cell in cells]
    revisions = held[0] | held[1]
    for stores, target, has, source in zip(sites, cells, held, reversed(cells), strict=True):
        # Where it is no loss, the row would join the live ones.
        lacking = await target.rows.lost(sorted(revisions.keys() - has.keys()))
        await target.rows.copy_in([revisions[loss.intent.version] for loss in lacking])
        await restore_bodies(CellSource(source), stores, target, list(revisions.values()), stranded=True)
