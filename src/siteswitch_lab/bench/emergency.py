"""The typical emergency: rows arrive, their content and files do not, and then the writer is lost."""

import time
from collections import Counter
from contextlib import nullcontext

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, load_writes
from siteswitch_lab.drills.base import unstall
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.judge.record import Record, Step
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.watch import Watch
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.link.conditions import COPIED_STORES
from siteswitch_lab.plan import BARE

AROUND_SECONDS = 4
SAMPLED_KEYS = 500
QUIET_SECONDS = 10
SPARE_SECONDS = 25  # Keys for the load that runs before the stall and during the failover.


@benchmark
@click.option("--stall-s", type=Finite(1, 300), default=30.0, show_default=True, help="Before the writer is killed.")
@click.option(
    "--stall",
    type=click.Choice(COPIED_STORES),
    multiple=True,
    default=["content", "blobs"],
    show_default=True,
    help="A store to stall. Give it once for each.",
)
def emergency(load: str, rate: float, stall_s: float, stall: tuple[str, ...]) -> Benchmark:
    """Stall some stores under edits to distinct keys, kill the writer, fail over, and repair.

    The rough and heavy loads go on during the repair, on other keys.
    """
    keys = max(1000, int(rate * (stall_s + SPARE_SECONDS)))
    files, others = keys // 15, 0 if load == "standard" else max(100, int(rate * 5))

    def script(trial: Trial) -> Figures:
        with trial.load(pages=range(keys), files=range(files), zipf=None):
            time.sleep(AROUND_SECONDS)
            for store in stall:
                trial.fault("stall", store)
            time.sleep(stall_s)
            trial.fault("kill", trial.writer)
            failover = trial.failover()
            early = _watch_early_repair(trial, failover) if not failover.result["order"]["no_repair"] else {}
            time.sleep(AROUND_SECONDS)
        survey_and_restart(trial, failover, stall)
        reported = [(line.kind, line.key) for line in trial.report(failover).findings]
        pages, media = trial.workload.pages[keys:], trial.workload.files[files:]
        with trial.load(pages=pages, files=media) if others else nullcontext():
            trial.rejoin()
            sample = trial.dice.sample(reported, min(len(reported), SAMPLED_KEYS))
            statuses = Counter(read.status for read in trial.send("GET", sample, trial.standby))
            trial.expect(set(statuses) <= {200, 404}, "the old site serves the repaired keys at once", statuses)
        stopped = trial.now()
        trial.settle(drained=True)
        return {"drained_after_repair_seconds": round(trial.now() - stopped, 1), **early}

    workload = named_load(load, keys + others, files + others // 10, rate)
    return Benchmark(workload, script, emergency_figures, untested=(PLANNED,), lab_options=BARE)


def _watch_early_repair(trial: Trial, failover: Step) -> Figures:
    """Times 99% of the lines that are restored. The rest trickle in, as clients replace the files that pages list."""
    watch, began, samples = Watch(trial.info), trial.now(), [(0, failover.end)]

    def mostly_done_at() -> float:
        return min(moment for restored, moment in samples if restored >= 0.99 * max(samples)[0])

    while trial.now() < max(mostly_done_at(), began) + QUIET_SECONDS:
        samples.append((watch.get("report").get("states", {}).get("restored", 0), trial.now()))
        time.sleep(0.25)
    return {
        "restored_at_once": max(samples)[0],
        "restored_at_once_seconds": round(mostly_done_at() - failover.start, 1),
    }


def survey_and_restart(trial: Trial, failover: Step, stalled: tuple[str, ...]) -> None:
    trial.survey(failover)
    unstall(trial, *stalled)
    trial.fault("start", trial.standby)
    trial.wait_for_stores(trial.standby)


def emergency_figures(record: Record) -> Figures:
    failovers = [step for step in record.commands("failover") if step.result.get("outcome") == "done"]
    if not failovers:
        return {}
    failover = failovers[0]
    reports = [step for step in record.commands("report") if failover.result["operation"] in step.args]
    site = failover.result["writer"]
    opened = [c.end for c in load_writes(record) if c.acknowledged and c.site == site and c.end > failover.start]
    surveyed = {(call.kind, call.key): call.status for call in record.calls if call.phase == "survey"}
    return {
        "open_writes_seconds": round(min(opened) - failover.start, 3) if opened else None,
        "report_seconds": round(failover.end - failover.start, 3),
        "export_seconds": round(reports[0].end - reports[0].start, 3),
        "findings": dict(Counter(line.finding for line in reports[0].findings)),
        "reported_bytes": _reported_bytes(record, reports[0]),
        "keys_unavailable_before_repair": sum(status == 503 for status in surveyed.values()),
        **_repair_figures(record.steps, record.commands("rejoin")),
        "findings_at_the_end": dict(Counter(line.state for line in reports[-1].findings)),
    }


def _reported_bytes(record: Record, report: Step) -> dict[str, int]:
    """By kind, what the open findings' writes hold. Set it beside `link_bytes_by_command`."""
    sizes = {(call.kind, call.key): call.size for call in load_writes(record) if call.method == "PUT"}
    total = Counter[str]()
    for line in report.findings:
        total[line.kind] += sizes.get((line.kind, line.key), 0) if line.state == "open" else 0
    return dict(total)


def _repair_figures(steps: list[Step], rejoins: list[Step]) -> Figures:
    if not rejoins or rejoins[-1].result.get("outcome") != "done":
        return {"repair_seconds": None}
    started = next(step for step in steps if step.role == "fault" and step.name in ("start", "heal"))
    return {
        "stores_up_seconds": round(rejoins[0].start - started.start, 3),
        "repair_seconds": round(rejoins[-1].end - rejoins[0].start, 3),
    }
