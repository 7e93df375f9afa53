"""A planned switch toward a site that trails in every store."""

import time

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, pages_to_edit
from siteswitch_lab.bench.pause import AFTERMATH_SECONDS, WARM_UP_SECONDS, switch_figures
from siteswitch_lab.drills.base import NO_FAILOVER, stall, unstall
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.link.conditions import STORES

CAUGHT_UP_SECONDS = 3


@benchmark
@click.option("--behind-s", type=Finite(1, 120), default=30.0, show_default=True, help="How far each store trails.")
@pages_to_edit
def behind(load: str, rate: float, behind_s: float, pages: int) -> Benchmark:
    """Hold every store back under load, then let go and switch at once."""

    def script(trial: Trial) -> Figures:
        with trial.load():
            time.sleep(WARM_UP_SECONDS)
            stall(trial, *STORES)
            time.sleep(behind_s)
            stores = trial.status()["sites"][trial.standby]["stores"]
            unstall(trial, *STORES)
            trial.lift_lags()
            trial.switch()
            time.sleep(AFTERMATH_SECONDS + 1)
        return {"behind_seconds": {name: store["behind_seconds"] for name, store in stores.items()}}

    workload = named_load(load, pages, pages // 10, rate)
    return Benchmark(workload, script, catch_up_figures, untested=NO_FAILOVER)


def catch_up_figures(record: Record) -> Figures:
    """Also which store held the switch up: the last moment of it at which `status` showed each one trailing."""
    trailed: dict[str, float] = {}
    for switch in record.commands("switch"):
        for sample in (step for step in record.steps if step.role == "sample" and step.start < switch.end):
            stores = sample.result["sites"][switch.args[-1]]["stores"] if sample.result else {}
            late = [name for name, store in stores.items() if (store["behind_seconds"] or 0) > CAUGHT_UP_SECONDS]
            trailed |= dict.fromkeys(late, round(sample.start - switch.start, 1))
    return switch_figures(record) | {"caught_up_seconds": trailed}
