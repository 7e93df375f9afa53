"""Brings the old site back as the standby. A controller runs it at the writing site."""

import asyncio
import contextlib
from functools import partial
from itertools import product

from siteswitch.operations.peer import UNREACHABLE_S, await_peer, usable_peer
from siteswitch.operations.reconcile import as_writer, reconcile
from siteswitch.operations.repair import Repairs, count_in_state
from siteswitch.operations.run import Ended, Run
from siteswitch.protocol import cases
from siteswitch.protocol.journal import Intent, Loss, State
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.recovery.report.examine import finding_of
from siteswitch.replication.bodies import intents_of, missing_bodies
from siteswitch.replication.source import CellSource
from siteswitch.replication.tombstones import lose
from siteswitch.replication.transfer import Wanted, copy
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import each
from siteswitch.stores.base import Rows
from siteswitch.stores.losses import pages_of_losses

_PAGE = 1_000
_LOSSES_PAGE = 20_000


async def rejoin(run: Run, order: cases.Rejoin) -> Ended:
    site = run.site
    run.step(cases.CHECK)
    state = await as_writer(run)
    if order.site == site.name:
        return Ended("done", f"{site.name} is the writer, so it has nothing to rejoin.")
    if not await site.journal.changed.until(lambda: run.colleagues.reachable(order.site), UNREACHABLE_S):
        return Ended("refused", f"{order.site} does not answer.", "Start it, then run the same command again.")
    repairs = Repairs(run)
    if not order.dry_run:
        joined = state.sites[order.site].standing == "member"
        # Its auditors now follow the journal, whose losses make them set each stranded write aside as they undo it.
        run.step(cases.SAVE)
        version = await run.set_peer_standing("member" if joined else "rejoining", state)
        admitting = asyncio.create_task(_admit(run, state, version))
        try:
            # Otherwise `_admit` has yet to settle which writes are lost, and what lies beneath them.
            if not state.voids and not state.sites[order.site].overcollected:
                await _repair_early(run, version, repairs)
            run.step("catch up")
            await admitting
        finally:
            admitting.cancel()
            await asyncio.gather(admitting, return_exceptions=True)
    return await reconcile(run, cases.Reconcile(dry_run=order.dry_run), repairs)


async def _repair_early(run: Run, version: Version, repairs: Repairs) -> None:
    """A repair needs only the old site's stranded writes, so it need not wait for that site to catch up."""
    await await_peer(run, version, ("tombstones",), patient=True)
    with contextlib.suppress(*FAULTS):
        if await count_in_state(run.site, "open") and await usable_peer(run, ("member", "rejoining")):
            await repairs.repair_all(with_peer=True)


async def _admit(run: Run, state: State, version: Version) -> None:
    """Let the old site serve, once it holds everything up to this version."""
    site = run.site
    await await_peer(run, version, patient=True)
    await _report_voided(run, state)
    await _accept_disputed(run, state)
    if state.sites[site.peer_name].overcollected:
        await _return_collected(run)
    await site.journal.await_cleared(await run.set_peer_standing("member", state), state.voters, 10)


async def _report_voided(run: Run, state: State) -> None:
    """List what the old site wrote alone, which the failover's report could not know."""
    stores = run.site.stores
    for rows, (after, below) in product(run.site.peer.rows, state.voids):
        async for voided in pages_of_losses(rows, _PAGE, after=after, below=below, unreleased=True):
            listed = await stores.findings_of([loss.intent.key for loss in voided])
            known = {(finding.key, finding.version) for finding in listed}
            unlisted = [loss for loss in voided if (loss.intent.key, loss.intent.version) not in known]
            await stores.casebook.record([finding_of(loss, state.operation) for loss in unlisted])


async def _accept_disputed(run: Run, state: State) -> None:
    """The old site may have declared writes lost in a failover that has since been voided, and this site kept them.

    It will never take those versions back, so they are set aside here too, and replayed under new ones.
    """
    site = run.site
    for own, theirs in zip(site.stores.rows, site.peer.rows, strict=True) if state.voids else ():
        async for losses in pages_of_losses(theirs, _LOSSES_PAGE):
            kept = {revision.version for revision in await own.revisions([loss.intent.version for loss in losses])}
            intents = [loss.intent for loss in losses if loss.intent.version in kept]
            if disputed := await each(intents, partial(_as_loss, own, kept), at_once=8):
                await site.stores.casebook.record([finding_of(d, state.operation) for d in disputed if not d.moot])
                await lose(site, disputed)


async def _as_loss(rows: Rows, disputed: set[Version], intent: Intent) -> Loss:
    """It needs no line if its own epoch replaced it with a write that stays."""
    later = {revision.version for revision in await rows.history(intent.key) if revision.version > intent.version}
    return Loss(intent, certain=True, moot=any(epoch_of(v) == epoch_of(intent.version) for v in later - disputed))


async def _return_collected(run: Run) -> None:
    """Undoing a lost write uncovers the revision beneath it, which the old site must have before it serves."""
    site = run.site
    for own, theirs in zip(site.stores.cells, site.peer.cells, strict=True):
        async for losses in pages_of_losses(theirs.rows, _PAGE):
            lost = {loss.intent.key: loss.intent.version for loss in losses}
            beneath = [h for h in (await site.stores.heads(lost)).values() if h.version < lost[h.key] and not h.deleted]
            wanted = [Wanted.row(head) for head in beneath]
            for store in theirs.bodies:
                missing = await missing_bodies(site.peer, store, intents_of(beneath, store))
                wanted += [Wanted.body(intent, replace=True) for intent in missing]
            await copy(CellSource(own), theirs, wanted)
