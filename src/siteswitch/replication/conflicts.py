"""Copies conflicts between the sites. No journal entry names them, and their writes may have been acknowledged."""

from collections.abc import Container

from siteswitch.replication.restore import restore_bodies
from siteswitch.replication.source import CellSource
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import Stores

_PAGE = 100


async def copy_conflicts(listed_in: Cell, source: Cell, stores: Stores, body_stores: Container[str]) -> None:
    """Gives these stores the stranded rows that the source has of those conflicts, with their bodies of those kinds."""
    target, after = stores.cells[source.index], None
    while page := await listed_in.findings.findings(None, ["conflict"], after=after, limit=_PAGE, each=True):
        versions, keys = {c.stranded or c.version for c in page}, list(dict.fromkeys(c.key for c in page))
        theirs, own = [
            {row.version: row for row in await cell.rows.stranded(keys) if row.version in versions}
            for cell in (source, target)
        ]
        # Where it is no loss, the row would join the live ones.
        lacking = await target.rows.lost(sorted(theirs.keys() - own.keys()))
        await target.rows.copy_in([theirs[loss.intent.version] for loss in lacking])
        rows = [row for row in (own | theirs).values() if row.body and row.body.store in body_stores]
        await restore_bodies(CellSource(source), stores, target, rows, stranded=True)
        after = page[-1].key, page[-1].operation
