"""Once a report says that an acknowledged put is lost, the new site shows nothing older unless it is let go."""

import math

from siteswitch_lab.judge.history import Failover, History
from siteswitch_lab.judge.record import Call, Key, parse_version, show_version
from siteswitch_lab.judge.verdicts import NO_WRONG_DATA, Ledger


def check(history: History, ledger: Ledger) -> None:
    for failover in history.failovers:
        until = _withheld_until(history, failover)
        for key, line in failover.lines.items():
            key_history, lost = history.keys.get(key), parse_version(line.version)
            # An adopted table is read by the application's own SQL, which no row's loss can refuse.
            if not key_history or line.finding not in ("lost", "maybe_lost") or history.is_journaled(key, lost):
                continue
            puts = [call for call in key_history.acknowledged if call.version == lost and call.method == "PUT"]
            told = min((put.end for put in puts), default=math.inf)
            # Only a put with no safe outcome, answered only by resends after the failover, binds no earlier read.
            if puts and (line.finding == "lost" or any(put.sent <= failover.step.end for put in puts)):
                told = -math.inf
            for read in (read for read in key_history.reads if read.phase != "closing"):  # `repair` judges those.
                if read.site != failover.site or not max(failover.step.end, told) < read.sent <= read.end < until:
                    continue
                ledger.evidence["reads of lost keys"] += 1
                denied = read.status == 404 and not key_history.may_be_absent(lost, read.end)
                if denied or (read.status == 200 and read.version < lost):
                    answer = "not found" if denied else show_version(read.version)
                    why = f"{read.site} answered {answer} at {read.sent:.3f} s, though it had lost {line.version}"
                    ledger.offend(NO_WRONG_DATA, key, why)
                    break


def _withheld_until(history: History, failover: Failover) -> float:
    """A give-up or a choice may let the write go, and after the next failover the site may trail."""
    steps = [step for step in history.record.commands("reconcile") if "--give-up-on" in step.args]
    steps += [step for step in history.record.commands("conflicts") if "resolve" in step.args]
    steps += [other.step for other in history.failovers if other.epoch > failover.epoch]
    return min((step.start for step in steps if step.start > failover.step.start), default=math.inf)


def listed_conflicts(history: History) -> dict[Key, set[int]]:
    listings = [step for step in history.record.commands("conflicts") if step.args == ["list"]]
    versions: dict[Key, set[int]] = {}
    for line in listings[-1].result.get("conflicts", ()) if listings else ():
        versions.setdefault((line["kind"], line["key"]), set()).add(parse_version(line["version"]))
    return versions


def awaits_a_choice(history: History, key: Key, conflicts: dict[Key, set[int]]) -> bool:
    """Its newest write is a conflict, or it is a page whose last edit may list a file at a version that is one."""
    key_history = history.keys[key]
    seen = [version for write in key_history.writes.values() for version in write.versions]
    if key in conflicts and max(conflicts[key]) >= max(seen, default=0):
        return True
    last = key_history.acknowledged[-1] if key_history.acknowledged else None
    began = key_history.writes[last.write].began if last else -math.inf
    puts: list[Call] = [key_history.opening] if key_history.opening and not last else []
    for write in key_history.writes.values():
        if not write.refused and (write.calls[-1].end >= began or not write.calls[-1].acknowledged):
            puts.append(write.calls[0])
    return any(_waits_for(history, put, ("media", name), conflicts) for put in puts for name in put.media or ())


def _waits_for(history: History, page: Call, file: Key, conflicts: dict[Key, set[int]]) -> bool:
    """An edit that began after a later write of the file was acknowledged lists that one, and one that ended before
    any write that can have been lost lists an earlier one. Those wait only while the file itself does."""
    if file not in conflicts or file not in history.keys:
        return False
    later = (call.end for call in history.keys[file].acknowledged if call.version > max(conflicts[file]))
    writes = [write for write in history.keys[file].writes.values() if not write.refused]
    lost = (w for w in writes if not w.versions or history.loss_admitted_from(file, min(w.versions)) < math.inf)
    ended = page.end if page.method == "GET" or page.acknowledged else math.inf
    lists_it = min((w.began for w in lost), default=math.inf) < ended and page.start <= min(later, default=math.inf)
    return lists_it or awaits_a_choice(history, file, conflicts)
