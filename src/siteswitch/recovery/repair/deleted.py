"""Ends, unasked, the findings of lost writes whose keys have been deleted since and whose rows no site has.

An open finding keeps its write's body, and a delete must remove that. The repair's own rules decide.
"""

from functools import partial

from siteswitch.protocol.findings import OPEN, Ending
from siteswitch.protocol.keys import Key
from siteswitch.protocol.repair import Plan
from siteswitch.protocol.transactions import is_row
from siteswitch.recovery.repair.dangling import make_whole
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.recovery.repair.page import repair_page
from siteswitch.replication.trust.watermarks import has_set_aside
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_PAGE = 2_000


class DeletedLosses:
    def __init__(self, site: Site, cell: Cell) -> None:
        self._site, self._cell = site, cell
        self._after: tuple[Key, str] | None = None

    async def look(self) -> None:
        """At the next page of open findings. Call it at the writer, while the other site is a member."""
        site, cell, journal = self._site, self._cell, self._site.journal
        move = journal.state.operation
        page = await cell.findings.findings(None, ["open"], after=self._after, limit=_PAGE, each=True)
        self._after = (page[-1].key, page[-1].operation) if len(page) >= _PAGE else None
        lost = [finding for finding in page if finding.is_loss and not is_row(finding.key)]
        heads = await site.stores.heads(finding.key for finding in lost)
        if not (deleted := [f for f in lost if f.key in heads and f.version < heads[f.key].last_delete]):
            return
        with repair_writer(site) as writer:
            means = Means(site, writer, site.peer)
            # A stranded row becomes a conflict, which keeps its body for the operator.
            stranded = await means.stranded({finding.key: None for finding in deleted})
            if not (deleted := [finding for finding in deleted if finding.key not in stranded]):
                return
            # The findings of a later failover reach this site too, and it must not judge them.
            if not journal.decisive(await journal.survey()) or journal.state.operation != move:
                return
            if await has_set_aside(site, cell.index, journal.tip.last):
                repaired = await repair_page(means, _no_replay, partial(make_whole, means), deleted)
                await cell.findings.record([*repaired.ended, *(one.finding for one in repaired.listing)])


async def _no_replay(_: Plan) -> Ending:
    return OPEN
