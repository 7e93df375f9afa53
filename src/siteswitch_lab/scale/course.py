"""A large run from end to end. Each step has a time limit, and one that fails leaves the site fit for the next."""

import dataclasses
import math
import signal
import time
import traceback
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path

from siteswitch_lab.bench.base import Figures
from siteswitch_lab.drills.base import NO_FAILOVER, NO_MOVE
from siteswitch_lab.errors import LabError, UsageError
from siteswitch_lab.judge import runs, words
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import COMPARED, PLANNED, Promise
from siteswitch_lab.judge.workload import Workload, named_load
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import SITES, Node, Plan
from siteswitch_lab.progress import console
from siteswitch_lab.scale import meter
from siteswitch_lab.scale.crowd import Crowd
from siteswitch_lab.scale.phases import collect
from siteswitch_lab.scale.power import Power, silent
from siteswitch_lab.scale.steps import PLANTED, Steps, cell_of

STEPS = ("steady", "switches", "machines", "emergency", "ceiling")
"""The emergency comes late, so that no switch waits for the old site's web processes to fill again."""
LIMITS_S = {
    "loading": 1800,
    "filling": 900,
    "warm_up": 120,
    "steady": 1300,
    "emergency": 1500,
    "comparing": 600,
    "switches": 600,
    "machines": 600,
    "ceiling": 300,
    "compared": 900,
    "mending": 420,
    "closing": 600,
    "all": 86400,
}
"""`comparing` lies within `emergency`. A comparison that takes longer goes on with no load, and `compared`
waits for it. `mending` follows a step that failed. `all` is for the whole run, but never shortens the last reads."""
_RESERVED_S = {"emergency": 420, "switches": 60, "machines": 120, "closing": 180}
"""What a step leaves of `all` for each of these that is still to come. They take at least that at the full size."""
_CEILING_TIMES = 4
_TELLING_S = 30
_AGAIN_S = 10
"""An event loop only logs an interruption, so it is repeated."""


class OutOfTimeError(Exception):
    pass


@contextmanager
def within(seconds: float) -> Iterator[None]:
    """Interrupt whatever the main thread is waiting for after so long."""

    def interrupt(*_: object) -> None:
        raise OutOfTimeError(f"it had not ended after {seconds:.0f} s")

    handler = signal.signal(signal.SIGALRM, interrupt)
    timer = signal.setitimer(signal.ITIMER_REAL, seconds, _AGAIN_S)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, *timer)
        signal.signal(signal.SIGALRM, handler)


@dataclasses.dataclass(frozen=True)
class Course:
    """`bench scale --help` describes each setting."""

    rate: float
    steps: tuple[str, ...]
    reads: float
    load: str = "rough"
    reads_at: str | None = None
    lags: bool = True
    steady_s: float = 20
    switches: int = 10
    lag_s: float = 30
    p99_ms: float = 50
    away_until_compared: bool = False
    limits_s: Mapping[str, float] = dataclasses.field(default_factory=LIMITS_S.copy)

    @property
    def cuts_power(self) -> bool:
        return bool({"emergency", "machines"} & {*self.steps})

    @property
    def untested(self) -> list[Promise]:
        if not self.cuts_power and "switches" not in self.steps:
            return [*NO_MOVE, COMPARED]
        return [*NO_FAILOVER, COMPARED] * ("emergency" not in self.steps) + [PLANNED] * ("switches" not in self.steps)

    def limit_s(self, step: str, now: float, later: Collection[str]) -> float:
        """How long a step may take that begins so far into the run."""
        reserved = sum(_RESERVED_S.get(name, 0) for name in (*later, "closing"))
        return min(self.limits_s[step], math.inf if step == "closing" else self.limits_s["all"] - now - reserved)

    def workload(self, plan: Plan) -> Workload:
        """It refuses a lab that this run cannot use."""
        if not plan.select(role="reader"):
            raise UsageError("This lab has no `reader`. Give --dir a machine's folder from `lab join`.")
        if self.lag_s and "emergency" in self.steps and not plan.options.lags:
            raise UsageError("This lab cannot stall its stores. Set `lags = true` in its inventory, or give --lag-s 0.")
        changes: Figures = {"reads_per_write": 0, "on_loaded_keys": True, "max_seconds": 86400, "max_writes": 10**8}
        changes |= {} if self.lags and plan.options.lags else {"lag_seconds": None}
        load = named_load(self.load, plan.options.pages, plan.options.media - PLANTED, self.rate, **changes)
        return dataclasses.replace(load, mbit=None)  # The machines' own network has the cap.


