"""Keeps each conflict's stranded row and body whole at both sites, since it may wait for months."""

import math
from itertools import permutations

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Revision
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.replication.source import CellSource
from siteswitch.replication.transfer import Wanted, copy
from siteswitch.runtime import clock
from siteswitch.runtime.tasks import regardless, together
from siteswitch.site import Site
from siteswitch.stores.cell import Cell
from siteswitch.stores.wholeness import flaws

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
            await _refill([own, theirs], page)
            after = page[-1].key, page[-1].operation
        self._looked[own.index] = stores, clock.now()


async def _refill(cells: list[Cell], conflicts: list[Finding]) -> None:
    versions, keys = {c.stranded or c.version for c in conflicts}, list(dict.fromkeys(c.key for c in conflicts))
    held = [{r.version: r for r in await cell.rows.stranded(keys) if r.version in versions} for cell in cells]
    revisions = held[0] | held[1]
    for (target, has), (source, _) in permutations(zip(cells, held, strict=True)):
        # Where it is no loss, the row would join the live ones.
        lacking = await target.rows.lost(sorted(revisions.keys() - has.keys()))
        await target.rows.copy_in([revisions[loss.intent.version] for loss in lacking])
        for store, bodies in target.bodies.items():
            stored: list[Revision] = [r for r in revisions.values() if r.body and r.body.store == store]
            wanted = [Wanted.body(revisions[version], replace=True) for version in await flaws(bodies, stored)]
            await copy(CellSource(source), target, wanted)
