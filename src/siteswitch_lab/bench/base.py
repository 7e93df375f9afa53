"""What every benchmark does: run its script under the checker, then work out its figures from the record."""

import os
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

import click
from rich.console import Console

from siteswitch_lab.bench.usage import Usage
from siteswitch_lab.judge import options, runs, words
from siteswitch_lab.judge.pauses import kind_of
from siteswitch_lab.judge.record import SHED, Call, Record
from siteswitch_lab.judge.trial import Trial
from siteswitch_lab.judge.verdicts import Promise
from siteswitch_lab.judge.workload import Workload
from siteswitch_lab.lab import Lab

Figures = dict[str, Any]


@dataclass(frozen=True)
class Benchmark:
    workload: Workload
    script: Callable[[Trial], None]
    figures: Callable[[Record], Figures]
    untested: Collection[Promise] = ()


def benchmark(plan: Callable[..., Benchmark]) -> click.Command:
    """Make a command of a function that takes `rate` and its own click options, and returns a `Benchmark`."""

    def command(existing: Path | None, size: str, runs_folder: Path, as_json: bool, **arguments: Any) -> NoReturn:
        planned, busy_before = plan(**arguments), os.getloadavg()[0]
        with options.inconclusive_on_error(as_json=as_json), runs.lab_for(planned.workload, existing, size) as lab:
            name = f"bench-{plan.__name__}"
            judged, figures = _measure(lab, name, planned, runs_folder)
        figures |= {"cores": len(os.sched_getaffinity(0)), "load_average_before": round(busy_before, 1)}
        result = judged.summary() | {"options": arguments} | figures
        runs.save(judged.folder / "result.json", result)
        if not as_json:
            console = Console(markup=False, highlight=False)
            words.show_verdicts(console, judged.verdicts)
            console.print("", *(f"{name}: {value}" for name, value in figures.items()), result["page"], sep="\n")
        options.finish(result, as_json=as_json)

    own = click.command(plan)
    for option in (options.as_json, options.runs_folder, options.size, options.existing_lab, options.rate(2000)):
        command = option(command)
    return click.command(own.name, help=own.help, params=own.params)(command)


def _measure(lab: Lab, name: str, planned: Benchmark, folder: Path) -> tuple[runs.Judged, Figures]:
    origins = []

    def script(trial: Trial) -> None:
        origins.append(trial.target.origin)
        planned.script(trial)

    with Usage(lab) as usage:
        judged = runs.run(lab, name, script, planned.workload, folder, untested=planned.untested)
    figures = planned.figures(judged.record) | _load_figures(judged.record) | {"peak_mib": usage.peak_mib()}
    if starts := [origins[0] + call.start for call in load_writes(judged.record)]:
        figures["cores_under_load"] = usage.cores((min(starts), max(starts)))
    return judged, figures


def spread(values: Sequence[float]) -> Figures:
    return {"median": round(statistics.median(values), 4), "worst": max(values)} if values else {}


def latency_ms(calls: Collection[Call]) -> Figures:
    waits = sorted(call.end - call.start for call in calls if call.acknowledged)
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999} if waits else {}
    return {name: round(waits[int(len(waits) * share)] * 1000, 1) for name, share in shares.items()}


def latency_by_kind_ms(writes: Collection[Call]) -> Figures:
    kinds = sorted({kind_of(call) for call in writes})
    return {kind: latency_ms([call for call in writes if kind_of(call) == kind]) for kind in kinds}


def load_writes(record: Record) -> list[Call]:
    return [call for call in record.calls if call.method != "GET" and not call.attempt]


def _load_figures(record: Record) -> Figures:
    """Whether the generator kept up. If it did not, the other figures describe a lighter load than was asked for."""
    writes = load_writes(record)
    late = sorted(call.sent - call.start for call in writes if not call.redirects)
    return {
        "writes": len(writes),
        "writes_acknowledged": sum(call.acknowledged for call in writes),
        "write_statuses": dict(Counter(str(call.status) for call in writes)),
        "write_latency_ms": latency_by_kind_ms(writes),
        "writes_shed_by_generator": sum(call.status == SHED for call in writes),
        "generator_p99_lateness_ms": round(late[int(len(late) * 0.99)] * 1000, 1) if late else None,
    }
