"""Writes are refused for at most 60 s, in a switch or not, while the site that writes has what it needs."""

import itertools
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from siteswitch_lab.judge import availability, pauses
from siteswitch_lab.judge.history import History
from siteswitch_lab.judge.record import Call, Step
from siteswitch_lab.judge.verdicts import CELLS_GO_ON, PLANNED, WRITES_GO_ON, Ledger

MAX_PAUSE_SECONDS = 60
UNDER_LOAD_SECONDS = 5
ANSWER_SECONDS = 5
"""What a client may wait beyond a shorter `--max-pause-s`: a delete outwaits the leases of the old epoch."""


def check(history: History, ledger: Ledger) -> None:
    record = history.record
    writes = [call for call in record.calls if call.method != "GET"]
    switches, offered = record.commands("switch"), sorted(call.start for call in writes)
    for step in switches:
        if _within(offered, step.start - UNDER_LOAD_SECONDS, step.start):
            ledger.evidence["switches under load"] += step.result.get("outcome") in ("done", "aborted")
    disabled = {site: availability.disabled(record, site) for site in history.sites}
    longest = {PLANNED: 0.0, WRITES_GO_ON: 0.0}
    for kind, gap, since, seconds in _refusals(history, writes, disabled):
        during = [step for step in switches if step.start < gap[1] and gap[0] < step.end]
        promise = PLANNED if during else WRITES_GO_ON
        longest[promise] = max(longest[promise], seconds)
        if seconds > ANSWER_SECONDS and seconds > _allowed(history, during, gap):
            cause = f", around `{during[0]}`" if during else ""
            ledger.offend(promise, None, f"{kind} writes were refused for {seconds:.1f} s from {since:.1f} s{cause}")
    ledger.note(PLANNED, "longest refusal, ms", round(longest[PLANNED] * 1000))
    ledger.note(WRITES_GO_ON, "longest refusal with no switch, ms", round(longest[WRITES_GO_ON] * 1000))
    if record.cells:
        _check_cells(history, writes, disabled, ledger)


def _check_cells(history: History, writes: list[Call], disabled: dict[str, list[pauses.Span]], ledger: Ledger) -> None:
    """The other cells' writes hide one that takes none. A dead writer is no excuse once a failover has been ordered."""
    cells, count = defaultdict[int, list[Call]](list), history.record.cells
    for call in writes:
        cells[call.cell(count)].append(call)
    orders = [step.start for step in history.record.commands("failover")]
    excused = {
        site: [(since, min([until, *(at for at in orders if at > since)])) for since, until in spans]
        for site, spans in disabled.items()
    }
    longest = 0.0
    for cell, calls in sorted(cells.items()):
        for kind, _, since, seconds in _refusals(history, calls, excused):
            longest = max(longest, seconds)
            if seconds > MAX_PAUSE_SECONDS:
                why = f"cell {cell} refused {kind} writes for {seconds:.1f} s from {since:.1f} s"
                ledger.offend(CELLS_GO_ON, None, why)
    ledger.note(CELLS_GO_ON, "longest refusal in one cell, ms", round(longest * 1000))


def _refusals(
    history: History, writes: list[Call], disabled: dict[str, list[pauses.Span]]
) -> Iterator[tuple[str, pauses.Span, float, float]]:
    """Each gap between acknowledgements of one kind, with its first try, and the seconds of trying that it cost."""
    kinds: defaultdict[str, list[Call]] = defaultdict(list)
    for call in writes:
        kinds[pauses.kind_of(call)].append(call)
    moves = history.record.commands("switch") + history.record.commands("failover")
    last_writer = history.writer_of(max(history.claims, default=0)) or ""
    for kind, calls in kinds.items():
        offered = sorted(call.start for call in calls)
        taken = sorted((call.end, call.site) for call in calls if call.acknowledged)
        # If writes never resume, the pause lasts for as long as they were offered.
        for (start, before), (end, after) in itertools.pairwise([(-math.inf, ""), *taken, (math.inf, "")]):
            if len(tries := _within(offered, start, end)) < 2:
                continue
            # The next writer's faults excuse only the time since it may have been given the writing.
            moved = min((s.start for s in moves if s.start < end and start < s.end), default=math.inf) if before else 0
            next_writers = [(max(since, moved), until) for since, until in disabled.get(after or last_writer, ())]
            yield kind, (start, end), tries[0], _seconds_trying(tries, [*disabled.get(before, ()), *next_writers])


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
