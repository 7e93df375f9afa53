"""Writes are refused for at most 60 s, in a switch or not, while the site that writes has what it needs."""

import itertools
import math
from bisect import bisect_left
from collections import defaultdict

from siteswitch_lab.judge import availability, pauses
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Call, Step
from siteswitch_lab.judge.verdicts import PLANNED, WRITES_GO_ON, Ledger

MAX_PAUSE_SECONDS = 60
UNDER_LOAD_SECONDS = 5
ANSWER_SECONDS = 5
"""What a client may wait beyond a shorter `--max-pause-s`: a delete outwaits the leases of the old epoch."""


def check(history: History, ledger: Ledger) -> None:
    record = history.record
    writes: defaultdict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.method != "GET":
            writes[pauses.kind_of(call)].append(call)
    offered = {kind: sorted(call.start for call in calls) for kind, calls in writes.items()}
    switches = record.commands("switch")
    for step in switches:
        if any(_within(moments, step.start - UNDER_LOAD_SECONDS, step.start) for moments in offered.values()):
            ledger.evidence["switches under load"] += step.result.get("outcome") in ("done", "aborted")
    disabled = {site: availability.disabled(record, site) for site in history.sites}
    moves, last_writer = switches + record.commands("failover"), history.writer_of(max(history.claims, default=0)) or ""
    longest = {PLANNED: 0.0, WRITES_GO_ON: 0.0}
    for kind, calls in writes.items():
        taken = sorted((call.end, call.site) for call in calls if call.acknowledged)
        # If writes never resume, the pause lasts for as long as they were offered.
        for (start, before), (end, after) in itertools.pairwise([(-math.inf, ""), *taken, (math.inf, "")]):
            if len(tries := _within(offered[kind], start, end)) < 2:
                continue
            during = [step for step in switches if step.start < end and start < step.end]
            # The next writer's faults excuse only the time since it may have been given the writing.
            moved = min((s.start for s in moves if s.start < end and start < s.end), default=math.inf) if before else 0
            next_writers = [(max(since, moved), until) for since, until in disabled.get(after or last_writer, ())]
            seconds = _seconds_trying(tries, [*disabled.get(before, ()), *next_writers])
            promise = PLANNED if during else WRITES_GO_ON
            longest[promise] = max(longest[promise], seconds)
            if seconds > ANSWER_SECONDS and seconds > _allowed(history, during, (start, end)):
                cause = f", around `{during[0]}`" if during else ""
                ledger.offend(
                    promise, None, f"{kind} writes were refused for {seconds:.1f} s from {tries[0]:.1f} s{cause}"
                )
    ledger.note(PLANNED, "longest refusal, ms", round(longest[PLANNED] * 1000))
    ledger.note(WRITES_GO_ON, "longest refusal with no switch, ms", round(longest[WRITES_GO_ON] * 1000))


def _allowed(history: History, switches: list[Step], gap: pauses.Span) -> float:
    """A shorter limit binds a switch that has no fault to wait out."""
    if len(switches) != 1 or any(
        start < gap[1] and gap[0] < end for start, end in pauses.outages(history.record.steps)
    ):
        return MAX_PAUSE_SECONDS
    asked = dict(itertools.pairwise(switches[0].args)).get("--max-pause-s", MAX_PAUSE_SECONDS)
    return min(MAX_PAUSE_SECONDS, float(asked) + ANSWER_SECONDS)


def _within(moments: list[float], start: float, end: float) -> list[float]:
    return moments[bisect_left(moments, start) : bisect_left(moments, end)]


def _seconds_trying(tries: list[float], excused: list[pauses.Span]) -> float:
    """Time in which nobody tried to write does not count."""
    return sum(
        later - earlier
        for earlier, later in itertools.pairwise(tries)
        if later - earlier < UNDER_LOAD_SECONDS and not any(start <= earlier < end for start, end in excused)
    )
