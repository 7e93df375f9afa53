"""An armed failover: the operator's standing decision, the evidence that fires it, and the loss that it may cost.

The evidence only chooses the moment. What makes it safe is the order that follows: promises fix the journal's end and
move nothing, the loss is counted against that end, and the epoch opens only if the arming is still in the sealed state
and the count is within its consent. Until then the old site may resume by an ordinary takeover. model/armed.pml checks
these rules, and journal/armed-failover.md has the designs that lost.
"""

import hashlib
from collections.abc import Container, Iterable, Mapping
from typing import TYPE_CHECKING, Literal

from msgspec import Struct
from msgspec.structs import replace

from siteswitch.protocol import quorum
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version

if TYPE_CHECKING:
    from siteswitch.protocol.journal import Intent, State

LEAST_AFTER_S = 3.0
"""A spare scribe needs up to 2 s to take over, and no delete can be answered until a read lease of 3 s has run out."""
HOOKS_S = 60.0
"""How long all the `before` hooks of an emergency together may hold it up."""

Cause = Literal["fired", "declined", "moved", "seats", "upgrade"]
"""Why an arming has ended that no operator ended."""


class Arming(Struct, frozen=True, omit_defaults=True):
    """What the latest `arm` or `disarm` has left in the journal.

    It is off until an operator arms it. Armed, it brings writes back in seconds with nobody awake. It is off because
    it moves a website unasked, may lose what was consented to, and leaves a rejoin to do. Turn it on where minutes
    without writes cost more than that. See journal/armed-failover.md.
    """

    operation: str = ""
    to: str = ""
    after_s: float = LEAST_AFTER_S
    lose_at_most: int = 0
    leaves_behind: tuple[str, ...] = ()
    """The unprotected tables that the operator has consented to."""
    who: str = ""
    release: str = ""
    """The one that every node ran."""
    ended: Cause | None = None

    @property
    def is_armed(self) -> bool:
        return bool(self.to) and not self.ended

    @property
    def failover(self) -> str:
        """The id of the failover that it fires. A casebook takes each id once, so it fires once."""
        return f"armed-{hashlib.sha256(self.operation.encode()).hexdigest()[:12]}"

    def ended_by(self, cause: Cause) -> "Arming":
        return replace(self, ended=cause) if self.is_armed else self


def obstacle(state: "State", to: str) -> str:
    """Why the journal's state rules an armed failover out, if it does."""
    if len(state.voters) < 3:
        return "it needs a witness, since one place cannot tell a lost writer from a cut link"
    if quorum.is_shared(state.voters):
        return "a seat is changing hands"
    if state.writer == to:
        return f"{to} is the writer"
    here = state.sites[to]
    if state.failover or here.standing != "member" or here.overcollected:
        return f"{to} has not rejoined since the last failover"
    return ""


def evidence_s(places: quorum.Places, writer: str, stuck_s: Mapping[str, float]) -> float:
    """For how long most keepers of both other places have heard of nothing safe. The writer needs one of them."""
    return quorum.agreed(places, tuple(place for place in places if place != writer), stuck_s)


def count_lost(acknowledged: Iterable["Intent"], lacking: Container[Version]) -> int:
    """The writes that are `lacking`, less those that a later one has replaced which the failover keeps."""
    writes, replaced = list(acknowledged), dict[Key, Version]()
    for write in writes:
        if write.version not in lacking:
            replaced[write.key] = max(replaced.get(write.key, 0), write.covers)
    return sum(write.version in lacking and write.version > replaced.get(write.key, 0) for write in writes)
