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


@benchmark
@click.option("--keys", type=click.IntRange(100, 2_000_000), default=600_000, show_default=True, help="To lose.")
def report(rate: float, keys: int) -> Benchmark:
    """Write new keys while content and blobs are stalled, kill the writer, and time the report of them."""

    def script(trial: Trial) -> Figures:
        stall(trial, *STALLED)
        with trial.load(pages=range(2 * keys), files=range(keys // 5), delete_share=0, reads_per_write=0):
            time.sleep(keys / rate)
        trial.fault("kill", trial.writer)
        failover = trial.require(trial.command("failover", "--to", trial.standby, "--via", trial.standby), "done")
        export = trial.report(failover)
        reported = {(line.kind, line.key) for line in export.findings}
        lost = {(call.kind, call.key) for call in trial.calls() if call.method == "PUT" and call.acknowledged}
        trial.expect(lost <= reported, "every acknowledged write is in the report", len(lost - reported))
        listed = sum(failover.result["counts"].values())
        trial.expect(listed - len(lost) <= FALSE_ALARM_SHARE * listed, "few other keys are", listed)
        # The comparison, which may have ended by now, adds the lab's older pages that list a lost file.
        others = [read.key for read in trial.send("GET", reported - lost) if (read.kind, read.status) != ("page", 503)]
        trial.expect(len(others) <= FALSE_ALARM_SHARE * len(reported), "few are added but unavailable pages", others)
        return {
            "report_seconds": round(failover.end - failover.start, 3),
            "export_seconds": round(export.end - export.start, 3),
            "findings": failover.result["counts"],
        }

    return Benchmark(Workload(range(0), range(0), rate, zipf=None), script, checks_itself=True, lab_options=BARE)
