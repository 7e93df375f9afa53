"""Settles the findings of lost writes.

A stranded write is replayed only if its key has not changed, which the row transaction itself checks. Nothing here
overwrites a newer write or crosses a delete.
"""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed
from siteswitch.guard.writes import Receipt
from siteswitch.payload import Payload
from siteswitch.protocol.cases import LOST, Finding
from siteswitch.protocol.findings import OPEN, Ending, conflict_over, end
from siteswitch.protocol.journal import Intent, Loss, State
from siteswitch.protocol.keys import Condition, Key, Revision, Write
from siteswitch.protocol.lost_writes import Case, is_known, unreplayed, why_gone, with_nothing_stranded
from siteswitch.protocol.originals import is_original
from siteswitch.protocol.trust import Verified
from siteswitch.protocol.versions import Version, show
from siteswitch.recovery.repair.means import Means, request_for, runs_of_rows
from siteswitch.replication import watch
from siteswitch.replication.bodies import body_size
from siteswitch.replication.source import stranded_at_peer
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.runtime.window import each_by_size
from siteswitch.site import Site
from siteswitch.stores.base import StoreError

Replay = Callable[[Revision, Intent, bool], Awaitable[Ending | None]]
"""Takes a stranded write, its intent, and whether a later one waits. None if it could not be replayed, which is final
when giving up. `OPEN` leaves its finding open even then."""

_AT_ONCE = 200


async def settle_lost(means: Means, findings: Sequence[Finding], replay: Replay) -> list[Finding]:
    """Those that have ended, in their new states."""
    await _expect_whole(means.site, findings)
    losses = await _losses(means, findings)
    ended: list[Finding] = []

    async def one(state: State, case: Case) -> None:
        with contextlib.suppress(*FAULTS):
            if (ending := await _settle(means, case, losses, state, replay)) != OPEN:
                ended.append(end(case.finding, ending))

    for run in runs_of_rows(findings, lambda f: losses[f.version].intent if f.version in losses else None):
        cases = await _cases(means, run, losses)
        older = [case.revision for case in cases if case.revision and case.revision.version not in losses]
        losses.update(await _losses(means, older))
        state = means.site.journal.state
        await each_by_size(cases, lambda case: body_size(case.revision), partial(one, state), _AT_ONCE)
    return ended


async def _expect_whole(site: Site, findings: Sequence[Finding]) -> None:
    """A database that has gone backwards has forgotten its losses too, and with them what kind each write was."""
    for index in sorted({site.stores.shard_index(finding.key) for finding in findings}):
        record = await watch.admitted(site, site.stores.cells[index])
        if not isinstance(record.state("rows", site.journal.tip.start), Verified):
            raise StoreError(f"the database of shard {index + 1} has gone backwards, and is not yet whole")


async def _cases(means: Means, findings: Sequence[Finding], losses: dict[Version, Loss]) -> list[Case]:
    stores, keys = means.site.stores, [finding.key for finding in findings]
    stranded: dict[Key, list[Revision]] = {}
    at_peer = [stranded_at_peer(means.site, keys)] if means.peer else []
    for revisions in await together([stores.stranded(keys), *at_peer]):
        for revision in revisions:
            stranded.setdefault(revision.key, []).append(revision)
    others: dict[Key, list[Finding]] = {}
    for other in await stores.findings_of(keys):
        if other.finding in LOST:
            others.setdefault(other.key, []).append(other)
    heads = await stores.heads(keys)

    def case(finding: Finding) -> Case:
        alike = others.get(finding.key, ())
        earlier = max((other.version for other in alike if other.version < finding.version), default=0)
        found = {r.version: r for r in stranded.get(finding.key, ()) if earlier < r.version <= finding.version}
        since = [other for other in alike if other.version >= finding.version]
        return Case(
            finding, losses.get(finding.version), found[max(found)] if found else None, heads.get(finding.key), since
        )

    return [case(finding) for finding in findings]


async def _losses(means: Means, writes: Sequence[Finding | Revision]) -> dict[Version, Loss]:
    losses = await means.site.stores.lost((write.key, write.version) for write in writes)
    return {loss.intent.version: loss for loss in losses}


async def _settle(means: Means, case: Case, losses: dict[Version, Loss], state: State, replay: Replay) -> Ending:
    finding, revision = case.finding, case.revision
    known = is_known(case, with_peer=means.peer is not None, state=state)
    if revision and (known or means.give_up):
        intent = loss.intent if (loss := losses.get(revision.version)) else Intent(revision.key, revision.version)
        if result := await replay(revision, intent, any(other.version > finding.version for other in case.since)):
            return result if known or result.state in ("open", "conflict") else Ending("given_up", result.note)
    elif known:
        return with_nothing_stranded(case)
    found = revision if known else None
    gone = why_gone(case, (found or finding).version) if means.peer else None
    if gone and not (found and (not found.body or await means.body_of(found))):
        return gone
    return unreplayed(case, give_up=means.give_up)


async def replay_write(means: Means, revision: Revision, intent: Intent, later: bool) -> Ending | None:
    stores = means.site.stores
    body = await means.body_of(revision)
    if revision.body and body is None:
        return None
    origin = (intent.request and intent.origin) or intent.first_version
    # With a later stranded write waiting, only a resend can have restored this one: the condition cannot hold.
    condition = Condition(one_of=()) if later else Condition(below=revision.version)
    write = Write(revision, condition, intent.request or request_for("replay", origin), origin)
    try:
        receipt = await _write_over_original(means, write, body)
    except ConditionFailed:
        if is_original(revision.data):
            return Ending(
                "restored", "it was only a copy of the adopted bucket's file, and the key has a later version"
            )
        if revision.body and body:
            await stores.bodies[revision.body.store].put((revision.key, revision.version), body)
        await stores.copy_in([revision])
        return conflict_over(revision.version)
    return Ending("restored", f"{show(revision.version)} was replayed") if receipt else None


async def _write_over_original(means: Means, write: Write, body: Payload | None) -> Receipt | None:
    """A key that has only been copied from its adopted bucket since is unchanged."""
    try:
        return await means.write(write, body)
    except ConditionFailed:
        revision = write.revision
        if is_original(revision.data) or not (write.condition and write.condition.below):
            raise
        newest = (await means.site.stores.shard(revision.key).history(revision.key))[:1]
        if not newest or not is_original(newest[0].data):
            raise
        return await means.write(replace(write, condition=Condition(one_of=(newest[0].version,))), body)
