"""Whether writes were served, and how long they waited, as their authors see it: a write's resends count with it."""

import math
import re
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from siteswitch_lab.bench.base import Figures, is_error
from siteswitch_lab.judge.pauses import kind_of
from siteswitch_lab.judge.record import Call


class _Wait(NamedTuple):
    start: float
    end: float
    served: bool


def service_figures(calls: Iterable[Call]) -> Figures:
    tries = defaultdict[int, list[Call]](list)
    for call in calls:
        if call.method != "GET":
            tries[call.write].append(call)
    by_kind = defaultdict[str, list[_Wait]](list)
    for same in tries.values():
        answered = [call.end for call in same if not is_error(call)]
        end = min(answered, default=max(call.end for call in same))
        kind = kind_of(same[0]) if same[0].expects is None else f"conditional {kind_of(same[0])}"
        by_kind[kind].append(_Wait(min(call.start for call in same), end, bool(answered)))
    waits = [wait for of_kind in by_kind.values() for wait in of_kind]
    return {
        "writes_unserved": sum(not wait.served for wait in waits),
        "slowest_write_seconds": round(max((wait.end - wait.start for wait in waits), default=0), 3),
        "worst_gap_seconds": {kind: _worst_gap(by_kind[kind]) for kind in sorted(by_kind)},
    }


def failures(calls: Iterable[Call]) -> dict[str, int]:
    """The tries that failed, by the status and the reason that they were given, less its numbers."""
    failed = (call for call in calls if call.method != "GET" and is_error(call))
    return dict(Counter(f"{call.status} {re.sub(r'[0-9]+', 'N', call.reason)}".strip() for call in failed))


def _worst_gap(waits: list[_Wait]) -> float:
    """The longest time from when a write was wanted until any was served. So a rare kind has no gaps by chance."""
    served = sorted(wait.end for wait in waits if wait.served)
    starts, worst = sorted(wait.start for wait in waits), 0.0
    # Each gap begins at an answer if a write was then waiting, and otherwise when the next one was due.
    ends = sorted(wait.end for wait in waits)
    for before, after in pairwise([-math.inf, *served, ends[-1]]):
        begun = bisect(starts, before)
        if begun > bisect(ends, before):
            worst = max(worst, after - before)
        elif begun < len(starts):
            worst = max(worst, after - starts[begun])
    return round(worst, 3)
