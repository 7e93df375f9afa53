"""The whole of a large lab's trial: its peak load, switches, a power cut with its repair, and lost machines."""

from collections.abc import Callable

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, load_writes
from siteswitch_lab.bench.emergency import emergency_figures
from siteswitch_lab.bench.pause import switch_figures
from siteswitch_lab.drills.base import NO_FAILOVER
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import SITES
from siteswitch_lab.scale.crowd import Crowd
from siteswitch_lab.scale.hooked import HookedLab
from siteswitch_lab.scale.phases import write_figures
from siteswitch_lab.scale.steps import PLANTED, Steps

_STEPS = ("steady", "switches", "emergency", "machines", "ceiling")
_MOST_SECONDS = 3600
_CEILING_TIMES = 4


@benchmark
@click.option("--step", "steps", type=click.Choice(_STEPS), multiple=True, default=_STEPS, help="By default, all.")
@click.option("--hook", default="", help="A command that is given `off` or `on`, and the hosts' addresses.")
@click.option("--reads", type=Finite(10, 10_000_000), default=400_000, show_default=True, help="A second.")
@click.option("--reads-at", type=click.Choice(SITES), help="Send all reads to this site. By default each gets half.")
@click.option("--lags/--no-lags", default=True, help="Whether the stores lag by 0.5 to 3 s, on a lab that can.")
@click.option("--steady-s", type=Finite(3, 600), default=20, show_default=True, help="At each skew of the reads.")
@click.option("--switches", type=click.IntRange(1, 100), default=10, show_default=True)
@click.option("--lose", type=click.Choice(SITES), default=SITES[0], show_default=True, help="In the power cut.")
@click.option("--lag-s", type=Finite(0, 300), default=30.0, show_default=True, help="Before the power cut.")
@click.option("--p99-ms", type=Finite(1, 2_000), default=50, show_default=True, help="The reads' ceiling is here.")
def scale(
    lab: Lab,
    rate: float,
    steps: tuple[str, ...],
    hook: str,
    reads: float,
    reads_at: str | None,
    lags: bool,
    steady_s: float,
    switches: int,
    lose: str,
    lag_s: float,
    p99_ms: float,
) -> Benchmark:
    """Put a lab of many machines through everything, under the rough load over all its keys. It needs --dir."""
    plan = lab.folder.plan
    if not plan.select(role="reader"):
        raise UsageError("This lab has no `reader`. Give --dir a machine's folder from `lab join`.")
    if not hook and {"emergency", "machines"} & {*steps}:
        raise UsageError("The steps `emergency` and `machines` cut machines' power, and so need --hook.")
    if lag_s and "emergency" in steps and not plan.options.lags:
        raise UsageError("This lab cannot stall its stores. Set `lags = true` in its inventory, or give --lag-s 0.")
    changes: Figures = {"reads_per_write": 0, "on_loaded_keys": True, "max_seconds": _MOST_SECONDS, "max_writes": 10**8}
    changes |= {} if lags and plan.options.lags else {"lag_seconds": None}
    workload = named_load("rough", plan.options.pages, plan.options.media - PLANTED, rate, **changes)
    phases: dict[str, Figures] = {}

    def script(trial: Trial) -> Figures:
        trial.lab = HookedLab(trial.lab, hook)
        with Crowd(trial) as crowd:
            run = Steps(trial, crowd, reads, (reads_at,) if reads_at else SITES)
            filling = run.wait_for_filling()
            doing: dict[str, Callable[[], None]] = {
                "steady": lambda: run.steady(steady_s),
                "switches": lambda: run.switch(switches),
                "emergency": lambda: run.lose_the_writer(lose, lag_s),
                "machines": run.lose_machines,
                "ceiling": lambda: run.raise_reads(p99_ms, _CEILING_TIMES * reads),
            }
            try:
                with trial.load():
                    run.warm_up()
                    for step in (step for step in _STEPS if step in steps):
                        doing[step]()
                    crowd.set_rate(0)
            finally:
                phases.update(run.phases.all_figures())
        trial.premise(not crowd.missed_trades, "every reader hands over all its doubtful answers")
        sizes = {"machines": len({node.host for node in plan.nodes}), "pages": plan.options.pages}
        return sizes | {"files": plan.options.media, "filling": filling}

    def figures(record: Record) -> Figures:
        writes = load_writes(record)
        for name, phase in phases.items():
            start, end = phase["span"]
            phase["writes"] = write_figures(writes, phase["span"])  # Now with the slowest.
            if name.startswith("switch"):
                phase |= switch_figures(Record(writes, [step for step in record.steps if start <= step.start < end]))
        return {"phases": phases, "emergency": emergency_figures(record)}

    untested = [] if "emergency" in steps else [*NO_FAILOVER]
    return Benchmark(workload, script, figures, untested=untested + [PLANNED] * ("switches" not in steps))
