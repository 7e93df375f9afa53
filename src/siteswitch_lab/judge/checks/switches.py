"""A planned switch refuses writes for at most 60 s, and every command tells the truth about how it ended."""

import math
from bisect import bisect_left

from siteswitch_lab.judge import pauses
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Step, epoch_of
from siteswitch_lab.judge.verdicts import INTERFACE, PLANNED, Ledger

MAX_PAUSE_SECONDS = 60
EXIT_CODES = {"done": 0, "refused": 3, "aborted": 4, "needs_attention": 5, "unknown": 6}
UNDER_LOAD_SECONDS = 5


def check(history: History, ledger: Ledger) -> None:
    record = history.record
    for step in record.steps:
        if step.role == "command" and (why := _misbehaved(step)):
            ledger.offend(INTERFACE, None, f"`{step}` at {step.start:.1f} s {why}")
    acknowledged = sorted(call.end for call in history.first_acknowledgements)
    offered = sorted(call.start for call in record.calls if call.method != "GET")
    outages = pauses.outages(record.steps)
    longest = 0.0
    for step in record.commands("switch"):
        _check_outcome(history, step, ledger)
        if bisect_left(offered, step.start - UNDER_LOAD_SECONDS) == bisect_left(offered, step.start):
            continue
        ledger.evidence["switches under load"] += step.result.get("outcome") in ("done", "aborted")
        never = [math.inf]  # If writes never resume, the pause lasts for as long as they were offered.
        for start, end in pauses.gaps(acknowledged + never, (step.start, step.end)):
            if end - start < longest:
                continue
            # Time in which nobody tried to write, or in which something was broken, is not the switch's doing.
            tried = offered[bisect_left(offered, start) : bisect_left(offered, end)] or [start]
            tries = pauses.gaps(tried, (tried[0], tried[-1]))
            refusing = sum(b - a for a, b in tries if b - a < 1 and not any(x <= a < y for x, y in outages))
            longest = max(longest, refusing)
            if refusing > MAX_PAUSE_SECONDS:
                ledger.offend(PLANNED, None, f"`{step}` left writes refused for {refusing:.1f} s from {start:.1f} s")
    ledger.note(PLANNED, "longest pause, ms", round(longest * 1000))


def _misbehaved(step: Step) -> str:
    outcome = step.result.get("outcome")
    if "broken" in step.result:
        return str(step.result["broken"])
    if outcome is not None and EXIT_CODES.get(outcome) != step.exit_code:
        return f"said {outcome} and exited with {step.exit_code}"
    return ""


def _check_outcome(history: History, step: Step, ledger: Ledger) -> None:
    target, outcome = step.args[step.args.index("--to") + 1], step.result.get("outcome")
    if outcome == "done" and step.result.get("writer") != target:
        ledger.offend(PLANNED, None, f"`{step}` said done, with {step.result.get('writer')} as the writer")
    moves = [s for name in ("switch", "failover") for s in history.record.commands(name) if s is not step]
    unsettled = any(s.start < step.end and (s.end > step.start or s.result.get("outcome") == "unknown") for s in moves)
    if outcome not in ("aborted", "refused") or unsettled:
        return
    until = min((s.start for s in moves if s.start > step.start), default=math.inf)
    before = [c for c in history.first_acknowledgements if c.end < step.start]
    if before and max(before, key=lambda call: call.version).site != target:
        for call in history.first_acknowledgements:
            if call.site == target and step.start < call.sent and call.end < until:
                why = f"`{step}` said {outcome}, yet {target} wrote in epoch {epoch_of(call.version)}"
                ledger.offend(PLANNED, (call.kind, call.key), why)
                break
