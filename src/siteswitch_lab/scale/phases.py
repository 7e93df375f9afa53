"""Measures each phase of a large run, and writes it down at once, so that a run that is cut short still tells."""

import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import msgspec

from siteswitch_lab.bench.base import Figures, is_error, latency_by_kind_ms
from siteswitch_lab.judge.pauses import Pauses, Span
from siteswitch_lab.judge.record import Call
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.progress import console
from siteswitch_lab.scale import meter
from siteswitch_lab.scale.balancer import TIMEOUT_S
from siteswitch_lab.scale.crowd import Crowd

_LAST_ANSWERS_S = TIMEOUT_S + 1


class Phases:
    def __init__(self, trial: Trial, crowd: Crowd) -> None:
        self._trial, self._crowd, self._later = trial, crowd, ThreadPoolExecutor(1)
        self._ended: dict[str, Future[Figures]] = {}

    @contextmanager
    def measured(self, name: str, **facts: Any) -> Iterator[Figures]:
        """The block may add figures of its own. The rest are gathered while the next phase runs."""
        folder, own = self._trial.lab.folder, facts
        (before, _), since, start = meter.read_all(folder), time.time(), self._trial.now()
        try:
            yield own
        finally:
            until, span = time.time(), (start, self._trial.now())
            own |= {"span": span, "usage": meter.usage(folder, before, collect(self._trial, name))}
            self._ended[name] = self._later.submit(self._finish, name, own, (since, until))

    def figures(self, name: str) -> Figures:
        return self._ended[name].result()

    def finish(self) -> None:
        """Return once every phase is written down."""
        for name in self._ended:
            self.figures(name)

    def _finish(self, name: str, own: Figures, wall: Span) -> Figures:
        time.sleep(max(0, wall[1] + _LAST_ANSWERS_S - time.time()))
        figures = {"reads": self._crowd.figures(*wall), "writes": write_figures(self._crowd.writes, own), **own}
        _write(self._trial, "phases", [{"phase": name, **figures}])
        reads = {field: figures["reads"].get(field) for field in ("per_second", "p50_ms", "p99_ms", "errors")}
        writes = {field: figures["writes"][field] for field in ("acknowledged_per_second", "errors")}
        writes |= figures["writes"]["latency_ms"].get("page", {})
        console.print(f"{name}: reads {reads}, writes {writes}", soft_wrap=True)
        return figures


def collect(trial: Trial, phase: str) -> meter.Reading:
    """Move into the record what the machines have noted since the last time. One that loses power forgets it."""
    reading, news = meter.read_all(trial.lab.folder, news=True)
    _write(trial, "warnings", [{"phase": phase, **warning} for part in news for warning in part.pop("warnings")])
    _write(trial, "machines", news)
    return reading


def _write(trial: Trial, file: str, lines: list[dict[str, Any]]) -> None:
    with (trial.folder / f"{file}.jsonl").open("ab") as opened:
        opened.write(msgspec.json.Encoder().encode_lines(lines))


def write_figures(writes: list[Call], phase: Figures) -> Figures:
    """The clients aim some writes at the other site on purpose. While it is `down`, they say nothing of the writer."""
    start, end = span = phase["span"]
    due = [call for call in writes if start <= call.start < end]
    within = [call for call in due if call.site != phase.get("down") or call.acknowledged]
    late = sorted(call.sent - call.start for call in within if not call.redirects)
    return {
        "acknowledged_per_second": round(sum(call.acknowledged for call in within) / (end - start)),
        "errors": sum(map(is_error, within)),
        "errors_by_status": dict(Counter(str(call.status) for call in within if is_error(call))),
        "sent_to_the_dead_site": len(due) - len(within),
        "latency_ms": latency_by_kind_ms([call for call in within if not call.redirects]),
        "worst_ms": round(max((call.end - call.start for call in within), default=0) * 1000),
        "longest_gap_seconds": Pauses(within).by_kind(span),
        "generator_p99_lateness_ms": round(late[int(len(late) * 0.99)] * 1000, 1) if late else None,
    }
