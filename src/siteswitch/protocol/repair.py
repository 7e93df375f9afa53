"""What a repair does about the lost writes of one key, given all that the sites hold of it.

They take turns from the highest basis down. So a copy that the harness made, whatever its own version, waits for every
write that its source never saw. tests/simulation/repair_model.py checks these rules over every short history.
"""

from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol import lost_writes
from siteswitch.protocol.basis import Lineage
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import OPEN, End, Ending
from siteswitch.protocol.journal import Intent, Loss, State
from siteswitch.protocol.keys import Head, Revision, Write
from siteswitch.protocol.lost_writes import DELETED, GIVEN_UP, OVERRULED, Case, Dossier
from siteswitch.protocol.objects import is_public, made_private
from siteswitch.protocol.requests import choosing, replaying
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version, show
from siteswitch.protocol.voids import is_void


@dataclass
class Evidence:
    state: State
    head: Head | None
    known: Dossier
    losses: Mapping[Version, Loss]
    """All that the key has ever had."""
    stranded: Mapping[Version, Revision]
    """At the sites that answer."""
    with_peer: bool
    give_up: bool
    ends: Mapping[Version, End] = field(default_factory=dict)
    voids: Sequence[tuple[Version, Version]] = ()
    voided_failovers: Container[str] = ()
    unacknowledged: Container[Version] = ()
    parcels: Mapping[Version, Revision] = field(default_factory=dict)
    """The rows of lost puts that only the keepers had. Unlike a stranded row, none shows that its put committed."""
    history: Sequence[Revision] = ()
    """Newest first. It may be left out unless `needs_history` says otherwise."""
    whole: Container[Version] = ()
    """Those of the `given_up` revisions whose body a site has."""
    resent: Mapping[Version, Version] = field(default_factory=dict)
    """The lost writes whose resends have committed here, each with the version of that resend."""

    @cached_property
    def lineage(self) -> Lineage:
        return Lineage(self.losses.values(), self.stranded, self.head)

    def is_voided(self, version: Version) -> bool:
        return is_void(self.voids, version)


class Plan(NamedTuple):
    """Replay a stranded write. It becomes a conflict if it is `contested`, or if the database refuses it."""

    write: Write
    intent: Intent
    """Of the write that was lost."""
    contested: bool
    without_body: Ending
    """How its finding ends if the sites that answer lack its body."""
    overtaken: bool = False
    """Its key has been written since, so the database will probably refuse it."""


def needs_history(findings: Iterable[Finding], evidence: Evidence) -> bool:
    def needs_it(finding: Finding) -> bool:
        overwritten = evidence.is_voided(finding.version) and evidence.head and evidence.head.version > finding.version
        return bool(overwritten or finding.restored_at or _rollbacks(finding.version, evidence))

    return any(needs_it(finding) for finding in findings if not is_row(finding.key))


def given_up(version: Version, evidence: Evidence) -> Iterator[Revision]:
    """The revisions that a replay of this lost write would give up again, for want of their bodies."""
    lineage, last_delete = evidence.lineage, evidence.head.last_delete if evidence.head else 0
    for rollback in _rollbacks(version, evidence):
        top = lineage.gave_up(rollback.version)
        revisions = [r for r in (*evidence.history, *evidence.stranded.values()) if last_delete < r.version <= top]
        alike = [r.version for r in revisions if r.version < top and r.body == rollback.body]
        returned_to = max((one for one in alike if not _rollbacks(one, evidence)), default=0)
        yield from (r for r in revisions if r.version > returned_to and r.version not in alike)


def in_turn(findings: Iterable[Finding], evidence: Evidence) -> list[Finding]:
    """These open findings in the order in which to settle them, less those that must wait for another loss."""
    ordered = sorted(findings, key=lambda finding: _turn(finding.version, evidence), reverse=True)
    ours = {finding.identity for finding in ordered}
    others = [line.version for line in evidence.known.open if line.identity not in ours]
    if not evidence.give_up:  # Those that are not listed yet soon will be, unless their site is gone.
        others += evidence.losses.keys() - _accounted_for(evidence) - {finding.version for finding in ordered}
    first = max((_turn(version, evidence) for version in others), default=(0, 0))
    return [finding for finding in ordered if _turn(finding.version, evidence) >= first]


