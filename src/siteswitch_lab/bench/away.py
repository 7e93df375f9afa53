"""The standby is dead for a long time, and then catches up by itself under load."""

import time

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, pages_to_edit
from siteswitch_lab.bench.behind import CAUGHT_UP_SECONDS
from siteswitch_lab.bench.pause import WARM_UP_SECONDS
from siteswitch_lab.drills.base import NO_MOVE
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import BARE

PATIENCE_SECONDS = 900


@benchmark
@click.option("--away-s", type=Finite(1, 3600), default=900.0, show_default=True, help="How long the standby is dead.")
@pages_to_edit
def away(load: str, rate: float, away_s: float, pages: int) -> Benchmark:
    """Kill the standby under load, start it again much later, and wait for it to catch up."""

    def script(trial: Trial) -> Figures:
        caught_up: dict[str, float] = {}

        def all_caught_up() -> bool:
            stores = trial.status().get("sites", {}).get(trial.standby, {}).get("stores", {})
            for name, store in stores.items():
                if store["behind_seconds"] is not None and store["behind_seconds"] < CAUGHT_UP_SECONDS:
                    caught_up.setdefault(name, round(trial.now() - returned, 1))
            return set(COPIED_STORES) <= set(caught_up)

        with trial.load():
            time.sleep(WARM_UP_SECONDS)
            trial.fault("kill", trial.standby)
            time.sleep(away_s)
            returned = trial.now()
            trial.fault("start", trial.standby)
            trial.expect(trial.wait_until(all_caught_up, PATIENCE_SECONDS), "the standby catches up", caught_up)
        return {"caught_up_seconds": caught_up}

    workload = named_load(load, pages, pages // 10, rate, max_seconds=away_s + 2 * PATIENCE_SECONDS)
    return Benchmark(workload, script, untested=NO_MOVE, lab_options=BARE)
