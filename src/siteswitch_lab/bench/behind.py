"""A planned switch toward a site that trails in every store."""

import time

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.pause import AFTERMATH_SECONDS, WARM_UP_SECONDS, switch_figures
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import STORES, Trial
from siteswitch_lab.judge.verdicts import PRECISE, REPORT
from siteswitch_lab.judge.workload import Workload


@benchmark
@click.option("--behind-s", type=Finite(1, 120), default=30.0, show_default=True, help="How far each store trails.")
def behind(rate: float, behind_s: float) -> Benchmark:
    """Hold every store back under the standard load, then let go and switch at once."""

    def script(trial: Trial) -> Figures:
        with trial.load():
            time.sleep(WARM_UP_SECONDS)
            for store in STORES:
                trial.fault("stall", store)
            time.sleep(behind_s)
            stores = trial.status()["sites"][trial.standby]["stores"]
            for store in STORES:
                trial.fault("unstall", store)
            trial.switch()
            time.sleep(AFTERMATH_SECONDS + 1)
        return {"behind_seconds": {name: store["behind_seconds"] for name, store in stores.items()}}

    return Benchmark(Workload(range(20_000), range(2_000), rate), script, switch_figures, untested=(REPORT, PRECISE))
