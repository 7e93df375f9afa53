"""`siteswitch drill`."""

from collections import Counter
from pathlib import Path
from typing import Any, NoReturn

import click
from rich.console import Console

from siteswitch_lab.cli import carry_option
from siteswitch_lab.drills.base import Drill, workload
from siteswitch_lab.drills.catalog import DRILLS
from siteswitch_lab.drills.chance import random_drill
from siteswitch_lab.judge import options, runs, words

DEFAULT_RATE = 100


@click.group()
def drill() -> None:
    """Run load and faults on a lab, and judge the promises from what the clients saw."""


def _show(judged: runs.Judged, *, as_json: bool) -> None:
    console = Console(stderr=as_json, markup=False, highlight=False)
    words.show_verdicts(console, judged.verdicts)
    console.print(f"{judged.name}: {judged.verdict}. See {judged.folder / 'index.html'}", soft_wrap=True)


def _run(
    drills: dict[int, Drill],
    existing: Path | None,
    size: str,
    runs_folder: Path,
    as_json: bool,
    carry_bytes: int,
    rate: float = DEFAULT_RATE,
    load: str = "standard",
) -> NoReturn:
    """Drills share a lab for as long as they pass. After one that does not, the next starts on a new lab."""
    results: list[dict[str, Any]] = []
    waiting = [(one, one.workload or workload(rate, seed, load)) for seed, one in drills.items()]
    with options.inconclusive_on_error(as_json=as_json):
        while waiting and not (existing and results):
            with runs.lab_for(
                waiting[0][1], existing, **{"size": size, "carry_bytes": carry_bytes, **waiting[0][0].lab}
            ) as lab:
                while waiting:
                    one, its_load = waiting.pop(0)
                    judged = runs.run(
                        lab, one.name, one.script, its_load, runs_folder, untested=one.untested, resolve=True
                    )
                    _show(judged, as_json=as_json)
                    results.append(judged.summary())
                    if judged.verdict != "pass":
                        break
    if len(drills) == 1:
        options.finish(results[0], as_json=as_json)
    counts = Counter(result["verdict"] for result in results)
    moves = {name: sum(result[name] for result in results) for name in ("switches", "failovers")}
    click.echo(f"{words.counted(counts | Counter(not_run=len(waiting)))}; {words.counted(moves)}", err=as_json)
    verdict = next(name for name in ("fail", "inconclusive", "pass") if counts[name])
    options.finish({"verdict": verdict, "counts": counts, **moves, "drills": results}, as_json=as_json)


def _add(named: Drill) -> None:
    @options.on_a_lab
    @carry_option(0)
    def command(**common: Any) -> None:
        _run({0: named}, **common)

    with_options = command if named.workload else options.rate(DEFAULT_RATE)(options.load(command))
    drill.command(named.name, help=named.script.__doc__, short_help=named.story)(with_options)


for _named in DRILLS:
    _add(_named)


@drill.command("random")
@click.option("--seed", type=click.IntRange(0, 10**9), default=0, show_default=True)
@click.option("--count", type=click.IntRange(1, 10_000), default=1, help="Run this many seeds in turn, on one lab.")
@click.option("--hot", is_flag=True, help="Crowd the load onto 38 keys, with many deletes, conditions and resends.")
@options.rate(DEFAULT_RATE)
@options.load
@options.on_a_lab
@carry_option(0)
def random(seed: int, count: int, hot: bool, **common: Any) -> None:
    """Five moves among lags, cuts and node faults, all drawn from a seed."""
    _run({number: random_drill(number, hot=hot) for number in range(seed, seed + count)}, **common)


@drill.command()
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@options.as_json
def check(folder: Path, as_json: bool) -> None:
    """Judge the record in FOLDER again. Needs no lab."""
    with options.inconclusive_on_error(as_json=as_json):
        judged = runs.judge_folder(folder)
    _show(judged, as_json=as_json)
    options.finish(judged.summary(), as_json=as_json)
