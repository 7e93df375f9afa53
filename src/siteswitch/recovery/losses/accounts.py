"""Every loss has a finding until it has an end, and its stranded write stays until then.

The findings live in a database that can go backwards, while the losses come back from the journal and the other site.
So a loss that has neither is listed again. Silence never settles one.
"""

import asyncio
import time
from bisect import bisect_right
from collections.abc import Sequence

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.findings import UNSETTLED, by_key, end
from siteswitch.protocol.journal import Loss
from siteswitch.protocol.keys import Key
from siteswitch.protocol.lost_writes import REPLACED, dossiers, is_moot, newest_by_epoch, replacement
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.operations import Failover, Operation
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.trust import Record, Verified, recorded_through
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version, epoch_of
from siteswitch.protocol.voids import is_void
from siteswitch.replication.evict import evicting_or_distrusting
from siteswitch.replication.losses import doubt_lost, finding_of, record_findings
from siteswitch.replication.trust import watch
from siteswitch.replication.trust.watermarks import NO_HEADWAY_S, has_set_aside
from siteswitch.runtime import clock
from siteswitch.runtime.faults import Fault
from siteswitch.site import Site
from siteswitch.site.losses import pages_of_losses
from siteswitch.stores.base import Rows, StoreError
from siteswitch.stores.cell import Cell

_PAGE = 5_000


async def expect_whole(site: Site, cell: Cell) -> Record:
    """A database that has gone backwards has forgotten its losses and their findings too."""
    record = await watch.admitted(site, cell)
    if not isinstance(record.state("rows", site.journal.tip.start), Verified):
        raise StoreError(f"the database of {shard_name(cell.index)} has gone backwards, and is not yet whole")
    return record


async def recall_failover(site: Site) -> None:
    """Only a failover fences a site. If its record is gone, this one stands in until the other site's copy comes."""
    state, casebook = site.journal.state, site.stores.casebook
    fenced = state.writer == site.name and state.sites[site.peer_name].standing == "fenced"
    if fenced and not state.failover and not await casebook.operation(state.operation):
        doubt = f"{site.name}'s database has lost its record, so only what is still wrong is listed again"
        failover = Operation(state.operation, Failover(site.name), "", time.time(), outcome="needs_attention")
        failover.reason, failover.report, failover.doubt = f"The report is incomplete: {doubt}.", failover.id, doubt
        failover.epoch, failover.writer = state.epoch, site.name
        failover.move_to(state.opened)
        failover.complete = failover.stores_verified = False
        await casebook.save(failover)


async def list_losses(site: Site, cell: Cell, rows: Rows, *, with_peer: bool, voided: bool = False) -> None:
    """Those of either site's shard of the cell. It runs at the writer, once the other site's findings have been fetched
    if they can be.

    Rows that a failover could not know of trickle in ahead of their history's deletes. So until the other site
    has rejoined they are left out. Its rejoin asks for those alone, with `voided`.
    """
    shards = [cell.rows, *([site.peer.rows[cell.index]] if with_peer else [])]
    state = site.journal.state
    if voided and not recorded_through((await watch.admitted(site, cell)).state("rows", site.journal.tip.start)):
        return  # Its full copy waits for the other site to be a member, and they are listed after that.
    voids = state.voids if voided or state.sites[site.peer_name].standing != "member" else ()
    async for page in pages_of_losses(rows, _PAGE, unreleased=True):
        losses = [loss for loss in page if is_void(voids, loss.intent.version) == voided]
        if losses := await _unlisted(site, losses, shards):
            await expect_whole(site, cell)
            await _await_moot(site, cell, rows)
            await _list(site, cell, rows, await _unlisted(site, losses, shards))


async def _unlisted(site: Site, losses: list[Loss], shards: Sequence[Rows]) -> list[Loss]:
    known = dossiers(await site.stores.findings_of(list({loss.intent.key: None for loss in losses})))
    losses = [loss for loss in losses if not known[loss.intent.key].of_write(loss.intent.version)]
    for rows in shards if losses else ():
        ended = {one.version for one in await rows.ends([loss.intent.version for loss in losses])}
        losses = [loss for loss in losses if loss.intent.version not in ended]
    return losses


