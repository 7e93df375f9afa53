"""The whole of a large lab's trial: its peak rate, switches, lost machines, and a power cut with its repair."""

import math
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, is_error, latency_by_kind_ms, load_writes
from siteswitch_lab.bench.emergency import emergency_figures, survey_and_restart
from siteswitch_lab.bench.pause import switch_figures
from siteswitch_lab.drills.base import stall
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.pauses import Pauses, Span
from siteswitch_lab.judge.record import Record, Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import SITES
from siteswitch_lab.progress import console
from siteswitch_lab.scale import meter
from siteswitch_lab.scale.crowd import Crowd
from siteswitch_lab.scale.hooked import HookedLab

_STEP_S = 6
_TRIES = 2
"""At one rate, since the caches are still filling."""
_OVERLOADED_MS = 1000
_STEADY_S = 20
_APART_S = 5
_DOWN_S = 10
_SPARE_S = 30


@benchmark
@click.option("--hook", required=True, help="A command that is given off, on, lag or unlag, and the hosts' addresses.")
@click.option("--reads", type=Finite(10, 10_000_000), default=400_000, show_default=True, help="A second, at most.")
@click.option("--p99-ms", type=Finite(1, 2_000), default=50, show_default=True, help="Slower reads are not sustained.")
@click.option("--zipf", type=Finite(0, 2), default=1.0, show_default=True, help="The skew of the reads.")
@click.option("--switches", type=click.IntRange(1, 100), default=5, show_default=True)
@click.option("--lag-s", type=Finite(0, 300), default=30.0, show_default=True, help="Before the power cut.")
def scale(rate: float, hook: str, reads: float, p99_ms: float, zipf: float, switches: int, lag_s: float) -> Benchmark:
    """Put a lab of many machines through everything, at the highest rate of reads that it sustains. It needs --dir."""
    keys = int(rate * (lag_s + _SPARE_S))
    workload = Workload(range(keys), range(keys // 15), rate)
    spans: dict[str, Span] = {}

    def script(trial: Trial) -> Figures:
        run = _Run(trial, hook, zipf, spans)
        try:
            ceiling = run.climb("reads_alone", reads, _OVERLOADED_MS)
            with trial.load():
                run.stay_at(run.climb("climb", reads, p99_ms) or ceiling / 2)
                with run.measured("steady"):
                    time.sleep(_STEADY_S)
                with run.measured("switches"):
                    for _ in range(switches):
                        run.switch()
                run.lose_machines()
            run.cut_the_power(lag_s)
        finally:
            run.crowd.set_rate(0)
        return run.finish()

    return Benchmark(workload, script, lambda record: _write_figures(record, spans))


class _Run:
    def __init__(self, trial: Trial, hook: str, zipf: float, spans: dict[str, Span]) -> None:
        self._folder, plan = trial.lab.folder, trial.lab.folder.plan
        if not plan.select(role="reader"):
            raise UsageError("This lab has no `reader`. Give --dir a machine's folder from `lab join`.")
        trial.lab = self._lab = HookedLab(trial.lab, hook)
        self._trial, self._spans, self._began, self._rate = trial, spans, time.time(), 0.0
        self.crowd = Crowd(self._folder, zipf, trial.workload)
        self._hosts = sorted({node.host for node in plan.nodes})
        self._figures: Figures = {"machines": len(self._hosts), "pages": plan.options.pages}
        self._figures |= {"files": plan.options.media, "reads_began": trial.now()}

    def climb(self, name: str, most: float, p99_ms: float) -> float:
        """Raise the rate until the reads fall behind or are too slow. Returns the last at which they did not."""
        steps, held = min(6, math.ceil(most / 1000)), 0
        self._figures[name] = []
        for rate in (round(most * step / steps) for step in range(1, steps + 1)):
            self.crowd.set_rate(rate)
            if not any(self._sustains(name, rate, p99_ms) for _ in range(_TRIES)):
                break
            held = rate
        self.crowd.set_rate(0)
        time.sleep(2)  # For the last answers.
        return held

    def stay_at(self, rate: float) -> None:
        self._figures["read_rate"] = self._rate = rate
        self.crowd.set_rate(rate)
        time.sleep(_STEP_S)

    def _sustains(self, name: str, rate: float, p99_ms: float) -> bool:
        time.sleep(_STEP_S)
        seen = self.crowd.figures(time.time() - _STEP_S + 2, time.time() - 1)
        self._figures[name].append({"rate": rate, **seen})
        self._tell(f"{rate} reads a second", seen)
        return bool(seen["per_second"] > 0.98 * rate and seen["p99_ms"] < p99_ms)

    @contextmanager
    def measured(self, name: str, *, meters: bool = True, sites: tuple[str, ...] = SITES) -> Iterator[None]:
        before = meter.read_all(self._folder) if meters else {}
        since, start = time.time(), self._trial.now()
        yield
        until, self._spans[name] = time.time(), (start, self._trial.now())
        usage = meter.usage(self._folder, before, meter.read_all(self._folder)) if meters else {}
        time.sleep(2)  # For the last answers.
        self._figures[name] = {"reads": self.crowd.figures(since, until, sites), "usage": usage}
        self._tell(name, self._figures[name])

    def switch(self) -> None:
        self._trial.require(self._trial.command("switch", "--to", self._trial.standby), "done", "aborted")
        time.sleep(_APART_S)

    def lose_machines(self) -> None:
        """Switches follow one another while they go, so that one is hit. An inventory always loses the same hosts."""
        trial = self._trial
        at_sites = list(dict.fromkeys(node.host for site in SITES for node in self._lab.nodes(site)))
        victims = random.Random(0).sample(at_sites, -(-len(self._hosts) // 20))
        self._figures["lost"] = [n.name for n in self._lab.nodes() if n.host in victims and n.role != "meter"]

        def lose() -> None:
            trial.fault("kill", *victims)
            time.sleep(_DOWN_S)
            trial.fault("start", *victims)

        with self.measured("lost_machines", meters=False), ThreadPoolExecutor(1) as pool:
            losing = pool.submit(lose)
            while not losing.done():
                step = trial.command("switch", "--to", trial.standby, "--drain-timeout-s", "15")
                trial.require(step, "done", "aborted", "refused")
                time.sleep(1)
            losing.result()
        trial.settle()

    def cut_the_power(self, lag_s: float) -> None:
        """Always to the first site, so that an operator can prepare for it."""
        trial, stalled = self._trial, COPIED_STORES if lag_s else ()
        trial.settle(drained=True)
        if trial.writer != SITES[0]:
            trial.switch()
            trial.settle(drained=True)
        self._lab.lagging = old = trial.writer
        with trial.load(zipf=None):
            stall(trial, *stalled)
            time.sleep(lag_s)
            with self.measured("power_cut", meters=False, sites=(trial.standby,)):
                trial.fault("kill", old)
                self.crowd.set_rate(self._rate, [trial.standby])
                failover = trial.failover()
        self.crowd.set_rate(0)
        survey_and_restart(trial, failover, stalled)
        trial.rejoin()

    def finish(self) -> Figures:
        seconds = self.crowd.by_second(self._began)
        self._trial.expect(not any("wrong" in second for second in seconds), "the readers get no wrong answer")
        return self._figures | {"reads_by_second": seconds}

    def _tell(self, what: str, seen: Figures) -> None:
        console.print(f"{self._trial.now():7.1f} s  {what}: {seen}", soft_wrap=True)


def _write_figures(record: Record, spans: dict[str, Span]) -> Figures:
    figures: Figures = {}
    pauses, writes = Pauses(record.calls), load_writes(record)
    for name, (start, end) in spans.items():
        within = [call for call in writes if start <= call.start < end]
        steps: list[Step] = [step for step in record.steps if start <= step.start < end]
        figures[name] = {
            "span": (start, end),
            "acknowledged_per_second": round(sum(call.acknowledged for call in within) / (end - start)),
            "errors": sum(map(is_error, within)),
            "latency_ms": latency_by_kind_ms(within),
            "worst_ms": round(max((call.end - call.start for call in within), default=0) * 1000),
            "longest_gap_seconds": pauses.by_kind((start, end)),
        }
        if any(step.name == "switch" for step in steps):
            figures[name] |= switch_figures(Record(record.calls, steps))
    _, since = spans.get("lost_machines", (0, 0))
    last = Record([c for c in record.calls if c.start > since], [s for s in record.steps if s.start > since])
    return {"writes_by_phase": figures, "emergency": emergency_figures(last)}
