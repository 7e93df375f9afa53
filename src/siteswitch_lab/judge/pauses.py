"""Write pauses as clients see them: gaps between acknowledgements."""

import itertools
import math
import zlib
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable

from siteswitch_lab.judge.record import Call, Record, Step

KEY_GROUPS = 16

Span = tuple[float, float]


def kind_of(write: Call) -> str:
    return "delete" if write.method == "DELETE" else write.kind


def gaps(moments: list[float], span: Span) -> list[Span]:
    """Every gap between sorted moments that overlaps the span, at its full length. An open end stops at the span's."""
    start, end = span
    first, last = bisect_right(moments, start), bisect_left(moments, end)
    edges = [
        moments[first - 1] if first else start,
        *moments[first:last],
        moments[last] if last < len(moments) else end,
    ]
    return list(itertools.pairwise(edges))


class Pauses:
    def __init__(self, calls: Iterable[Call]) -> None:
        self._by_kind: defaultdict[str, list[float]] = defaultdict(list)
        self._by_group: defaultdict[int, list[float]] = defaultdict(list)
        writes = (call for call in calls if call.method != "GET" and call.acknowledged and not call.attempt)
        for call in sorted(writes, key=lambda call: call.end):
            self._by_kind[kind_of(call)].append(call.end)
            self._by_group[zlib.crc32(call.key.encode()) % KEY_GROUPS].append(call.end)

    def by_kind(self, span: Span) -> dict[str, float]:
        return {kind: _longest(moments, span) for kind, moments in sorted(self._by_kind.items())}

    def worst_kind(self, span: Span) -> float:
        return max(self.by_kind(span).values(), default=span[1] - span[0])

    def worst_group(self, span: Span) -> float:
        return max((_longest(moments, span) for moments in self._by_group.values()), default=span[1] - span[0])


def _longest(moments: list[float], span: Span) -> float:
    return round(max(end - start for start, end in gaps(moments, span)), 4)


def around_faults(record: Record) -> list[dict[str, object]]:
    """The longest gap for each kind of write from each outage's start until just after its end."""
    spans = outages(record.steps)
    if not spans:
        return []
    measured = Pauses(record.calls)
    offered = sorted(call.start for call in record.calls if call.method != "GET")
    faults = {step.start: str(step) for step in record.steps if step.role == "fault"}
    found: list[dict[str, object]] = []
    for start, end in spans:
        # The load may have been off for part of the outage, and then the gap says nothing.
        span = start, min(end + 1, record.steps[-1].end)
        if max(b - a for a, b in gaps(offered, span)) < 1:
            found.append({"fault": faults[start], "seconds": measured.by_kind(span)})
    return found


def outages(steps: Iterable[Step]) -> list[Span]:
    """When something was dead, frozen or cut off. Lag and stalls are not outages."""
    spans, broken, since = [], set[str](), 0.0
    for step in steps:
        if step.role != "fault":
            continue
        was_broken = bool(broken)
        if step.name in ("kill", "pause", "wipe", "fill", "cut"):
            broken.update(["link"] if step.name == "cut" else step.args)
        elif step.name in ("start", "resume", "restore", "free", "heal"):
            mended = ["link"] if step.name == "heal" else step.args
            broken = {name for name in broken if name not in mended and name.partition("-")[0] not in mended}
        if broken and not was_broken:
            since = step.start
        elif was_broken and not broken:
            spans.append((since, step.end))
    return [*spans, (since, math.inf)] if broken else spans
