"""Puts that ride in the journal: the writer is lost while the standby's stores cannot keep up, and none is lost."""

import time
from collections import Counter

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.emergency import AROUND_SECONDS, SPARE_SECONDS, emergency_figures, survey_and_restart
from siteswitch_lab.drills.base import stall
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.link.conditions import COPIED_STORES

_LEAST_SHARE = 0.99


@benchmark
@click.option("--seconds", type=Finite(1, 300), default=30.0, show_default=True, help="Before the writer is killed.")
@click.option(
    "--trouble",
    type=click.Choice(["stall", "cut", "outage"]),
    default="stall",
    show_default=True,
    help="The stores' links stall, the sites are cut apart, or the standby's stores are down.",
)
def carried(load: str, rate: float, seconds: float, trouble: str) -> Benchmark:
    """Keep the stores from replicating under edits to distinct keys, kill the writer, and fail over.

    Every carried key is served by `report_seconds`.
    """
    keys = max(1000, int(rate * (seconds + SPARE_SECONDS)))

    def script(trial: Trial) -> Figures:
        old, new = trial.writer, trial.standby
        stores = [node.name for node in trial.lab.nodes() if node.place == new and node.role in COPIED_STORES]
        with trial.load(zipf=None):
            time.sleep(AROUND_SECONDS)
            if trouble == "stall":
                stall(trial, *COPIED_STORES)
            else:
                trial.fault(*(("cut", old, new) if trouble == "cut" else ("kill", *stores)))
            time.sleep(seconds)
            status = trial.command("status", "--via", old).result
            trial.fault("kill", old)
            if trouble != "outage":
                failover = trial.failover()
                time.sleep(AROUND_SECONDS)
        if trouble == "outage":
            trial.fault("start", *stores)
            trial.wait_for_stores(new)
            with trial.load(pages=range(keys, trial.workload.pages.stop), file_share=0):
                failover = trial.failover()
                time.sleep(AROUND_SECONDS)
        share, found = status.get("carried_share"), Counter(line.finding for line in trial.report(failover).findings)
        trial.premise((share or 0) >= _LEAST_SHARE, f"{_LEAST_SHARE:.0%} of puts carried: the share was {share}")
        trial.expect(not (found["lost"] or found["dangling"]), "no put is lost or lacks its body", found)
        if trouble == "cut":
            trial.fault("heal")
        survey_and_restart(trial, failover, COPIED_STORES)
        trial.rejoin()
        return {"carried_share": share, "at_risk_keys": status.get("at_risk_keys")}

    return Benchmark(named_load(load, keys + 100, keys // 15, rate), script, emergency_figures, untested=(PLANNED,))