def holds_up_the_rest(finding: Finding, evidence: Evidence) -> bool:
    """For one that stays open. If neither site has its row, no repair can write it, so the others need not wait."""
    if not evidence.with_peer or finding.version not in evidence.losses:
        return True
    return bool(_row_for(finding.version, evidence))


def decide(finding: Finding, evidence: Evidence) -> Ending | Plan:
    """The findings that came before it `in_turn` have been added to the dossier, in their new states."""
    version, known, lineage = finding.version, evidence.known, evidence.lineage
    end = known.end_of(version) or evidence.ends.get(version)
    case = Case(finding, evidence.losses.get(version), evidence.stranded.get(version), evidence.head, end)
    if ending := _needs_no_replay(case, evidence):
        return ending
    without_body = _without_body(case, evidence)
    revision = _row_for(version, evidence)
    if not revision and without_body in (OPEN, GIVEN_UP) and (evidence.with_peer or evidence.give_up):
        revision = evidence.parcels.get(version)
    if not revision:
        return without_body
    contested = _is_unproven(version, evidence) or _is_contested(case, evidence)
    if not (contested or evidence.with_peer or evidence.give_up) and _needs_the_peer(version, evidence):
        return OPEN
    intent, basis = lineage.intent(version) or Intent(finding.key, version), lineage.basis(version)
    origin = (intent.request and intent.origin) or intent.first_version
    waived = tuple(sorted(one for one in _accounted_for(evidence) | _resends_below(basis, evidence) if one > basis))
    revision = replace(revision, version=version, request=intent.request, origin=intent.origin, basis=basis)
    if not contested and is_public(revision) and _precedes_a_give_up(version, evidence):
        revision = made_private(revision)  # The write that is gone may have done that.
    write = Write(revision, None, intent.request or replaying(origin), origin, basis=basis, waived=waived)
    return Plan(write, intent, contested, without_body, bool(evidence.head and evidence.head.version > basis))


def _precedes_a_give_up(version: Version, evidence: Evidence) -> bool:
    ends = (evidence.known.end_of(later) or evidence.ends.get(later) for later in evidence.losses if later > version)
    return any(end and end.state == "given_up" for end in ends)


def _is_unproven(version: Version, evidence: Evidence) -> bool:
    """Only its parcel is left, and its client may have been refused. So only an operator may let it take effect."""
    loss = evidence.losses.get(version)
    return version in evidence.parcels and not (loss and loss.finding == "lost")


def _rollbacks(version: Version, evidence: Evidence) -> list[Intent]:
    lineage = evidence.lineage
    return [intent for one in lineage.chain(version) if (intent := lineage.intent(one)) and lineage.gave_up(one)]


def _needs_the_peer(version: Version, evidence: Evidence) -> bool:
    """The other site may have a later write that no database here knows of, or the bodies that a rollback gave up."""
    basis = evidence.lineage.basis(version)
    return any(basis <= fork for fork, _ in evidence.state.unheard_voids) or bool(_rollbacks(version, evidence))


def _is_overruled(version: Version, evidence: Evidence) -> bool:
    """It kept the stranded side of a conflict, and an operator has since kept the other."""
    intent = evidence.lineage.intent(version)
    return bool(intent and any(intent.request == choosing(conflict) for conflict in evidence.known.discarded))


def _turn(version: Version, evidence: Evidence) -> tuple[Version, Version]:
    return evidence.lineage.basis(version), version


def _accounted_for(evidence: Evidence) -> set[Version]:
    """The losses that a replay may pass. Each has ended, or has a finding and becomes a conflict in its own turn."""
    return {version for version in evidence.losses if version in evidence.ends or evidence.known.of_write(version)}


def _resends_below(basis: Version, evidence: Evidence) -> set[Version]:
    """The revisions that a site took for new writes, though they only repeat voided ones from before this basis."""
    lost = (evidence.lineage.intent(one) for one in evidence.losses if one < basis and evidence.is_voided(one))
    requests = {intent.request for intent in lost if intent and intent.request}
    return {revision.version for revision in evidence.history if revision.request in requests and not revision.basis}


