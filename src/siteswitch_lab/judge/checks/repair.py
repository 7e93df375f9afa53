"""At the end both sites show the same, it is what the clients wrote last, and each lost write is accounted for."""

import math

from siteswitch_lab.judge.checks.lost_keys import awaits_a_choice, listed_conflicts
from siteswitch_lab.judge.history import Failover, History, KeyHistory
from siteswitch_lab.judge.record import Call, Key, epoch_of, parse_version, show_version
from siteswitch_lab.judge.verdicts import REPAIR, Ledger


def check(history: History, ledger: Ledger) -> None:
    versions = listed_conflicts(history)
    conflicts = set(versions)
    if not any(step.role == "survey" and step.name == "closing" for step in history.record.steps):
        ledger.doubt(REPAIR, "the run ended before the last reads")
        return
    for key, key_history in history.keys.items():
        last = {r.site: r for r in sorted(key_history.reads, key=lambda r: r.sent) if r.phase == "closing"}
        if len(last) == 2 and all(read.status > 0 for read in last.values()):
            ledger.evidence["keys compared at both sites"] += 1
            if all(read.status == 503 for read in last.values()) and awaits_a_choice(history, key, versions):
                ledger.note(REPAIR, "keys that wait for a conflict", 1)
            elif why := _disagreement(history, key_history, *last.values(), conflicts=conflicts):
                ledger.offend(REPAIR, key, why)
        elif key_history.writes:
            ledger.doubt(REPAIR, f"{key[1]} got no last answer from one of the sites")
    for failover in history.failovers:
        _check_lines(history, failover, conflicts, ledger)
    ledger.note(REPAIR, "conflicts kept", len(conflicts))


def _shown(read: Call) -> str:
    return f"{read.site} answers {show_version(read.version) if read.status == 200 else read.status}"


def _disagreement(history: History, key_history: KeyHistory, one: Call, other: Call, *, conflicts: set[Key]) -> str:
    if (one.status, one.version, one.write) != (other.status, other.version, other.write) or one.status == 503:
        return f"in the end {_shown(one)} and {_shown(other)}"
    if not key_history.acknowledged or history.gave_up(key_history.key):
        return ""
    newest = key_history.acknowledged[-1].version
    if one.version >= newest or (one.status == 404 and key_history.may_be_absent(newest, math.inf)):
        return ""
    # A write that was never answered may have changed the key and then been lost itself.
    if key_history.key in conflicts and sum(key_history.key in f.lines for f in history.failovers) > 1:
        return ""
    return f"in the end {_shown(one)}, though {show_version(newest)} was acknowledged and nothing replaced it"


def _check_lines(history: History, failover: Failover, conflicts: set[Key], ledger: Ledger) -> None:
    returns = ("start", "resume", "heal", "rejoin", "reconcile")
    back = min(
        (s.start for s in history.record.steps if s.name in returns and s.start > failover.step.start), default=0
    )
    for key, line in failover.last_lines.items():
        ledger.note(REPAIR, f"findings {line.state}", 1)
        key_history, version = history.keys.get(key), parse_version(line.version)
        if line.state == "open":
            ledger.offend(REPAIR, key, f"the finding that {line.version} is {line.finding} is still open")
        elif line.state == "conflict" and key not in conflicts:
            ledger.offend(REPAIR, key, f"{line.version} is said to be a conflict, and `conflicts list` lacks it")
        elif key_history and line.finding in ("lost", "maybe_lost") and line.state not in ("conflict", "given_up"):
            lost = next((c for c in key_history.acknowledged if c.version == version and c.method == "PUT"), None)
            if lost is None or len(key_history.writes[lost.write].calls) > 1 or key in conflicts:
                continue
            replayed = len(key_history.writes[lost.write].versions) > 1
            since = [c for c in key_history.acknowledged if epoch_of(c.version) >= failover.epoch and c.end < back]
            if since and not replayed:
                why = f"{line.version} was lost and the key changed since, but it is {line.state}, not a conflict"
                ledger.offend(REPAIR, key, why)
