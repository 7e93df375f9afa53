"""A planned switch toward a site that trails."""

import time

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, pages_to_edit
from siteswitch_lab.bench.pause import AFTERMATH_SECONDS, WARM_UP_SECONDS, switch_figures
from siteswitch_lab.drills.base import NO_FAILOVER, stall, unstall
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Sizes, Workload, named_load
from siteswitch_lab.link.conditions import STORES
from siteswitch_lab.plan import BARE

CAUGHT_UP_SECONDS = 3
NARROW_MBIT, UPLOAD_BYTES, PAGES_PER_SECOND = 16, 100_000, 40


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
    return Benchmark(workload, script, catch_up_figures, untested=NO_FAILOVER, lab_options=BARE)


@benchmark
@click.option("--uploads", type=Finite(0.1, 5), default=1.2, show_default=True, help="As a multiple of the link.")
def crowded_link(uploads: float) -> Benchmark:
    """Ask 16 Mbit/s to carry more files than it can, beside 40 pages a second, and switch after 10 s."""

    def script(trial: Trial) -> None:
        with trial.load():
            time.sleep(10)
            trial.require(trial.command("switch", "--to", trial.standby, "--drain-timeout-s", "40"), "done", "aborted")
            time.sleep(AFTERMATH_SECONDS)
        trial.fault("link", mbit=1000)

    files = uploads * NARROW_MBIT * 125_000 / UPLOAD_BYTES
    rate, sizes = files + PAGES_PER_SECOND, Sizes(UPLOAD_BYTES)
    workload = Workload(range(1000), range(1000), rate, file_share=files / rate, file_sizes=sizes, mbit=NARROW_MBIT)
    return Benchmark(workload, script, switch_figures, untested=NO_FAILOVER, lab_options=BARE)


def catch_up_figures(record: Record) -> Figures:
    """Also which store held the switch up: the last moment of it at which `status` showed each one trailing."""
    trailed: dict[str, float] = {}
    for switch in record.commands("switch"):
        for sample in (step for step in record.steps if step.role == "sample" and step.start < switch.end):
            stores = sample.result["sites"][switch.args[-1]]["stores"] if sample.result else {}
            late = [name for name, store in stores.items() if (store["behind_seconds"] or 0) > CAUGHT_UP_SECONDS]
            trailed |= dict.fromkeys(late, round(sample.start - switch.start, 1))
    return switch_figures(record) | {"caught_up_seconds": trailed}
