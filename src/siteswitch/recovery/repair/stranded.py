"""Settles the findings of lost writes: gathers the evidence, and does what `protocol/repair.py` decides.

A replay has the basis of the write that it repeats, so the database refuses it if the key has been written since.
"""

import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed
from siteswitch.guard.write.writes import Receipt
from siteswitch.payload import Payload
from siteswitch.protocol import lost_writes, repair
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import OPEN, WITHOUT_ITS_ROW, Ending, by_key, conflict_over, end, replayed
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head, Key, Revision, Write
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.protocol.operations import Failover
from siteswitch.protocol.originals import is_original
from siteswitch.protocol.repair import Evidence, Plan
from siteswitch.protocol.salvage import is_salvaged
from siteswitch.protocol.versions import Version, show
from siteswitch.protocol.voids import is_void
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.recovery.losses.salvage import salvage
from siteswitch.recovery.repair.means import Means, runs_of_rows
from siteswitch.recovery.repair.resends import list_overwritten
from siteswitch.replication.bodies import body_size
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.window import each_by_size
from siteswitch.site.acknowledgements import recalled, unacknowledged
from siteswitch.stores.base import Rows

Replay = Callable[[Plan], Awaitable[Ending | None]]
"""Returns None only if the sites that were asked have said that they lack the write's body. Any failure gives `OPEN` or
raises, so that nothing is given up for it."""

_AT_ONCE = 200


async def settle_lost(means: Means, findings: Sequence[Finding], replay: Replay) -> list[Finding]:
    """Those that have ended, in their new states. They are all of one cell."""
    if not findings:
        return []
    await expect_whole(means.site, cell := means.site.stores.cell(findings[0].key))
    losses: defaultdict[Key, dict[Version, Loss]] = defaultdict(dict)
    for loss in await cell.rows.losses_above([(key, 0) for key in by_key(findings)]):
        losses[loss.intent.key][loss.intent.version] = loss
    ended: list[Finding] = []

    def intents(of_key: list[Finding]) -> list[Intent]:
        return [losses[line.key][line.version].intent for line in of_key if line.version in losses[line.key]]

    async def settle_key(gathered: dict[Key, Evidence], of_key: list[Finding]) -> None:
        evidence = gathered[of_key[0].key]
        with contextlib.suppress(*FAULTS):
            if repair.needs_history(of_key, evidence):
                await _read_history(means, of_key[0].key, evidence)
            for finding in repair.in_turn(of_key, evidence):
                if (ending := await _carry_out(means, repair.decide(finding, evidence), replay)) == OPEN:
                    if repair.holds_up_the_rest(finding, evidence):
                        return
                    continue
                loss = evidence.losses.get(finding.version)
                if loss and loss.intent.request and evidence.is_voided(finding.version):
                    await list_overwritten(means.site, finding, loss.intent)
                ended.append(end(finding, ending))
                evidence.known.add(ended[-1])

    for run in runs_of_rows(by_key(findings).values(), intents):
        work = partial(settle_key, await _gather(means, [of_key[0].key for of_key in run], losses))
        await each_by_size(run, lambda of_key: max(map(body_size, intents(of_key)), default=0), work, _AT_ONCE)
    return ended


async def _gather(means: Means, keys: list[Key], losses: dict[Key, dict[Version, Loss]]) -> dict[Key, Evidence]:
    stores, rows = means.site.stores, means.site.stores.shard(keys[0])
    stranded = await means.stranded(keys)
    lines = await stores.findings_of(keys)
    unended = [line for line in lines if line.state == "open"]
    ends = {one.version: one for one in await rows.ends([version for key in keys for version in losses[key]])}
    voids, heads = await rows.voids(), await stores.heads(keys)
    if voids and not means.peer:
        unheld = (line for line in unended if line.version not in stranded.get(line.key, ()))
        lost = [losses[line.key][line.version].intent for line in unheld if line.version in losses[line.key]]
        await salvage(means.site, stores.cell(keys[0]), lost)
        stranded = await means.stranded(keys)
    parcels = {v: row for of_key in stranded.values() for v, row in of_key.items() if is_salvaged(row)}
    stranded = {key: {v: row for v, row in of_key.items() if v not in parcels} for key, of_key in stranded.items()}
    if voids and means.peer:
        voids = sorted({*voids, *await (theirs := means.peer.shard(keys[0])).voids()})
        # A revision of a release up to 0.5.0 has no request, and only the site that made it knows that.
        for loss in await theirs.lost([version for of_key in stranded.values() for version in of_key]):
            if loss.intent.request:
                losses[loss.intent.key][loss.intent.version] = loss
    doubted = [line for line in unended if line.finding == "maybe_lost"] if means.peer else []
    absent = [line for line in doubted if line.version not in stranded.get(line.key, ())]
    state = means.site.journal.state
    untold = await _unacknowledged_among(means, absent, voids)
    unrecorded = {line.operation for line in unended if line.is_loss and line.version not in losses[line.key]}
    voided = await _voided_among(means, unrecorded, voids) if voids and means.peer else set()
    known, with_peer = dossiers(lines), means.peer is not None
    lost = [losses[line.key][line.version].intent for line in unended if line.version in losses[line.key]]
    resent = await _resent(rows, lost, heads) if means.give_up else {}
    evidence = partial(Evidence, state, ends=ends, voids=voids, voided_failovers=voided, unacknowledged=untold)
    evidence = partial(evidence, parcels=parcels, resent=resent)
    return {
        key: evidence(heads.get(key), known[key], losses[key], stranded.get(key, {}), with_peer, means.give_up)
        for key in keys
    }


