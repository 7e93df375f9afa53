"""One site of a lab of many machines takes every read, while pages are edited and the writer moves to and fro."""

import time
from functools import partial

import click

from siteswitch_lab import http
from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.bench.pause import switch_figures
from siteswitch_lab.drills.base import NO_FAILOVER
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.scale import meter
from siteswitch_lab.scale.crowd import Crowd
from siteswitch_lab.waiting import wait_for

_EDITED_PAGES = 20_000
_FILLING_S = 900
_APART_S = 5
_LAST_ANSWERS_S = 2


@benchmark
@click.option("--reads", type=Finite(10, 10_000_000), default=40_000, show_default=True, help="A second.")
@click.option("--edits", type=Finite(1, 100_000), default=200, show_default=True, help="A second.")
@click.option("--zipf", type=Finite(0, 2), default=0.8, show_default=True, help="The skew of the reads.")
@click.option("--seconds", type=click.IntRange(3, 3600), default=20, show_default=True, help="Before the switches.")
@click.option("--switches", type=click.IntRange(1, 100), default=5, show_default=True)
def cells(reads: float, edits: float, zipf: float, seconds: int, switches: int) -> Benchmark:
    """Send all reads to the standby, which has had none, and then switch. It needs --dir, from `lab join`."""
    pages = min(_EDITED_PAGES, int(100 * edits))
    workload = named_load("rough", pages, max(1, pages // 15), edits, lag_seconds=None)

    def script(trial: Trial) -> Figures:
        folder, site = trial.lab.folder, trial.standby
        if not folder.plan.select(role="reader"):
            raise UsageError("This lab has no `reader`. Give --dir a machine's folder from `lab join`.")
        for url in (f"http://{web.address}/serving" for web in folder.plan.select(site, "web")):
            wait_for(folder, url, partial(http.get, url), seconds=_FILLING_S, pause_seconds=1)
        crowd, figures = Crowd(folder, zipf, workload), Figures()

        def steady() -> None:
            time.sleep(seconds)

        def moving() -> None:
            for _ in range(switches):
                trial.switch()
                time.sleep(_APART_S)

        with trial.load():
            try:
                crowd.set_rate(2 * reads, [site])
                for phase in (steady, moving):
                    before, since = meter.read_all(folder), time.time()
                    phase()
                    until, usage = time.time(), meter.usage(folder, before, meter.read_all(folder))
                    time.sleep(_LAST_ANSWERS_S)
                    figures[phase.__name__] = {"reads": (seen := crowd.figures(since, until, [site])), "usage": usage}
                    trial.expect(seen["per_second"] and not seen["errors"], f"no read fails, {phase.__name__}", seen)
            finally:
                crowd.set_rate(0)
        return figures

    return Benchmark(workload, script, switch_figures, untested=NO_FAILOVER)
