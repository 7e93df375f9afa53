"""Settles the findings of lost writes.

A stranded write is replayed only if its key has not changed, which the row transaction itself checks. Nothing here
overwrites a newer write or crosses a delete.
"""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed
from siteswitch.guard.writes import Receipt
from siteswitch.payload import Payload
from siteswitch.protocol import lost_writes
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import OPEN, End, Ending, by_key, conflict_over, end
from siteswitch.protocol.journal import Intent, Loss, State
from siteswitch.protocol.keys import Condition, Head, Key, Revision, Write
from siteswitch.protocol.lost_writes import DELETED, GIVEN_UP, OVERRULED, Case, Dossier, dossiers
from siteswitch.protocol.operations import Failover
from siteswitch.protocol.originals import is_original
from siteswitch.protocol.requests import giving_up, request_for
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version, show
from siteswitch.recovery.losses.accounts import expect_whole
from siteswitch.recovery.repair.means import Means, runs_of_rows
from siteswitch.recovery.repair.resends import list_overwritten
from siteswitch.replication.bodies import body_size
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.window import each_by_size
from siteswitch.site.acknowledgements import unacknowledged

Replay = Callable[[Revision, Intent], Awaitable[Ending | None]]
"""Takes a stranded write and its intent. None only if the sites that were asked have said that they lack its body. Any
failure gives `OPEN` or raises, so that nothing is given up for it."""

_AT_ONCE = 200


@dataclass
class _Evidence:
    """What the sites hold of some keys of one cell."""

    state: State
    voids: list[tuple[Version, Version]]
    losses: dict[Version, Loss]
    ends: dict[Version, End]
    stranded: dict[Key, dict[Version, Revision]]
    known: dict[Key, Dossier]
    open: dict[Key, list[Finding]]
    heads: dict[Key, Head]
    unacknowledged: set[Version]
    voided_failovers: set[str]


async def settle_lost(means: Means, findings: Sequence[Finding], replay: Replay) -> list[Finding]:
    """Those that have ended, in their new states. They are all of one cell."""
    if not findings:
        return []
    await expect_whole(means.site, cell := means.site.stores.cell(findings[0].key))
    losses = {loss.intent.version: loss for loss in await cell.rows.lost([finding.version for finding in findings])}
    ended: list[Finding] = []

    def intents(of_key: list[Finding]) -> list[Intent]:
        return [losses[finding.version].intent for finding in of_key if finding.version in losses]

    async def settle_key(evidence: _Evidence, of_key: list[Finding]) -> None:
        key, ours = of_key[0].key, {finding.identity for finding in of_key}
        others = (line for line in evidence.open.get(key, ()) if line.is_loss and line.identity not in ours)
        waits_below = max((line.version for line in others), default=0)
        with contextlib.suppress(*FAULTS):
            for finding in sorted(of_key, key=lambda finding: -finding.version):
                if finding.version < waits_below:
                    return
                if (ending := await _settle(means, finding, evidence, replay)) == OPEN:
                    if means.peer and _is_nowhere(finding, evidence):
                        continue
                    return
                loss = evidence.losses.get(finding.version)
                if loss and loss.intent.request and _is_voided(finding.version, evidence):
                    await list_overwritten(means.site, finding, loss.intent)
                ended.append(end(finding, ending))
                evidence.known[key].add(ended[-1])

    for run in runs_of_rows(by_key(findings).values(), intents):
        work = partial(settle_key, await _gather(means, [of_key[0].key for of_key in run], losses))
        await each_by_size(run, lambda of_key: max(map(body_size, intents(of_key)), default=0), work, _AT_ONCE)
    return ended


async def _gather(means: Means, keys: list[Key], losses: dict[Version, Loss]) -> _Evidence:
    stores, rows = means.site.stores, means.site.stores.shard(keys[0])
    stranded = await means.stranded(keys)
    others = [version for of_key in stranded.values() for version in of_key if version not in losses]
    losses = losses | {loss.intent.version: loss for loss in await rows.lost(others)}
    known = await stores.findings_of(keys)
    unended = [line for line in known if line.state == "open"]
    ends = {one.version: one for one in await rows.ends([line.version for line in unended])}
    voids, heads = await rows.voids(), await stores.heads(keys)
    if voids and means.peer:
        voids = sorted({*voids, *await (theirs := means.peer.shard(keys[0])).voids()})
        # Only the site that made a voided write knows its request.
        asked = [version for of_key in stranded.values() for version in of_key]
        losses |= {loss.intent.version: loss for loss in await theirs.lost(asked) if loss.intent.request}
    doubted = [line for line in unended if line.finding == "maybe_lost"] if means.peer else []
    absent = {f.version for f in doubted if f.version not in stranded.get(f.key, ())}
    state = means.site.journal.state
    untold = await unacknowledged(means.site, state, voids, absent)
    unrecorded = {line.operation for line in unended if line.is_loss and line.version not in losses}
    voided = await _voided_among(means, unrecorded, voids) if voids and means.peer else set()
    return _Evidence(state, voids, losses, ends, stranded, dossiers(known), by_key(unended), heads, untold, voided)


async def _voided_among(means: Means, operations: set[str], voids: list[tuple[Version, Version]]) -> set[str]:
    """The failovers that a later one knew nothing of."""
    found = [await means.site.stores.casebook.operation(id_) for id_ in sorted(operations)]
    failovers = (one for one in found if one and isinstance(one.order, Failover))
    return {one.id for one in failovers if any(above < one.position < below for above, below in voids)}


