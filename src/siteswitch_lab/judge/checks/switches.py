"""A planned switch refuses writes for at most 60 s, and every command tells the truth about how it ended."""

import itertools
import math
from bisect import bisect_left
from collections import defaultdict

from siteswitch_lab.judge import pauses
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Call, Step, epoch_of
from siteswitch_lab.judge.verdicts import INTERFACE, PLANNED, Ledger

MAX_PAUSE_SECONDS = 60
EXIT_CODES = {"done": 0, "refused": 3, "aborted": 4, "needs_attention": 5, "unknown": 6}
UNDER_LOAD_SECONDS = 5


def check(history: History, ledger: Ledger) -> None:
    record = history.record
    for step in record.steps:
        if step.role == "command" and (why := _misbehaved(step)):
            ledger.offend(INTERFACE, None, f"`{step}` at {step.start:.1f} s {why}")
    writes: defaultdict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.method != "GET":
            writes[pauses.kind_of(call)].append(call)
    offered = {kind: sorted(call.start for call in calls) for kind, calls in writes.items()}
    taken = {kind: sorted(call.end for call in calls if call.acknowledged) for kind, calls in writes.items()}
    # A switch must end in time even if its controller does not live to see it.
    excuses = (step for step in record.steps if not any("-controller-" in name for name in step.args))
    outages, longest = pauses.outages(excuses), 0.0
    for step in record.commands("switch"):
        _check_outcome(history, step, ledger)
        if not any(_within(moments, step.start - UNDER_LOAD_SECONDS, step.start) for moments in offered.values()):
            continue
        ledger.evidence["switches under load"] += step.result.get("outcome") in ("done", "aborted")
        for kind in writes:
            # If writes never resume, the pause lasts for as long as they were offered.
            for start, end in pauses.gaps([*taken[kind], math.inf], (step.start, step.end)):
                refusing = _seconds_trying(_within(offered[kind], start, end), outages)
                longest = max(longest, refusing)
                if refusing > MAX_PAUSE_SECONDS:
                    why = f"`{step}` left {kind} writes refused for {refusing:.1f} s from {start:.1f} s"
                    ledger.offend(PLANNED, None, why)
    ledger.note(PLANNED, "longest refusal, ms", round(longest * 1000))


def _within(moments: list[float], start: float, end: float) -> list[float]:
    return moments[bisect_left(moments, start) : bisect_left(moments, end)]


def _seconds_trying(tries: list[float], outages: list[pauses.Span]) -> float:
    """Time in which nobody tried to write, or in which something was broken, is not the switch's doing."""
    return sum(
        later - earlier
        for earlier, later in itertools.pairwise(tries)
        if later - earlier < UNDER_LOAD_SECONDS and not any(start <= earlier < end for start, end in outages)
    )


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
