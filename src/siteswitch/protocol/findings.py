"""The life of a finding: the one table of its transitions, and the functions that make them.

A report has one line for each key. The two sites' copies of a line merge by `Finding.rank`, in any order, and every
transition raises the rank. So a copy that is late, or a step that is repeated, never takes a line back.
"""

import unicodedata
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol.cases import DAMAGE, LOST, Finding, FindingState
from siteswitch.protocol.versions import Version, show

TRANSITIONS: dict[tuple[FindingState, FindingState], str] = {
    ("open", "restored"): "a repair put the write or its body back, or found it there",
    (
        "open",
        "removed",
    ): "no site has the `maybe_lost` write and none shows a restore, or its key was deleted afterwards",
    ("open", "conflict"): "the key has changed since, so the stranded write waits for an operator",
    ("open", "given_up"): "no site has the data, and an operator said that it is gone",
    ("conflict", "restored"): "an operator kept the stranded write",
    ("conflict", "discarded"): "an operator kept another write",
    ("restored", "open"): "the same version was found damaged again",
}
_MORE_DAMAGE = f"{DAMAGE}/more"


class Ending(NamedTuple):
    """What a repair or an operator made of a finding."""

    state: FindingState
    note: str = ""
    """For people. No decision reads it."""
    stranded: Version = 0


OPEN = Ending("open")
"""Nothing yet."""


def conflict_over(stranded: Version, why: str = "") -> Ending:
    return Ending("conflict", f"the stranded write is {show(stranded)}{why and f': {why}'}", stranded)


def end(finding: Finding, ending: Ending) -> Finding:
    assert ending.state != "open" and (finding.state, ending.state) in TRANSITIONS, (finding, ending)
    note, stranded = ending.note or finding.note, ending.stranded or finding.stranded
    return replace(finding, state=ending.state, note=note, stranded=stranded)


def was_kept(finding: Finding) -> bool:
    """It was a conflict, and an operator chose its stranded write."""
    return finding.state == "restored" and bool(finding.stranded)


def lines_for(sightings: Iterable[Finding], known: Iterable[Finding]) -> list[Finding]:
    """The lines to record for damage that has just been seen, given all the lines that its keys have.

    Damage that was repaired and has come back opens its line again. It never takes the line of a lost write, which
    alone keeps the stranded write, nor hides beneath the line of a newer version. It goes under `DAMAGE` instead.
    """
    lines = {(line.key, line.operation): line for line in known}
    recorded = []
    for seen in sightings:
        for operation in dict.fromkeys((seen.operation, DAMAGE, _MORE_DAMAGE)):
            line = lines.get((seen.key, operation))
            if line and line.version == seen.version and line.state != "restored":
                break  # It is being dealt with, or has ended for good.
            if not line or (line.version <= seen.version and line.finding not in LOST):
                reopened = line.reopened + 1 if line and line.version == seen.version else 0
                recorded.append(replace(seen, operation=operation, reopened=reopened))
                break
    return recorded


def search(lines: Iterable[Finding], text: str) -> list[Finding]:
    """The lines whose key's name contains the text, whatever its case, and however its accented letters are spelled."""
    sought = _folded(text)
    return [line for line in lines if not sought or sought in _folded(line.key[1])]


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", text).casefold())
