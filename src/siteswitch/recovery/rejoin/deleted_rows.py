"""The deletes of adopted rows that this site never saw stand from the rejoin on, as those of any other key do.

A delete removes only the version that it saw, or an older one. So no row that this site has written since is deleted,
by a cascade either. The rest of a delete's transaction is applied with it, if the journal still names those rows and
none of them has changed. Whatever is not applied becomes a conflict.
"""

import logging
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

from siteswitch.guard.errors import ConditionFailed, GuardError, InvalidRequest, Overtaken
from siteswitch.guard.writes import Writer
from siteswitch.protocol.basis import tombstone_of
from siteswitch.protocol.findings import end, replayed
from siteswitch.protocol.holes import is_hole
from siteswitch.protocol.journal import Loss, State
from siteswitch.protocol.keys import Condition, Key, Revision, Write
from siteswitch.protocol.requests import replaying
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.means import repair_writer
from siteswitch.recovery.repair.rows import keep_rows
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import Fault
from siteswitch.site import Site
from siteswitch.stores.losses import pages_of_losses

log = logging.getLogger(__name__)
_PAGE = 500


class _Rewrite(NamedTuple):
    row: Revision
    over: Version
    """The head that it may replace, or 0."""


async def apply_deleted_rows(site: Site, state: State, transactions: Sequence[range]) -> None:
    """Once the voided writes are listed. `transactions` has the versions of each that is known to have deleted."""
    if not state.voids or len(site.stores.cells) > 1:  # Adopted tables need a single shard.
        return
    newest = await _newest_losses(site, max(below for _, below in state.voids))
    named = {version for versions in transactions for version in versions}
    wanted = [loss for loss in newest if loss.intent.deleted or loss.intent.version in named]
    left = {one.row.version: one for some in batches(wanted, _PAGE) for one in await _unchanged(site, some)}
    whole = [[left[v] for v in versions] for versions in transactions if all(v in left for v in versions)]
    await _apply(site, whole, left)
    # A row that others refer to can go only once they have.
    while await _apply(site, [[one] for one in left.values() if one.row.deleted], left):
        pass


async def _newest_losses(site: Site, below: Version) -> list[Loss]:
    """Of each adopted row."""
    newest: dict[Key, Loss] = {}
    for rows in (site.peer.rows[0], site.stores.rows[0]):
        async for losses in pages_of_losses(rows, _PAGE, below=below, unreleased=True):
            for loss in losses:
                if is_row(key := loss.intent.key) and newest.get(key, loss).intent.version <= loss.intent.version:
                    newest[key] = loss
    return sorted((loss for loss in newest.values() if not is_hole(loss.intent)), key=lambda loss: loss.intent.version)


async def _unchanged(site: Site, losses: Sequence[Loss]) -> list[_Rewrite]:
    """Those that committed, whose findings are open, and whose rows have no later write."""
    keys = [loss.intent.key for loss in losses]
    found = {loss.intent.version: tombstone_of(loss.intent) for loss in losses if loss.intent.deleted and loss.certain}
    found |= {row.version: row for stores in (site.stores, site.peer) for row in await stores.stranded(keys)}
    unended = {line.version for line in await site.stores.findings_of(keys, "open")}
    heads = {key: head.version for key, head in (await site.stores.heads(keys)).items()}
    rows = (found[version] for loss in losses if (version := loss.intent.version) in found and version in unended)
    return [_Rewrite(row, heads.get(row.key, 0)) for row in rows if heads.get(row.key, 0) < row.version]


async def _apply(site: Site, groups: list[list[_Rewrite]], left: dict[Version, _Rewrite]) -> bool:
    """Each group whole or not at all. It takes what it applies out of `left`, and says whether there was any."""

    async def together_or_halved(some: Sequence[list[_Rewrite]]) -> None:
        rows = dict(chain.from_iterable(some))
        try:
            await _write(site, writer, rows)
        except (ConditionFailed, InvalidRequest, Overtaken) as refusal:
            if len(some) == 1:
                log.warning("the delete of %s %r cannot be applied: %s", *some[0][0].row.key, refusal)
            for part in batches(some, (len(some) + 1) // 2) if len(some) > 1 else ():
                await together_or_halved(part)
        except GuardError as error:
            raise Fault(f"the deletes that {site.name} had missed could not be applied: {error}") from error
        else:
            applied = {left.pop(row.version).row.version for row in rows}
            lines = [f for f in await site.stores.findings_of([r.key for r in rows], "open") if f.version in applied]
            await site.stores.casebook.record([end(f, replayed(f.version)) for f in lines])

    before = len(left)
    for page in batches(groups, _PAGE):
        with repair_writer(site) as writer:
            await together_or_halved(page)
    return len(left) < before


async def _write(site: Site, writer: Writer, rows: dict[Revision, Version]) -> None:
    if site.stores.tables():
        await keep_rows(site, writer, rows, spare_later=True)
        return
    if len(rows) > 1:
        raise ConditionFailed("A store that has no tables takes one row at a time.")
    [(row, over)] = rows.items()
    await writer.write(Write(row, Condition(below=over + 1), replaying(row.version), row.version, basis=row.version))
