"""The paths that a run of seeds ought to reach, so that one which no seed reaches shows as zero.

Most are read from the harness's source, so the list cannot fall behind it: each line that logs an event, and each that
ends an operation or a move with a reason.
"""

import ast
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args

import siteswitch
from siteswitch.operations.run import Ended
from siteswitch.protocol.cases import FindingName, FindingState
from siteswitch.protocol.election import Refusal
from siteswitch.protocol.lost_writes import UNCOMMITTED
from siteswitch.scribe.move import GaveUp
from siteswitch_lab.simulation.events import Events
from siteswitch_lab.simulation.faults import MOMENTS
from siteswitch_lab.simulation.world import World

_ROOT = Path(siteswitch.__file__).parent
_SIMULATED = (
    *("adoption/connections", "auditor", "controller", "guard", "journal"),
    *("operations", "protocol", "relay", "scribe"),
)
_ENDINGS = (Ended, GaveUp, Refusal)
_UNLINKED = "a page was written again without a file that was given up on"
_REPAIRS = (
    *("V was replayed", UNCOMMITTED.note, "it was deleted afterwards", "its row had arrived"),
    *("deleted since", "left at V", "rolled back to V", "removed", "rendered again", _UNLINKED),
)


def declared() -> dict[str, str]:
    """Each path, with its source text if its name does not say what it is."""
    names = [f"finding: {name}" for name in get_args(FindingName)]
    names += [f"finding state: {state}" for state in get_args(FindingState) if state not in ("open", "conflict")]
    names += [f"repair: {note}" for note in _REPAIRS] + [f"ambush at {moment}" for moment in MOMENTS]
    return dict.fromkeys(names, "") | dict(_in_source())


def _in_source() -> Iterator[tuple[str, str]]:
    endings = {ending.__name__ for ending in _ENDINGS}
    files = {file for package in _SIMULATED for file in (_ROOT / package).rglob("*.py")}
    for file in sorted(files):
        for call in (node for node in ast.walk(ast.parse(file.read_text())) if isinstance(node, ast.Call)):
            if (callee := ast.unparse(call.func)) in endings:
                yield _ending(file, call.lineno), ", ".join(map(ast.unparse, call.args[:2]))
            elif callee in ("log.info", "log.warning") and isinstance(call.args[0], ast.Constant):
                yield f"log: {call.args[0].value!s}", ""


def _ending(file: Path, line: int) -> str:
    return f"ending: {file.parent.name}/{file.name}:{line}"


def count_endings(events: Events) -> None:
    """For the rest of this process's life."""

    def new(kind: type[Exception], *arguments: Any) -> Exception:
        caller = sys._getframe(1)
        events.reached[_ending(Path(caller.f_code.co_filename), caller.f_lineno)] += 1
        return Exception.__new__(kind, *arguments)

    for ending in _ENDINGS:
        ending.__new__ = new  # type: ignore[assignment,method-assign]


def count_repairs(world: World, site: str) -> None:
    reached, committed = world.events.reached, world.storage.committed
    for finding in world.storage.sites[site].findings():
        reached.update([f"finding: {finding.finding}", f"finding state: {finding.state}"])
        if finding.note:
            reached[f"repair: {re.sub('[0-9]+-[0-9]+', 'V', finding.note)}"] += 1
    # This repair leaves no note. Every client's data is unique, so only it follows a row with the same data.
    for write in committed.values():
        replaced = [committed.get(version) for version in (write.condition and write.condition.one_of) or ()]
        if write.revision.links and any(old and old.revision.data == write.revision.data for old in replaced):
            reached[f"repair: {_UNLINKED}"] += 1
