"""Each write takes effect once, in order, and under its condition. Only a reported loss allows a second time."""

import itertools
import math
from bisect import bisect_left, bisect_right

from siteswitch_lab.judge.history import History, KeyHistory, Staircase, Write
from siteswitch_lab.judge.record import NO_VERSION, Call, epoch_of, show_version
from siteswitch_lab.judge.verdicts import ONCE, REPAIR, Ledger


def check(history: History, ledger: Ledger) -> None:
    resent = conditional = 0
    for key, key_history in history.keys.items():
        if not key_history.writes:
            continue
        acknowledged = key_history.acknowledged
        newest = Staircase((call.end, call.version) for call in acknowledged)
        for earlier, later in itertools.pairwise(acknowledged):
            if earlier.version == later.version and earlier.write != later.write:
                ledger.offend(ONCE, key, f"two writes were acknowledged as {show_version(later.version)}")
        for call in acknowledged:
            resent += call.attempt > 0
            if not call.attempt and call.version < (floor := newest.before(call.sent)):
                why = f"{show_version(call.version)} was sent after {show_version(floor)} had been acknowledged"
                ledger.offend(ONCE, key, why)
            if call.expects is not None:
                conditional += 1
                _check_condition(history, key_history, call, call.expects, ledger)
        for write in key_history.writes.values():
            if len(write.calls) > 1 or len(write.versions) > 1:
                _check_repeats(history, key_history, write, ledger)
        _check_replays(history, key_history, ledger)
    ledger.note(ONCE, "resends acknowledged", resent)
    ledger.note(ONCE, "conditional writes acknowledged", conditional)


def _between(key_history: KeyHistory, low: int, high: int) -> list[Call]:
    calls = key_history.acknowledged
    return calls[bisect_right(calls, low, key=lambda c: c.version) : bisect_left(calls, high, key=lambda c: c.version)]


def _check_condition(history: History, key_history: KeyHistory, call: Call, expects: int, ledger: Ledger) -> None:
    key, opening = key_history.key, key_history.opening
    before = (c for c in reversed(_between(key_history, expects, call.version)) if c.write != call.write)
    last = next((c for c in before if history.loss_admitted_from(key, c.version) > call.end), None)
    if expects == NO_VERSION:
        last = last or (opening if opening and opening.status == 200 else None)
        if last and (key_history.may_be_absent(last.version, call.end) or history.gave_up(key)):
            return
    if last:
        why = f"{show_version(call.version)} expected {show_version(expects)}, but came after"
        ledger.offend(ONCE, key, f"{why} {show_version(last.version)}")


def _was_undone(history: History, key_history: KeyHistory, write: Write, first: int, again: int) -> bool:
    """It got no answer, and was read only until a stalled replica took over. Its resend was seen only afterwards."""
    if any(call.acknowledged and call.version == first for call in write.calls):
        return False
    seen = [call for call in (*key_history.reads, *write.calls) if call.acknowledged]
    last = max((call.sent for call in seen if call.version == first), default=math.inf)
    following = min((call.end for call in seen if call.version == again), default=0)
    return any(last < kill.end and kill.start < following for kill in history.takeovers_over(write.calls))


def _check_repeats(history: History, key_history: KeyHistory, write: Write, ledger: Ledger) -> None:
    key = key_history.key
    for first, again in itertools.pairwise(sorted(write.versions)):
        if _was_undone(history, key_history, write, first, again):
            continue
        if not any(f.admits_loss(key, first) and f.epoch <= epoch_of(again) for f in history.failovers):
            why = f"one write took effect as {show_version(first)} and again as {show_version(again)}"
            if not history.gave_up(key):
                ledger.offend(ONCE, key, f"{why}, though no report lists it as lost")
    for first_call, resend in itertools.combinations(sorted(write.calls, key=lambda call: call.attempt), 2):
        forgotten = first_call.acknowledged and resend.status in (404, 412)
        if forgotten and history.loss_admitted_from(key, first_call.version) == math.inf:
            ledger.offend(ONCE, key, f"the resend of {show_version(first_call.version)} got {resend.status}")


def _check_replays(history: History, key_history: KeyHistory, ledger: Ledger) -> None:
    """An old body may return under a new version only if nothing has changed the key since."""
    key = key_history.key
    if not any(key in failover.lines for failover in history.failovers) or history.gave_up(key):
        return
    shown = [read for read in key_history.reads if read.status == 200 and not read.flaw]
    for call in {c.version: c for c in [*shown, *key_history.acknowledged]}.values():
        origin = history.origin(key_history, call)
        for other in _between(key_history, origin, call.version):
            same_tail = epoch_of(other.version) == epoch_of(origin) and call.method == "GET"
            if other.write != call.write and (same_tail or history.loss_admitted_from(key, other.version) > call.end):
                why = f"an older body was written again as {show_version(call.version)}"
                ledger.offend(REPAIR, key, f"{why}, over the newer {show_version(other.version)}")
                break
