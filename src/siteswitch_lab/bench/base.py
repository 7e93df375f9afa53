"""What every benchmark does: run its script under the checker, then work out its figures from the record."""

import inspect
import os
import statistics
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NoReturn

import click
from rich.console import Console

from siteswitch_lab.bench.link_bytes import LinkBytes
from siteswitch_lab.bench.usage import Usage
from siteswitch_lab.cli import carry_option
from siteswitch_lab.judge import options, record, runs, words
from siteswitch_lab.judge.checker import judge
from siteswitch_lab.judge.pauses import kind_of
from siteswitch_lab.judge.record import SHED, Call, Record
from siteswitch_lab.judge.trial import StuckError, Trial
from siteswitch_lab.judge.verdicts import SCENARIO, Promise
from siteswitch_lab.judge.workload import LOADS, Workload
from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import cores

Figures = dict[str, Any]

pages_to_edit = click.option(
    "--pages", type=click.IntRange(100, 1_000_000), default=20_000, show_default=True, help="To edit."
)


@dataclass(frozen=True)
class Benchmark:
    workload: Workload
    script: Callable[[Trial], Figures | None]
    """It returns what it has measured by itself."""
    figures: Callable[[Record], Figures] = lambda _: {}
    untested: Collection[Promise] = ()
    checks_itself: bool = False
    """Its requests are beyond the promise checker, so its verdict rests on its own expectations."""
    lab_options: Mapping[str, Any] = field(default_factory=dict)


def benchmark(plan: Callable[..., Benchmark]) -> click.Command:
    """Make a command of a function that takes its own click options, and perhaps `rate`, `load` and `lab`."""

    def command(
        existing: Path | None, size: str, runs_folder: Path, as_json: bool, carry_bytes: int | None, **arguments: Any
    ) -> NoReturn:
        if "load" in arguments:
            arguments["rate"] = arguments["rate"] or LOADS[arguments["load"]].writes_per_second
        if needs_lab and not existing:
            raise click.UsageError("It needs --dir, the folder of a lab that is running.")
        with options.inconclusive_on_error(as_json=as_json):
            given = {"lab": Lab(existing)} if needs_lab and existing else {}
            planned, busy_before = plan(**given, **arguments), os.getloadavg()[0]
            chosen = {**planned.lab_options, **({} if carry_bytes is None else {"carry_bytes": carry_bytes})}
            with runs.lab_for(planned.workload, existing, size, **chosen) as lab:
                judged, figures = _measure(lab, f"bench-{own.name}", planned, runs_folder)
        figures |= {"cores": cores(), "load_average_before": round(busy_before, 1)}
        result = judged.summary() | {"options": arguments} | figures
        runs.save(judged.folder / "result.json", result)
        if not as_json:
            console = Console(markup=False, highlight=False)
            words.show_verdicts(console, judged.verdicts)
            console.print("", *(f"{name}: {value}" for name, value in figures.items()), result["page"], sep="\n")
        options.finish(result, as_json=as_json)

    own, needs_lab = click.command(plan), "lab" in inspect.signature(plan).parameters
    with_options = options.on_a_lab(carry_option()(command))
    if "load" in inspect.signature(plan).parameters:
        with_options = options.load(options.rate(None)(with_options))
    elif "rate" in inspect.signature(plan).parameters:
        with_options = options.rate(2000)(with_options)
    return click.command(own.name, help=own.help, params=own.params)(with_options)


def _measure(lab: Lab, name: str, planned: Benchmark, folder: Path) -> tuple[runs.Judged, Figures]:
    figures: Figures = {}
    origin = 0.0

    def script(trial: Trial) -> None:
        nonlocal origin
        origin = trial.target.origin
        figures.update(planned.script(trial) or {})

    with Usage(lab) as usage, LinkBytes(lab) as link:
        if planned.checks_itself:
            judged = _run_unjudged(lab, name, script, planned.workload, folder)
        else:
            judged = runs.run(lab, name, script, planned.workload, folder, untested=planned.untested)
    figures |= planned.figures(judged.record) | {"peak_mib": usage.peak_mib()}
    if writes := load_writes(judged.record):
        starts = [origin + call.start for call in writes]
        figures |= _load_figures(writes) | {"cores_under_load": usage.cores((min(starts), max(starts)))}
        figures |= link.figures(judged.record, origin)
    return judged, figures


def _run_unjudged(lab: Lab, name: str, script: Callable[[Trial], None], workload: Workload, to: Path) -> runs.Judged:
    folder = runs.new_folder(to, name)
    trial = Trial(lab, folder, workload, words.log_step)
    with suppress(StuckError):
        trial.settle(drained=True)
        script(trial)
    recorded = record.load(folder)
    claims = Record([], [step for step in recorded.steps if step.role in ("expectation", "premise")])
    verdicts = [verdict for verdict in judge(claims) if verdict.name == SCENARIO.name]
    return runs.publish(runs.Judged(name, folder, recorded, verdicts))


def is_error(write: Call) -> bool:
    """Finding nothing to delete, or losing a race for a hot key, is no fault of the site's."""
    return not write.acknowledged and write.status not in (404, 409, 412)


def spread(values: Sequence[float]) -> Figures:
    return {"median": round(statistics.median(values), 4), "worst": max(values)} if values else {}


def latency_ms(calls: Collection[Call]) -> Figures:
    return percentiles_ms([call.end - call.start for call in calls if call.acknowledged])


def percentiles_ms(seconds: Collection[float]) -> Figures:
    waits = sorted(seconds)
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999} if waits else {}
    return {name: round(waits[int(len(waits) * share)] * 1000, 1) for name, share in shares.items()}


def latency_by_kind_ms(writes: Collection[Call]) -> Figures:
    kinds = sorted({kind_of(call) for call in writes})
    return {kind: latency_ms([call for call in writes if kind_of(call) == kind]) for kind in kinds}


def load_writes(recorded: Record) -> list[Call]:
    return [call for call in recorded.calls if call.method != "GET" and not call.attempt]


def _load_figures(writes: list[Call]) -> Figures:
    """Whether the generator kept up. If it did not, the other figures describe a lighter load than was asked for."""
    late = sorted(call.sent - call.start for call in writes if not call.redirects)
    return {
        "writes": len(writes),
        "writes_acknowledged": sum(call.acknowledged for call in writes),
        "write_statuses": dict(Counter(str(call.status) for call in writes)),
        "write_latency_ms": latency_by_kind_ms(writes),
        "writes_shed_by_generator": sum(call.status == SHED for call in writes),
        "generator_p99_lateness_ms": round(late[int(len(late) * 0.99)] * 1000, 1) if late else None,
    }
