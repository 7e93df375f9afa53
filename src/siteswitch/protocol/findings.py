"""The life of a finding: the one table of its transitions, and the functions that make them.

Each affected write has a finding of its own, and a report's one line for a key is the `foremost` of that key's. The
two sites' copies of a finding merge by `Finding.rank`, in any order, and every transition raises the rank. So a copy
that is late, or a step that is repeated, never takes a finding back.
"""

import unicodedata
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol.cases import LOST, Finding, FindingState, Reason
from siteswitch.protocol.keys import Key
from siteswitch.protocol.old_data import reason_in
from siteswitch.protocol.versions import Version, show

TRANSITIONS: dict[tuple[FindingState, FindingState], str] = {
    ("open", "restored"): "a repair put the write or its body back, or found it there",
    ("open", "removed"): "the write never committed, or a later write or delete has taken its place",
    ("open", "conflict"): "the key has changed since, so the stranded write waits for an operator",
    ("open", "given_up"): "no site has the data, and an operator said that it is gone",
    ("conflict", "restored"): "an operator kept the stranded write",
    ("conflict", "discarded"): "an operator kept another write",
    ("restored", "open"): "the same version was found damaged again",
}
UNSETTLED: tuple[FindingState, ...] = ("open", "conflict")
WITHOUT_ITS_ROW = "the transaction that replaced this file was not replayed, so keep the same side as for its rows"
"""Ends the note of a file's conflict. The tombstone beneath it is part of that replacement, and is no answer."""
_CHOSEN = 1 << 24
_MOST_NAMED = 5


class Ending(NamedTuple):
    """What a repair or an operator made of a finding."""

    state: FindingState
    note: str = ""
    """For people. A decision reads only that of `lost_writes.KEY_REMOVED`, and `WITHOUT_ITS_ROW`."""
    stranded: Version = 0
    reason: Reason | None = None

    def of(self, version: Version) -> "End":
        return End(version, self.state, self.note, self.reason)


OPEN = Ending("open")
"""Nothing yet."""


class End(NamedTuple):
    """How a lost write ended. Only this record lets its stranded row and body go."""

    version: Version
    state: FindingState | None
    """None if a release up to 0.4.0 let it go, since those did not say why."""
    note: str = ""
    reason: Reason | None = None

    @property
    def why(self) -> Reason | None:
        return self.reason or reason_in(self.note)

    @property
    def outcome(self) -> FindingState | Reason:
        return self.why or self.state or "removed"


def foremost(findings: Iterable[Finding]) -> Finding:
    """Which of one report's findings of a key is its line: the newest of the least settled. A lost write that came to
    nothing stands behind all others."""

    def prominence(finding: Finding) -> tuple[int, Version]:
        void = finding.state == "removed" and finding.finding in LOST
        return {"open": 3, "conflict": 2}.get(finding.state, 0 if void else 1), finding.version

    return max(findings, key=prominence)


def as_lines(findings: Iterable[Finding]) -> list[Finding]:
    """One line for each key, of those of one report's findings that a search has left."""
    return [foremost(of_key) for of_key in by_key(findings).values()]


def naming_given_up(line: Finding, given_up: Iterable[Finding]) -> Finding:
    """A write that is gone for good is never hidden by its key's line."""
    if not (others := [show(one.version) for one in given_up if one.version != line.version]):
        return line
    named = ", ".join(others[-_MOST_NAMED:]) + (" and earlier" if len(others) > _MOST_NAMED else "")
    return replace(line, note=f"{line.note}{line.note and '; '}given up: {named}")


def is_gone(losses: Iterable[Finding]) -> bool:
    """No repair has brought back, or will bring back, what these lost writes of one key left."""
    return foremost(losses).state not in ("open", "restored")


def by_key(findings: Iterable[Finding]) -> dict[Key, list[Finding]]:
    grouped: dict[Key, list[Finding]] = {}
    for finding in findings:
        grouped.setdefault(finding.key, []).append(finding)
    return grouped


def replayed(stranded: Version) -> Ending:
    return Ending("restored", f"{show(stranded)} was replayed")


def conflict_over(stranded: Version, why: str = "") -> Ending:
    return Ending("conflict", f"the stranded write is {show(stranded)}{why and f': {why}'}", stranded)


def end(finding: Finding, ending: Ending) -> Finding:
    assert ending.state != "open" and (finding.state, ending.state) in TRANSITIONS, (finding, ending)
    note, stranded = ending.note or finding.note, ending.stranded or finding.stranded
    actor = finding.sealed_actor if stranded in (0, finding.version) else b""  # Another's write may be what waits.
    return replace(finding, state=ending.state, note=note, stranded=stranded, sealed_actor=actor, reason=ending.reason)


def choose(conflict: Finding, epoch: int, *, kept: bool) -> Finding:
    """End it as an operator chose. The other site may have claimed it any number of times unheard, or have settled it
    before a failover. So a choice outranks every claim, and every choice of an earlier epoch."""
    note = f"the operator kept the {'stranded' if kept else 'current'} write"
    return replace(end(conflict, Ending("restored" if kept else "discarded", note)), reopened=_CHOSEN + epoch)


def was_kept(finding: Finding) -> bool:
    """It was a conflict, and an operator chose its stranded write."""
    return finding.state == "restored" and bool(finding.stranded)


def lines_for(sightings: Iterable[Finding], known: Iterable[Finding]) -> list[Finding]:
    """The findings to record for damage that has just been seen, given all that its keys have.

    Damage that was repaired and has come back is opened again. Any other finding of that write is being dealt with, or
    has ended for good.
    """
    earlier = {(line.key, line.operation, line.version): line for line in known}
    recorded = []
    for seen in sightings:
        if not (line := earlier.get((seen.key, seen.operation, seen.version))):
            recorded.append(seen)
        elif line.state == "restored":
            recorded.append(replace(seen, reopened=line.reopened + 1))
    return recorded


def search(lines: Iterable[Finding], text: str) -> list[Finding]:
    """The lines whose key's name or actor contains the text, whatever its case or the spelling of its accents."""
    sought = _folded(text)
    return [one for one in lines if not sought or sought in _folded(one.key[1]) or sought in _folded(one.actor or "")]


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", text).casefold())