def _needs_no_replay(case: Case, evidence: Evidence) -> Ending | None:
    finding = case.finding
    if ending := lost_writes.ended_already(case) or _replaced(case, evidence) or _kept_as_a_copy(finding, evidence):
        return ending
    if lost_writes.was_deleted_unseen(case, evidence.voids):
        return DELETED
    if ending := lost_writes.replaced_before_its_restore(finding, evidence.history):
        return ending
    if _is_overruled(finding.version, evidence):
        return OVERRULED
    unshared = finding.operation in evidence.voided_failovers and not evidence.is_voided(finding.version)
    if unshared and (ending := lost_writes.never_lost_here(case)):
        return ending
    if case.revision:
        return None
    untold = finding.version in evidence.unacknowledged
    return lost_writes.with_nothing_stranded(case, unacknowledged=untold, state=evidence.state)


def _replaced(case: Case, evidence: Evidence, *, by_rollbacks: bool = False) -> Ending | None:
    """By a later lost write that committed, and whose author saw this one."""
    version, lineage = case.finding.version, evidence.lineage

    def saw_it(later: Finding) -> bool:
        # A copy may have been settled from its source's row, so only the journal shows that it committed.
        committed = later.finding == "lost" or not lineage.source(later.version)
        committed &= not _is_unproven(later.version, evidence)
        # The other site may end a transaction that had no outcome as left out, so it stands in for no row that is
        # still held. Only once it has been settled does it stand in for one that is gone.
        if is_row(later.key) and later.finding != "lost":
            committed &= not case.revision and evidence.with_peer and later.state in ("restored", "discarded")
        counts = by_rollbacks or all(one.version != version for one in given_up(later.version, evidence))
        return committed and counts and lineage.basis(later.stranded or later.version) >= version

    later = filter(saw_it, evidence.known.found_after(version, evidence.state))
    return lost_writes.replacement(case.finding, later, evidence.state, evidence.voids, found=bool(case.revision))


def _kept_as_a_copy(finding: Finding, evidence: Evidence) -> Ending | None:
    """A write and its lost replays make one conflict between them."""
    first = evidence.lineage.first_version
    for later in evidence.known.found:
        if later.stranded > finding.version and first(later.stranded) == first(finding.version):
            note = f"its replay {show(later.stranded)} was kept as a conflict in its place"
            return Ending("removed", note, finding.version)
    return None


def _row_for(version: Version, evidence: Evidence) -> Revision | None:
    """The stranded write itself, or else one of which it is a copy."""
    lineage = evidence.lineage
    if version in evidence.stranded or not (source := lineage.source(version)):
        return evidence.stranded.get(version)
    for other, revision in evidence.stranded.items():
        repeats = other in (source, lineage.source(source)) or lineage.first_version(other) == source
        lines = evidence.known.of_write(other)
        if repeats and other < version and all(line.state in ("open", "restored") for line in lines):
            return revision
    return None


def _is_contested(case: Case, evidence: Evidence) -> bool:
    """Whether it would undo something beneath its basis, where the database does not look."""
    version, lineage = case.finding.version, evidence.lineage
    if is_row(case.finding.key):
        return False
    deleted = case.head and lineage.first_written(version) < case.head.last_delete <= lineage.basis(version)
    is_back = any(revision.version in evidence.whole for revision in given_up(version, evidence))
    overruled = any(_is_overruled(one, evidence) for one in lineage.chain(version))
    return bool(deleted) or is_back or overruled or lost_writes.missed_a_delete(case, evidence.voids)


def _without_body(case: Case, evidence: Evidence) -> Ending:
    if rolled_back := _replaced(case, evidence, by_rollbacks=True):
        return rolled_back
    if evidence.with_peer and case.head and case.head.last_delete > case.finding.version:
        return DELETED  # Its own site has swept its row or its body.
    if evidence.give_up and (resend := evidence.resent.get(case.finding.version)):
        return lost_writes.sent_again(case.finding, resend)
    return GIVEN_UP if evidence.give_up else OPEN