async def _resent(rows: Rows, lost: list[Intent], heads: dict[Key, Head]) -> dict[Version, Version]:
    """A request is remembered for two hours. Its revision has it for as long as that is kept."""
    passed = [put for put in lost if put.request and put.key in heads and put.version < heads[put.key].version]
    made = await rows.remembered([put.request for put in passed if put.request]) if passed else {}
    for key in {put.key: None for put in passed if put.request not in made}:
        made |= {one.request: one.version for one in await rows.history(key, data=False) if one.request}
    return {put.version: made[put.request] for put in passed if put.request and made.get(put.request, 0) > put.version}


async def _unacknowledged_among(
    means: Means, absent: list[Finding], voids: list[tuple[Version, Version]]
) -> set[Version]:
    """The other site may have run a void's rejoin, and been lost before its repair. It then has what that found."""
    site, puts, told_of = means.site, {line.version for line in absent}, set[Version]()
    if absent and voids and means.peer:
        told_of = await recalled(site.stores.shard(absent[0].key))
        if any(min(puts) < below and below not in told_of for _, below in voids):
            told_of |= await recalled(theirs := means.peer.shard(absent[0].key))
            puts -= {loss.intent.version for loss in await theirs.lost(sorted(puts)) if loss.certain}
    not_early = {line.version for line in absent if line.not_early}
    return await unacknowledged(site, site.journal.state, voids, puts, recalled_voids=told_of, not_early=not_early)


async def _voided_among(means: Means, operations: set[str], voids: list[tuple[Version, Version]]) -> set[str]:
    """The failovers that a later one knew nothing of."""
    found = [await means.site.stores.casebook.operation(id_) for id_ in sorted(operations)]
    failovers = (one for one in found if one and isinstance(one.order, Failover))
    return {one.id for one in failovers if is_void(voids, one.position)}


async def _read_history(means: Means, key: Key, evidence: Evidence) -> None:
    """It also looks for the bodies that lost rollbacks gave up. A resend returns one without changing the key."""
    rows = means.site.stores.shard(key)
    evidence.history = await rows.history(key, data=False)
    given_up = {one.version for line in evidence.known.open for one in repair.given_up(line.version, evidence)}
    revisions = [*await rows.revisions(sorted(given_up)), *(r for v, r in evidence.stranded.items() if v in given_up)]
    evidence.whole = {revision.version for revision in revisions if await means.body_of(revision)}


async def _carry_out(means: Means, decision: Ending | Plan, replay: Replay) -> Ending:
    if isinstance(decision, Ending):
        return decision
    revision = decision.write.revision
    async with means.turns[revision.body.store] if revision.body else contextlib.nullcontext():
        ending = await (_keep_as_conflict(means, revision) if decision.contested else replay(decision))
    return ending or decision.without_body


async def replay_write(means: Means, plan: Plan, *, in_bulk: bool = False) -> Ending | None:
    """`in_bulk`, where the stores' work counts for more than one key's wait, it spares them the doomed replays."""
    body = await means.body_of(revision := plan.write.revision)
    if revision.body and body is None:
        return None
    if not plan.overtaken and await means.noted_files.lacks_its_row(revision):
        return await _keep_as_conflict(means, revision, body, WITHOUT_ITS_ROW)
    try:
        receipt = await _write_over_original(means, plan.write, body, doubted=in_bulk and plan.overtaken)
    except ConditionFailed:
        if is_original(revision.data):
            return Ending(
                "restored", "it was only a copy of the adopted bucket's file, and the key has a later version"
            )
        if (current := await means.newest.submit(revision.key)) and lost_writes.is_same(revision, current):
            return Ending("restored", f"{show(current.version)} has written the same again")
        return await _keep_as_conflict(means, revision, body)
    return replayed(revision.version) if receipt else OPEN


async def _keep_as_conflict(
    means: Means, revision: Revision, body: Payload | None = None, why: str = ""
) -> Ending | None:
    stores = means.site.stores
    if revision.body:
        if (body := body or await means.body_of(revision)) is None:
            return None
        await stores.bodies[revision.body.store].put((revision.key, revision.version), body)
    await means.copies.submit(revision)
    return conflict_over(revision.version, why)


async def _write_over_original(means: Means, write: Write, body: Payload | None, *, doubted: bool) -> Receipt | None:
    """A key that has only been copied from its adopted bucket since is unchanged."""
    try:
        if doubted and not write.revision.deleted:  # The write path does this for a delete.
            await means.preview(write)
        return await means.write(write, body)
    except ConditionFailed:
        stores, key = means.site.stores, write.revision.key
        if (
            is_original(write.revision.data)
            or not (newest := await means.newest.submit(key))
            or not is_original(newest.data)
        ):
            raise
        copies = [revision.version for revision in await stores.shard(key).history(key) if is_original(revision.data)]
        return await means.write(replace(write, waived=(*write.waived, *copies)), body)
