"""The time to the complete report of a large loss. It leaves the old site dead, since only the report is measured."""

import time

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark
from siteswitch_lab.drills.base import stall
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.plan import BARE

STALLED = ("content", "blobs")
FALSE_ALARM_SHARE = 0.02
_FIRST_FILE = 10**9
"""No page that is already on the lab lists these. One that did would rightly be in the report."""


@benchmark
@click.option("--keys", type=click.IntRange(100, 2_000_000), default=600_000, show_default=True, help="To lose.")
def report(rate: float, keys: int) -> Benchmark:
    """Write new keys while content and blobs are stalled, kill the writer, and time the report of them."""

    def script(trial: Trial) -> Figures:
        stall(trial, *STALLED)
        files = range(_FIRST_FILE, _FIRST_FILE + keys // 5)
        with trial.load(pages=range(2 * keys), files=files, delete_share=0, reads_per_write=0):
            time.sleep(keys / rate)
        trial.fault("kill", trial.writer)
        failover = trial.require(trial.command("failover", "--to", trial.standby, "--via", trial.standby), "done")
        export = trial.report(failover)
        reported = {(line.kind, line.key) for line in export.findings}
        lost = {(call.kind, call.key) for call in trial.calls() if call.method == "PUT" and call.acknowledged}
        trial.expect(lost <= reported, "every acknowledged write is in the report", len(lost - reported))
        trial.expect(len(reported - lost) <= FALSE_ALARM_SHARE * len(reported), "few other keys are", len(reported))
        return {
            "report_seconds": round(failover.end - failover.start, 3),
            "export_seconds": round(export.end - export.start, 3),
            "findings": failover.result["counts"],
        }

    return Benchmark(Workload(range(0), range(0), rate, zipf=None), script, checks_itself=True, lab_options=BARE)