async def _await_moot(site: Site, cell: Cell, rows: Rows) -> None:
    """The journal may yet say that a loss does not matter, and a failover's report lists its own."""
    journal = site.journal
    await journal.survey()
    last, deadline = journal.tip.last, clock.now() + NO_HEADWAY_S
    if journal.state.writer != site.name or not journal.state.is_promoted(cell.index):
        raise Fault("a move is under way")
    if rows is not cell.rows and not await has_set_aside(site, cell.index, last):
        raise Fault(f"{site.peer_name} is not catching up on its lost writes")
    while min((await cell.rows.marks())["tombstones"]) < last:
        if clock.now() > deadline:
            raise Fault(f"{site.name}'s auditors are not catching up on its lost writes")
        await asyncio.sleep(0.05)


async def _list(site: Site, cell: Cell, rows: Rows, losses: list[Loss]) -> None:
    state, keys = site.journal.state, list({loss.intent.key: None for loss in losses})
    lines = [line for line in await site.stores.findings_of(keys) if line.is_loss and line.operation != DAMAGE]
    known, arrived = by_key(sorted(lines, key=lambda line: line.version)), await _arrived(cell, losses)
    # An auditor of a release up to 0.4.0 records no end for a moot loss. After a restore the epoch shows nothing.
    restored = max(one.rolled_back for one in state.sites.values())
    peer, move = state.sites[site.peer_name], await site.stores.casebook.operation(state.operation)
    # A restore may have taken the move's record. The journal still shows a failover since the other site last wrote.
    journaled = any(opened > peer.wrote_until for opened in state.failovers[1:])
    lost_through = peer.wrote_until if (isinstance(move.order, Failover) if move else journaled) else 0
    findings, moot, voids = [], [], await cell.rows.voids()
    for loss in losses:
        key, version = loss.intent.key, loss.intent.version
        if version > restored and is_moot(version, arrived.get(key, {})):
            moot.append(REPLACED.of(version))
        elif line := _covering(version, known.get(key, ())):
            ending = replacement(finding := finding_of(loss, line.operation), [line], state, voids, found=False)
            findings.append(end(finding, ending) if ending else finding)
        else:
            failed_over = version <= lost_through or is_void(state.voids, version)
            findings.append(finding_of(loss, state.operation if failed_over else DAMAGE))
    await _withhold(site, losses)
    await record_findings(site.stores, findings)
    await rows.release(moot)


async def _withhold(site: Site, losses: list[Loss]) -> None:
    """No cache serves a key's older version once its loss is listed. A write that the other site made unseen is set
    aside as its row arrives, with no entry in the journal, and so no auditor evicts it."""
    voids = site.journal.state.voids
    unseen = [loss for loss in losses if is_void(voids, loss.intent.version) and not is_row(loss.intent.key)]
    async with evicting_or_distrusting(site) as evict:
        await evict([(loss.intent.key, NEWER_THAN_ANY) for loss in unseen])
    await doubt_lost(site, unseen)


async def _arrived(cell: Cell, losses: list[Loss]) -> dict[Key, dict[int, Version]]:
    """The newest write of each epoch, for the keys that have one above a loss."""
    _, heads = await cell.rows.heads(list({loss.intent.key: None for loss in losses}))
    intents = (loss.intent for loss in losses if loss.intent.key in heads)
    arrived = {}
    for key in dict.fromkeys(intent.key for intent in intents if intent.version < heads[intent.key].version):
        history = await cell.rows.history(key, data=False)
        arrived[key] = newest_by_epoch(r.version for r in history if not (r.deleted and r.conditional))
    return arrived


def _covering(version: Version, known: Sequence[Finding]) -> Finding | None:
    """Up to 0.4.0 a failover recorded only the newest of a key's lost writes. `known` is in version order."""
    index = bisect_right(known, version, key=lambda line: line.version)
    line = known[index] if index < len(known) else None
    return line if line and (line.state in UNSETTLED or epoch_of(line.version) == epoch_of(version)) else None
