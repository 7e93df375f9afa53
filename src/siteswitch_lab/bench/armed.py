"""From a power cut until writes of every kind, with no operator."""

import click

from siteswitch_lab.bench.base import Benchmark, Figures, benchmark, load_writes, pages_to_edit
from siteswitch_lab.drills.armed import cut_the_power
from siteswitch_lab.drills.base import repair
from siteswitch_lab.judge.pauses import kind_of
from siteswitch_lab.judge.record import Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import PLANNED
from siteswitch_lab.judge.workload import named_load


@benchmark
@pages_to_edit
@click.option("--lose-at-most", type=click.IntRange(0), default=0, show_default=True, help="The consent.")
def armed(load: str, rate: float, pages: int, lose_at_most: int) -> Benchmark:
    """Arm a failover, cut the writer's power under load, and time the first write of each kind."""

    def script(trial: Trial) -> None:
        cut_the_power(trial, lose_at_most)
        repair(trial)

    return Benchmark(named_load(load, pages, pages // 10, rate), script, _figures, untested=(PLANNED,))


def _figures(record: Record) -> Figures:
    if not (failovers := [step for step in record.commands("failover") if step.result["outcome"] == "done"]):
        return {}
    fired = failovers[0].result
    kill = next(step for step in record.steps if step.role == "fault" and step.name == "kill")
    writes = sorted((write for write in load_writes(record) if write.acknowledged), key=lambda write: write.end)
    # The lab takes a while to find the processes. The power went after the old site's last answer.
    cut = max([kill.start, *(write.end for write in writes if write.site != fired["writer"] and write.end < kill.end)])
    first: dict[str, float] = {}
    for write in writes:
        if write.site == fired["writer"] and write.end > cut:
            first.setdefault(kind_of(write), round(write.end - cut, 3))
    return {
        "cut_to_first_write_seconds": first,
        "cut_to_firing_seconds": round(failovers[0].start - cut, 3),
        "steps_seconds": {step["name"]: round(step["seconds"], 3) for step in fired["steps"]},
        "findings": fired["counts"],
    }