class Run:
    """Its `facts` are in the record as run.json, which is written again after each step."""

    def __init__(self, trial: Trial, course: Course, power: Power, speeds: Figures | None = None) -> None:
        self._trial, self._course, self._power, self._plan = trial, course, power, trial.lab.folder.plan
        options = self._plan.options
        self.facts: Figures = {"machines": len({node.host for node in self._plan.nodes}), "cells": options.shards}
        self.facts |= {"pages": options.pages, "files": options.media, "course": dataclasses.asdict(course)}
        self.facts |= {"carry_bytes": options.carry_bytes, "seconds": {}, "failed_steps": {}}
        self.facts |= {"clock": time.time() - trial.now(), "hosts": _hosts(self._plan, speeds or {})}

    def attempt(self, name: str, step: Callable[[], object], later: Collection[str] = ()) -> bool:
        began, seconds = time.monotonic(), self._course.limit_s(name, self._trial.now(), later)
        try:
            if seconds <= 0:
                raise OutOfTimeError("there was no time for it")
            with within(seconds):
                step()
        except Exception as error:  # The machines are paid for, so even a bug in one step must not waste the rest.
            traceback.print_exc()
            self.facts["failed_steps"][name] = repr(error)
            self._trial.premise(False, f"the step `{name}` ends: {error!r}")
            return False
        finally:
            self.facts["seconds"][name] = round(time.monotonic() - began, 1)
            runs.save(self._trial.folder / "run.json", self.facts)
        return True

    def wait_for_loading(self) -> None:
        """No controller starts before the data is loaded. A machine whose loader fails leaves the lab."""
        trial, plan, loaded, came = self._trial, self._plan, False, set[Node]()
        hosts = {plan.shard(site, shard)[0].host for site in SITES for shard in range(plan.options.shards)}
        loaders = [node for node in plan.select(role="meter") if node.host in hosts]
        while not loaded:
            away = set(silent(silent(loaders)))
            if left := sorted(node.name for node in came & away):
                raise LabError(f"The machines of {', '.join(left)} have left, so their shards' load will never end.")
            came |= {*loaders} - away
            loaded = trial.wait_until(lambda: bool(trial.status()), _TELLING_S, 1)
            self.facts["loading"] = parts = meter.loading(trial.lab.folder)
            told = "; ".join(f"{name}: {p['least']} to {p['most']} on {p['machines']}" for name, p in parts.items())
            console.print(f"{trial.now():7.1f} s  {told}", soft_wrap=True)

    def take_steps(self, after_each: Callable[[str], None] = lambda _: None) -> None:
        trial, course = self._trial, self._course
        absent = {node.host for node in silent(silent(self._plan.select(role="meter")))}
        self.facts["absent"] = [node.name for node in self._plan.nodes if node.host in absent]
        webs = frozenset(f"http://{node.address}" for node in self._plan.select(role="web") if node.host in absent)
        trial.target = dataclasses.replace(trial.target, absent=webs)
        with Crowd(trial, absent) as crowd:
            trial.sweep, trial.sweeps_together = crowd.sweep, True
            sites = (course.reads_at,) if course.reads_at else SITES
            steps = Steps(trial, crowd, self._power, absent, course.reads, sites)
            doing: dict[str, Callable[[], None]] = {
                "filling": lambda: self.facts.update(filling=steps.fill()),
                "warm_up": steps.warm_up,
                "steady": lambda: steps.steady(course.steady_s),
                "switches": lambda: steps.switch(course.switches),
                "machines": steps.lose_machines,
                "emergency": lambda: steps.lose_the_writer(
                    course.lag_s, course.limits_s["comparing"], away_until_compared=course.away_until_compared
                ),
                "ceiling": lambda: steps.raise_reads(course.p99_ms, _CEILING_TIMES * course.reads),
                "compared": steps.judge_the_comparison,
            }
            self.facts["switch_tries"] = steps.switches.tries
            later = [name for name in doing if name not in STEPS or name in course.steps]
            try:
                while later:
                    name = later.pop(0)
                    is_fit = self.attempt(name, doing[name], later)
                    after_each(name)
                    # The last reads need a mended site, so mending leaves time for them alone.
                    if not is_fit and not self.attempt("mending", steps.mend):
                        break
            finally:
                steps.end()


def _hosts(plan: Plan, speeds: Figures) -> Figures:
    """Each under its meter's name, with the speeds that were probed at its address."""
    hosts = {}
    for host in plan.select(role="meter"):
        nodes = [node for node in plan.nodes if node.host == host.host and node != host]
        cells = sorted({cell for node in nodes if (cell := cell_of(plan, node)) is not None})
        hosts[host.name] = {"nodes": [node.name for node in nodes], "cells": cells, **speeds.get(host.host, {})}
    return hosts


def conduct(
    lab: Lab,
    folder: Path,
    course: Course,
    power: Power,
    speeds: Figures | None = None,
    after_each: Callable[[str], None] = lambda _: None,
) -> None:
    """Wait for a lab that is still loading, take every step, and leave the record in that folder, unjudged."""
    trial = Trial(lab, folder, course.workload(lab.folder.plan), words.log_step)
    run = Run(trial, course, power, speeds)
    with ExitStack() as closing:

        def begin() -> None:
            run.wait_for_loading()
            closing.enter_context(trial.running("bench-scale", course.untested))

        if run.attempt("loading", begin):
            run.take_steps(after_each)
            run.attempt("closing", closing.close)
            collect(trial, "closing")