async def _settle(means: Means, finding: Finding, evidence: _Evidence, replay: Replay) -> Ending:
    key, version, known = finding.key, finding.version, evidence.known[finding.key]
    loss, revision = evidence.losses.get(version), evidence.stranded.get(key, {}).get(version)
    case = Case(finding, loss, revision, evidence.heads.get(key), known.end_of(version) or evidence.ends.get(version))
    later = known.found_after(version, evidence.state)
    replaced = lost_writes.replacement(finding, later, evidence.state, evidence.voids, found=bool(revision))
    if ending := lost_writes.ended_already(case) or replaced:
        return ending
    if lost_writes.was_deleted_unseen(case, evidence.voids):
        return DELETED
    if ending := await _refilled_over(means, case):
        return ending
    if loss and any(loss.intent.request == request_for("resolve", conflict) for conflict in known.discarded):
        return OVERRULED
    unshared = finding.operation in evidence.voided_failovers and not _is_voided(version, evidence)
    if unshared and (ending := lost_writes.never_lost_here(case)):
        return ending
    with_peer = means.peer is not None
    untold = version in evidence.unacknowledged
    if not revision and (
        ending := lost_writes.with_nothing_stranded(case, unacknowledged=untold, state=evidence.state)
    ):
        return ending
    intent = loss.intent if loss else Intent(key, version)
    if revision := revision or _repeated_by(intent, evidence):
        blind = not is_row(key) and lost_writes.missed_a_delete(case, evidence.voids)
        contested = blind or await _gives_up_what_is_back(means, intent, case.head)
        if ending := await (_keep_as_conflict(means, revision) if contested else replay(revision, intent)):
            return ending
    if with_peer and case.head and case.head.last_delete > version:  # Its own site has swept its row or its body.
        return DELETED
    return GIVEN_UP if means.give_up else OPEN


async def _refilled_over(means: Means, case: Case) -> Ending | None:
    """A restored writer lists what it lacks while the other site is fenced, and copies the rest once that rejoins."""
    finding = case.finding
    if not (finding.restored_at and case.head and case.head.version > finding.version) or is_row(finding.key):
        return None
    history = await means.site.stores.shard(finding.key).history(finding.key, data=False)
    return lost_writes.replaced_before_its_restore(finding, history)


async def _gives_up_what_is_back(means: Means, lost: Intent, head: Head | None) -> bool:
    """It rolled the key back for want of the newer revisions' bodies. A resend returns one without changing the key."""
    if not head or lost.request != giving_up(head.version):
        return False
    stores = means.site.stores
    history = await stores.shard(head.key).history(head.key, data=False)
    floor = max(head.last_delete, next((r.version for r in history[1:] if r.body == lost.body), 0))
    passed_over = await stores.revisions((head.key, r.version) for r in history if r.version > floor)
    return any([await means.body_of(revision) for revision in passed_over])


def _is_nowhere(finding: Finding, evidence: _Evidence) -> bool:
    """It stays open until it is given up, and no repair can write it, so the writes beneath it need not wait."""
    loss = evidence.losses.get(finding.version)
    if not loss or is_row(finding.key) or finding.version in evidence.stranded.get(finding.key, {}):
        return False
    return not _repeated_by(loss.intent, evidence)


def _is_voided(version: Version, evidence: _Evidence) -> bool:
    return any(above < version < below for above, below in evidence.voids)


def _repeated_by(intent: Intent, evidence: _Evidence) -> Revision | None:
    """A lost write may be the replay of a stranded one, or an operator's choice of one, which then stands in for it."""
    for version, revision in evidence.stranded.get(intent.key, {}).items() if intent.request else ():
        lines = evidence.known[intent.key].of_write(version)
        first = loss.intent.first_version if (loss := evidence.losses.get(version)) else version
        repeats = first == intent.first_version or intent.request == request_for("resolve", version)
        if repeats and version < intent.version and all(line.state in ("open", "restored") for line in lines):
            return replace(revision, version=intent.version)
    return None


async def replay_write(means: Means, revision: Revision, intent: Intent) -> Ending | None:
    body = await means.body_of(revision)
    if revision.body and body is None:
        return None
    origin = (intent.request and intent.origin) or intent.first_version
    write = Write(revision, Condition(below=revision.version), intent.request or request_for("replay", origin), origin)
    try:
        receipt = await _write_over_original(means, write, body)
    except ConditionFailed:
        if is_original(revision.data):
            return Ending(
                "restored", "it was only a copy of the adopted bucket's file, and the key has a later version"
            )
        if (current := await means.site.stores.newest(revision.key)) and lost_writes.is_same(revision, current):
            return Ending("restored", f"{show(current.version)} has written the same again")
        return await _keep_as_conflict(means, revision, body)
    return Ending("restored", f"{show(revision.version)} was replayed") if receipt else OPEN


async def _keep_as_conflict(means: Means, revision: Revision, body: Payload | None = None) -> Ending | None:
    stores = means.site.stores
    if revision.body:
        if (body := body or await means.body_of(revision)) is None:
            return None
        await stores.bodies[revision.body.store].put((revision.key, revision.version), body)
    await stores.copy_in([revision])
    return conflict_over(revision.version)


async def _write_over_original(means: Means, write: Write, body: Payload | None) -> Receipt | None:
    """A key that has only been copied from its adopted bucket since is unchanged."""
    try:
        return await means.write(write, body)
    except ConditionFailed:
        if is_original(write.revision.data):
            raise
        newest = await means.site.stores.newest(write.revision.key)
        if not newest or not is_original(newest.data):
            raise
        return await means.write(replace(write, condition=Condition(one_of=(newest.version,))), body)
