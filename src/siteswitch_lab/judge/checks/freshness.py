"""No site shows less than it is known to hold.

A site holds every write acknowledged in or before an epoch in which it is the writer, and goes on holding them as the
standby. The only excuse is a line in the report of a failover that came in between. What lay between the write and the
read decides which promise a miss breaks.
"""

import math
from collections import defaultdict

from siteswitch_lab.judge.history import History, KeyHistory, Staircase
from siteswitch_lab.judge.record import NO_VERSION, Call, epoch_of, show_version
from siteswitch_lab.judge.verdicts import FRESH_READS, NO_WRONG_DATA, PLANNED, REPORT, Ledger, Promise


def check(history: History, ledger: Ledger) -> None:
    for key_history in history.keys.values():
        observations = [read for read in key_history.reads if read.status in (200, 404) and not read.flaw]
        # "Nothing to delete" says what a read's "not found" says.
        observations += [w.calls[0] for w in key_history.writes.values() if w.calls[0].status == 404 and w.refused]
        floors: dict[str, dict[float, Staircase]] = {}
        for seen in observations:
            if seen.site not in floors:
                floors[seen.site] = _floors(history, key_history, seen.site)
            floor = NO_VERSION
            for until, stairs in floors[seen.site].items():
                if seen.end < until:
                    floor = max(floor, stairs.before(seen.sent))
            if floor != NO_VERSION:
                _judge(history, key_history, seen, floor, ledger)


def _floors(history: History, key_history: KeyHistory, site: str) -> dict[float, Staircase]:
    """The versions that the site must show, grouped by the moment until which it must."""
    tenure = history.tenure[site]
    known = [(max(c.end, tenure.reached(epoch_of(c.version))), c.version) for c in key_history.acknowledged]
    # A version that anyone has read is committed, answered or not, so a move must carry it or report it.
    known += [
        (max(read.end, tenure.reached(epoch_of(read.version))), read.version)
        for read in key_history.reads
        if read.status == 200 and not read.flaw and history.writer_of(epoch_of(read.version)) not in (site, None)
        if not _may_be_undone(history, key_history, read)
    ]
    points = defaultdict(list)
    for moment, version in known:
        if moment < math.inf:
            points[history.loss_admitted_from(key_history.key, version)].append((moment, version))
    # No line excuses losing what the site itself had shown as the standby, if only its rows can have shown it.
    if site not in history.rows_went_back | history.caches_planted and not history.gave_up(key_history.key):
        points[math.inf] += [
            (max(read.end, tenure.reached(epoch_of(read.version))), read.version)
            for read in key_history.reads
            if read.status == 200 and not read.flaw and read.site == site
            if history.writer_of(epoch_of(read.version)) not in (site, None)
            if read.end < history.loss_admitted_from(key_history.key, read.version) < math.inf
        ]
    if key_history.opening and key_history.opening.status == 200:
        points[math.inf].append((-math.inf, key_history.opening.version))
    return {until: Staircase(group) for until, group in points.items()}


def _may_be_undone(history: History, key_history: KeyHistory, read: Call) -> bool:
    """It showed a write that got a 504 behind a stalled replica, which took over afterwards."""
    write = key_history.writes.get(read.write)
    unanswered = [call for call in write.calls if call.status == 504 and call.sent < read.end] if write else []
    return any(read.sent < kill.end for kill in history.takeovers_over(unanswered))


def _judge(history: History, key_history: KeyHistory, seen: Call, floor: int, ledger: Ledger) -> None:
    writer = history.writer_of(epoch_of(floor))
    was_opening = key_history.opening is not None and floor == key_history.opening.version
    if not was_opening and writer == seen.site:
        ledger.evidence["reads after a write"] += 1
    elif not was_opening and _promise(history, key_history, seen, floor) is PLANNED:
        ledger.evidence["earlier writes read after a switch"] += 1
    if seen.status == 200 and seen.version >= floor:
        return
    if seen.status == 404 and (key_history.may_be_absent(floor, seen.end) or history.gave_up(key_history.key)):
        return
    answer = "not found" if seen.status == 404 else show_version(seen.version)
    why = f"{seen.site} answered {answer} to a {seen.method} at {seen.sent:.3f} s, below {show_version(floor)}"
    promise = NO_WRONG_DATA if was_opening else _promise(history, key_history, seen, floor)
    ledger.offend(promise, key_history.key, why + (", which no report lists" if promise is REPORT else ""))


def _promise(history: History, key_history: KeyHistory, seen: Call, floor: int) -> Promise:
    for failover in history.failovers:
        if failover.exposes(floor) and failover.step.start < seen.end:
            line = failover.lines.get(key_history.key)
            return NO_WRONG_DATA if line and line.version == show_version(floor) else REPORT
    return FRESH_READS if history.writer_of(epoch_of(floor)) == seen.site else PLANNED
