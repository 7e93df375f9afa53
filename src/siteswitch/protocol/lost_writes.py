"""What a repair makes of a lost write, given what the two sites hold."""

from typing import NamedTuple

from siteswitch.protocol.cases import DAMAGE, Finding, FindingState
from siteswitch.protocol.findings import OPEN, Ending
from siteswitch.protocol.journal import Loss, State
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.versions import Version, show

NO_SIGN = "no site has it, and nothing shows that its database went backwards"
_SETTLED: dict[FindingState, FindingState] = {"restored": "restored", "removed": "removed", "discarded": "removed"}
"""How a finding ends when another line of the same write has ended so."""


class Case(NamedTuple):
    finding: Finding
    loss: Loss | None
    """Of the finding's own version."""
    revision: Revision | None
    """The newest stranded write that belongs to this finding and no earlier one."""
    head: Head | None
    since: list[Finding]
    """The key's findings of lost writes, from this one's version on."""


def _may_be_forgotten(version: Version, state: State) -> bool:
    """Whether a site that may have made this write has gone backwards since. It may be the writer once more."""
    voided = any(above < version < below for above, below in state.voids)
    last_written = max(site.wrote_until for site in state.sites.values())
    makers = [site for site in state.sites.values() if voided or not site.wrote_until < version <= last_written]
    return any(site.rolled_back >= version for site in makers)


def is_known(case: Case, *, with_peer: bool, state: State) -> bool:
    """Whether the write has been found, or else never committed. That follows if the rows of the site that made it are
    intact, and it is not among them."""
    finding = case.finding
    if case.revision and case.revision.version == finding.version:
        return True
    presumed = case.loss.presumed if case.loss else finding.operation == DAMAGE
    vouched = with_peer and not presumed and not _may_be_forgotten(finding.version, state)
    return finding.finding == "maybe_lost" and vouched


def with_nothing_stranded(case: Case) -> Ending:
    """For a case that `is_known`."""
    # A line that blames more than the rows may name a write that was never lost, only not whole or not checked.
    never_lost = case.finding.stores != ("rows",) and not case.loss
    if never_lost and case.head and case.head.version >= case.finding.version:
        return Ending("restored", "its row had arrived")
    return Ending("removed", NO_SIGN)  # A backup from just before the commit looks like a database that crashed there.


def why_gone(case: Case, wanted: Version) -> Ending | None:
    """How the finding ends if both sites answer and neither has all of the `wanted` write, should that be by rights."""
    # A site that was away may have its own finding of a write that was reported again, and settled, meanwhile.
    if settled := [line for line in case.since if line.version == case.finding.version and line.state in _SETTLED]:
        return Ending(_SETTLED[settled[0].state], settled[0].note)
    if case.head and case.head.last_delete > wanted:  # Its own site has swept its row and its body.
        return Ending("removed", "it was deleted afterwards")
    # A site that was given up on may come back with an older finding, whose write has been let go.
    return Ending("given_up", "with a later finding") if any(o.state == "given_up" for o in case.since) else None


def unreplayed(case: Case, *, give_up: bool) -> Ending:
    if not give_up:
        return OPEN
    return Ending(
        "given_up", f"left at {show(head.version)}" if (head := case.head) and not head.deleted else "removed"
    )
