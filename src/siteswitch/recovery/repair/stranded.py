"""Settles the findings of lost writes.

A stranded write is replayed only if its key has not changed, which the row transaction itself checks. Nothing here
overwrites a newer write or crosses a delete.
"""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed
from siteswitch.guard.writes import Receipt
from siteswitch.payload import Payload
from siteswitch.protocol.cases import DAMAGE, LOST, Finding, FindingState
from siteswitch.protocol.findings import OPEN, Ending, conflict_over, end
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Condition, Head, Key, Revision, Write
from siteswitch.protocol.originals import is_original
from siteswitch.protocol.versions import Version, show
from siteswitch.recovery.repair.means import Means, request_for, runs_of_rows
from siteswitch.replication.bodies import body_size
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.runtime.window import each_by_size

Replay = Callable[[Revision, Intent, bool], Awaitable[Ending | None]]
"""Takes a stranded write, its intent, and whether a later one waits. None if it could not be replayed, which is final
when giving up. `OPEN` leaves its finding open even then."""

_AT_ONCE = 200
_SETTLED: dict[FindingState, FindingState] = {"restored": "restored", "removed": "removed", "discarded": "removed"}
"""How a finding ends when another line of the same write has ended so."""


class _Case(NamedTuple):
    finding: Finding
    revision: Revision | None
    """The newest stranded write that belongs to this finding and no earlier one."""
    head: Head | None
    since: list[Finding]
    """The key's findings of lost writes, from this one's version on."""


async def settle_lost(means: Means, findings: Sequence[Finding], replay: Replay) -> list[Finding]:
    """Those that have ended, in their new states."""
    losses = await _losses(means, findings)
    ended: list[Finding] = []

    async def one(case: _Case) -> None:
        with contextlib.suppress(*FAULTS):
            if (ending := await _settle(means, case, losses, replay)) != OPEN:
                ended.append(end(case.finding, ending))

    for run in runs_of_rows(findings, lambda f: losses[f.version].intent if f.version in losses else None):
        cases = await _cases(means, run)
        older = [case.revision for case in cases if case.revision and case.revision.version not in losses]
        losses.update(await _losses(means, older))
        await each_by_size(cases, lambda case: body_size(case.revision), one, _AT_ONCE)
    return ended


async def _cases(means: Means, findings: Sequence[Finding]) -> list[_Case]:
    stores, keys = means.site.stores, [finding.key for finding in findings]
    stranded: dict[Key, list[Revision]] = {}
    for revisions in await together(where.stranded(keys) for where in means.everywhere):
        for revision in revisions:
            stranded.setdefault(revision.key, []).append(revision)
    others: dict[Key, list[Finding]] = {}
    for other in await stores.findings_of(keys):
        if other.finding in LOST:
            others.setdefault(other.key, []).append(other)
    heads = await stores.heads(keys)

    def case(finding: Finding) -> _Case:
        alike = others.get(finding.key, ())
        earlier = max((other.version for other in alike if other.version < finding.version), default=0)
        found = {r.version: r for r in stranded.get(finding.key, ()) if earlier < r.version <= finding.version}
        since = [other for other in alike if other.version >= finding.version]
        return _Case(finding, found[max(found)] if found else None, heads.get(finding.key), since)

    return [case(finding) for finding in findings]


async def _losses(means: Means, writes: Sequence[Finding | Revision]) -> dict[Version, Loss]:
    losses = await means.site.stores.lost((write.key, write.version) for write in writes)
    return {loss.intent.version: loss for loss in losses}


async def _settle(means: Means, case: _Case, losses: dict[Version, Loss], replay: Replay) -> Ending:
    site, (finding, revision, head, since) = means.site, case

    def never_committed() -> bool:
        """If the old site's rows are intact, a write that is not among them never committed. It may be this site."""
        required = max(either.rolled_back for either in site.journal.state.sites.values())
        presumed = loss.presumed if (loss := losses.get(finding.version)) else finding.operation == DAMAGE
        return (
            finding.finding == "maybe_lost" and not presumed and means.peer is not None and required < finding.version
        )

    known = (revision and revision.version == finding.version) or never_committed()
    if revision and (known or means.give_up):
        intent = loss.intent if (loss := losses.get(revision.version)) else Intent(revision.key, revision.version)
        if result := await replay(revision, intent, any(other.version > finding.version for other in since)):
            return result if known or result.state in ("open", "conflict") else Ending("given_up", result.note)
    elif known:
        # A line that blames more than the rows may name a write that was never lost, only not whole or not checked.
        never_lost = finding.stores != ("rows",) and finding.version not in losses
        if never_lost and head and head.version >= finding.version:
            return Ending("restored", "its row had arrived")
        if finding.operation == DAMAGE:
            return Ending("removed", "no site has it, and nothing shows that its database went backwards")
        return Ending("removed", "it was never committed")
    # Its own site sweeps the row and the body of a write that it deleted afterwards.
    wanted = revision.version if revision and known else finding.version
    deleted_since = means.peer and head and head.last_delete > wanted
    # A site that was given up on may come back with an older finding, whose write has been let go.
    given_up = means.peer and any(other.state == "given_up" for other in since)
    # Or with its own finding of a write that was reported again, and settled, while it was away.
    settled = [o for o in since if means.peer and o.version == finding.version and o.state in _SETTLED]
    if (deleted_since or given_up or settled) and not (
        revision and known and (not revision.body or await means.body_of(revision))
    ):
        if settled:
            return Ending(_SETTLED[settled[0].state], settled[0].note)
        if deleted_since:
            return Ending("removed", "it was deleted afterwards")
        return Ending("given_up", "with a later finding")
    if not means.give_up:
        return OPEN
    return Ending("given_up", f"left at {show(head.version)}" if head and not head.deleted else "removed")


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
