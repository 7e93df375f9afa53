"""Settles the findings of adopted tables. It replays no transaction: by now one might be unable to commit.

One that a failover left out was acknowledged to nobody, and is dropped. A hole is filled. Any other stranded row
is kept as a conflict.
"""

from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from siteswitch.adoption.connections import transactions
from siteswitch.adoption.connections.carrying import Transactions
from siteswitch.guard.errors import ConditionFailed
from siteswitch.guard.write.writes import Writer
from siteswitch.protocol.cases import Finding, newest_by_key
from siteswitch.protocol.findings import OPEN, Ending, conflict_over, end
from siteswitch.protocol.holes import is_hole
from siteswitch.protocol.journal import Loss
from siteswitch.protocol.keys import Revision
from siteswitch.protocol.repair import Plan
from siteswitch.protocol.transactions import LEFT_OUT, is_left_out
from siteswitch.protocol.versions import Version
from siteswitch.protocol.voids import is_void
from siteswitch.recovery.repair.dangling import Mended
from siteswitch.recovery.repair.means import Means
from siteswitch.recovery.repair.missed_rows import expect_no_other_conflict
from siteswitch.recovery.repair.page import Repaired, repair_page
from siteswitch.recovery.repair.stranded import replay_write
from siteswitch.replication.losses import set_aside
from siteswitch.site import Site
from siteswitch.stores.base import NotSent

_WRITE_S, _ROW_S = 60.0, 0.01


async def repair_rows(means: Means, findings: list[Finding]) -> Repaired:
    site, tables = means.site, means.site.stores.tables()
    unfilled = (await tables.standing()).unfilled if tables else frozenset()
    # A failover that too few places answered may have missed a transaction's fate.
    voids = await site.stores.rows[0].voids()
    doubted = max((below for _, below in voids), default=0)
    losses = await site.stores.lost((f.key, f.version) for f in findings if f.is_loss and f.version > doubted)
    kept = await _beyond_undoing(means, unfilled)
    dropped = {loss.intent.version for loss in losses if is_left_out(loss) and loss.intent.key[0] not in kept}
    ended = [end(f, Ending("removed", LEFT_OUT)) for f in findings if f.version in dropped]
    others = [finding for finding in findings if finding.version not in dropped]
    ended = ended if means.peer or means.give_up else []
    await site.stores.casebook.record(ended)  # The writes beneath them wait for that.
    repaired = await repair_page(means, partial(_settle, means, unfilled, voids), partial(_unplaced, means), others)
    return Repaired(ended + repaired.ended)


async def _beyond_undoing(means: Means, unfilled: frozenset[str]) -> frozenset[str]:
    """The unfilled tables in which the old site may not have had a row's earlier form to go back to.

    It has them in `befores`, unless an earlier release began the first copy, or else in revisions once that has ended.
    """
    own, theirs = means.site.stores.tables(), means.peer and means.peer.tables()
    if not (unfilled and own and theirs and await theirs.is_upgraded()):
        return unfilled
    here, there = await own.adopted(), await theirs.adopted()
    return frozenset(
        kind
        for kind in unfilled
        if kind not in there or (there[kind].copied and not (kind in here and here[kind].copied))
    )


async def _settle(
    means: Means,
    unfilled: frozenset[str],
    voids: list[tuple[Version, Version]],
    plan: Plan,
) -> Ending | None:
    """A row that `adopt` copied is no transaction. And a table that is still being filled has taken no writes here,
    while the stranded row may be the only form that the harness has of it."""
    revision, intent = plan.write.revision, plan.intent
    if is_hole(intent):
        return await _fill(means, plan)
    voided = is_void(voids, revision.version)
    if revision.key[0] in unfilled or not (intent.part or voided):
        return await replay_write(means, plan)
    if revision.deleted:  # A void range lets a tombstone in.
        await set_aside(means.site.stores, [Loss(replace(intent, deleted=True), certain=True)])
    await means.site.stores.copy_in([revision])
    return conflict_over(revision.version, "its transaction did not reach this site")


async def _fill(means: Means, plan: Plan) -> Ending | None:
    """The tables have taken no commit since the row was lost, so whatever is above it had seen it."""
    stores, key, revision = means.site.stores, plan.intent.key, plan.write.revision
    others = await stores.lost((key, line.version) for line in await stores.findings_of([key], "open"))
    head = (await stores.heads([key])).get(key)
    if (head and head.version > revision.version) or any(
        is_hole(other.intent) and other.intent.version > revision.version for other in others
    ):
        return Ending("restored", "its row is at this version or a later one")
    return await replay_write(means, plan)


async def _unplaced(means: Means, findings: Sequence[Finding], _at_peer: bool) -> Mended:
    tables, found_at = means.site.stores.tables(), newest_by_key(findings)
    if tables and means.give_up and found_at.keys() & await tables.unplaced():
        await tables.call("waive", timeout_s=_WRITE_S)
    unplaced = found_at.keys() & await tables.unplaced() if tables and found_at else ()
    return Mended(
        dict.fromkeys(unplaced, Ending("given_up", "its table cannot take it") if means.give_up else OPEN), {}
    )


async def keep_rows(site: Site, writer: Writer, rows: Mapping[Revision, Version]) -> None:
    """Writes each stranded row over that version, in one transaction. It does so as an application would, so the
    constraints and triggers apply."""
    tables, journal = site.stores.tables(), Transactions(site, writer)
    assert tables
    try:
        async with tables.database.session(_WRITE_S + len(rows) * _ROW_S) as connection:
            await transactions.begin(connection)
            kept = [(*row.key, b"" if row.deleted else row.data, over) for row, over in rows.items()]
            await connection.execute("SELECT siteswitch_tables.rewrite_all($1, $2, $3, $4)", *zip(*kept, strict=True))
            await expect_no_other_conflict(site, connection, [row.key for row in rows])
            await transactions.commit(connection, lambda step: step(journal))
    except NotSent as error:
        raise ConditionFailed(str(error)) from error
