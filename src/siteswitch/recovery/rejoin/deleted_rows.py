"""The deletes of adopted rows that this site never saw stand from the rejoin on, as those of any other key do.

A transaction may build on any before it. So the missed ones are replayed together, if none of their rows has changed
since. Otherwise only the deletes of unchanged rows are applied, and all else becomes a conflict. Either way nothing is
written but the missed rows themselves: a replay to which a cascade or a trigger would add anything is refused.
"""

import logging
from collections.abc import Sequence
from dataclasses import dataclass, field

from siteswitch.guard.errors import ConditionFailed, GuardError, InvalidRequest, Overtaken
from siteswitch.guard.writes import Writer
from siteswitch.protocol.basis import tombstone_of
from siteswitch.protocol.findings import end, replayed
from siteswitch.protocol.holes import is_hole
from siteswitch.protocol.journal import Loss, State
from siteswitch.protocol.keys import Condition, Key, Revision, Write
from siteswitch.protocol.requests import replaying
from siteswitch.protocol.transactions import DELETED_SINCE, is_row
from siteswitch.protocol.trust import Verified
from siteswitch.protocol.versions import Version
from siteswitch.recovery.repair.means import repair_writer
from siteswitch.recovery.repair.rows import keep_rows
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import Fault
from siteswitch.site import Site
from siteswitch.stores.losses import pages_of_losses

log = logging.getLogger(__name__)
_PAGE = 500
_MOST_REPLAYED = 20_000


@dataclass
class _Missed:
    """The writes of adopted rows that committed, and whose findings are open."""

    unchanged: dict[Revision, Version] = field(default_factory=dict)
    """In version order, those whose rows have no later write, each with its head. It has every such delete."""
    is_whole: bool = True
    """It has every other write too."""
    adds_rows: bool = False
    """One of them is of a row that this site does not have."""
    newest: dict[Key, Version] = field(default_factory=dict)


async def apply_deleted_rows(site: Site, state: State) -> None:
    """Once the voided writes are listed."""
    if not state.voids or len(site.stores.cells) > 1:  # Adopted tables need a single shard.
        return
    losses, missed = await _lost_rows(site, max(below for _, below in state.voids)), _Missed()
    for some in batches(losses, _PAGE) if any(loss.intent.deleted for loss in losses) else ():
        await _gather(site, some, missed)
    rows = missed.unchanged
    if not (deletes := [row for row in rows if row.deleted]) or await _lacks_rows(site):
        return
    bookmarks = await site.stores.rows[0].bookmarks() if missed.adds_rows else {}
    missed.is_whole &= not any(DELETED_SINCE.format(below) in bookmarks for _, below in state.voids)
    with repair_writer(site) as writer:

        async def replay(some: Sequence[Revision]) -> bool:
            return await _replay(site, writer, {row: rows[row] for row in some})

        async def refused_among(some: Sequence[Revision]) -> Sequence[Revision]:
            if len(some) <= _PAGE and await replay(some):
                return []
            half = len(some) // 2
            return [*await refused_among(some[:half]), *await refused_among(some[half:])] if half else some

        # The journal does not keep the order of a transaction's statements, on which a foreign key may insist.
        other_order = [*(row for row in rows if not row.deleted), *reversed(deletes)]
        if missed.is_whole and (await replay(list(rows)) or await replay(other_order)):
            return
        left: Sequence[Revision] = [row for row in deletes if row.version == missed.newest[row.key]]
        while left and len(left) > len(left := await refused_among(left)):
            pass  # A row that others refer to can go only once they have.


async def _lacks_rows(site: Site) -> bool:
    """A restored database takes no transaction until it is whole, for which it may need this very rejoin to end."""
    record, tables = await site.stores.rows[0].record(), site.stores.tables()
    is_verified = isinstance(record.state("rows", site.journal.tip.start), Verified)
    return not is_verified or bool(tables and (await tables.standing()).gaps)


async def _lost_rows(site: Site, below: Version) -> list[Loss]:
    found: dict[Version, Loss] = {}
    for rows in (site.peer.rows[0], site.stores.rows[0]):
        async for losses in pages_of_losses(rows, _PAGE, below=below, unreleased=True):
            found |= {one.intent.version: one for one in losses if is_row(one.intent.key) and not is_hole(one.intent)}
    return [found[version] for version in sorted(found)]


async def _gather(site: Site, losses: Sequence[Loss], missed: _Missed) -> None:
    keys = list({loss.intent.key: None for loss in losses})
    found = {loss.intent.version: tombstone_of(loss.intent) for loss in losses if loss.intent.deleted and loss.certain}
    found |= {row.version: row for stores in (site.stores, site.peer) for row in await stores.stranded(keys)}
    unended = {line.version for line in await site.stores.findings_of(keys, "open")}
    here = await site.stores.heads(keys)
    heads = {key: head.version for key, head in here.items()}
    for loss in losses:
        key, version = loss.intent.key, loss.intent.version
        if version in unended and ((row := found.get(version)) or loss.certain):
            missed.newest[key], head = version, heads.get(key, 0)
            if row and head < version and (row.deleted or len(missed.unchanged) < _MOST_REPLAYED):
                missed.unchanged[row] = head
                missed.adds_rows |= not row.deleted and (key not in here or here[key].deleted)
            else:
                missed.is_whole = False


async def _replay(site: Site, writer: Writer, rows: dict[Revision, Version]) -> bool:
    """All of them or none."""
    try:
        await _write(site, writer, rows)
    except (ConditionFailed, InvalidRequest, Overtaken) as refusal:
        if len(rows) == 1:
            log.warning("the delete of %s %r cannot be applied: %s", *next(iter(rows)).key, refusal)
        return False
    except GuardError as error:
        raise Fault(f"the deletes that {site.name} had missed could not be applied: {error}") from error
    for some in batches(list(rows), _PAGE):
        applied = {row.version for row in some}
        lines = await site.stores.findings_of(list({row.key: None for row in some}), "open")
        await site.stores.casebook.record([end(f, replayed(f.version)) for f in lines if f.version in applied])
    return True


async def _write(site: Site, writer: Writer, rows: dict[Revision, Version]) -> None:
    if site.stores.tables():
        await keep_rows(site, writer, rows, exactly=True)
        return
    if len(rows) > 1:
        raise ConditionFailed("A store that has no tables takes one row at a time.")
    [(row, over)] = rows.items()
    await writer.write(Write(row, Condition(below=over + 1), replaying(row.version), row.version, basis=row.version))
