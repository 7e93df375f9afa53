"""`siteswitch bench fleet`: a large run that needs nobody but whoever cuts the power, and is judged elsewhere."""

import dataclasses
import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn

import click
from rich.console import Console

from siteswitch_lab import inventory
from siteswitch_lab.bench.scale import course_options
from siteswitch_lab.cli import carry_option, join_options
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge import options, runs, words
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.lab import Lab
from siteswitch_lab.scale import archive, layout, loopback, results
from siteswitch_lab.scale.course import STEPS, Course, conduct
from siteswitch_lab.scale.power import Loopback, Outside, next_request

RECORD = "record.zip"
_OUT = click.option(
    "--out",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help=f"For the run's requests and its {RECORD}, on the benchmark's machine.",
)


@click.group()
def fleet() -> None:
    """Load a lab of many machines and take the steps of `bench scale`, but for `ceiling`, unattended."""


def _course(steps: tuple[str, ...], **settings: Any) -> Course:
    return Course(steps=steps or STEPS[:-1], **settings)


@fleet.command()
@join_options
@carry_option(0)
@options.repair
@_OUT
@click.option("--notice-s", type=Finite(0, 600), default=30, show_default=True, help="Before each power cut.")
@click.option("--patience-s", type=Finite(1, 3600), default=120, show_default=True, help="For a cut that is late.")
@options.rate(2000)
@course_options
def run(
    folder: Path,
    inventory_file: Path,
    host: str,
    secrets: Path,
    wal: Path | None,
    carry_bytes: int,
    out: Path,
    notice_s: float,
    patience_s: float,
    **settings: Any,
) -> None:
    """Give this on every machine at once, and again on one that has lost power.

    Each joins the lab. The inventory's first client then runs the benchmark, and `next` tells what that needs done.
    """
    with options.inconclusive_on_error(as_json=False):
        course, plan = _course(**settings), inventory.read(inventory_file, host)
        course.workload(plan)
        if not plan.select("clients") or {n.host for n in plan.nodes} != {n.host for n in plan.select(role="meter")}:
            raise UsageError("The inventory needs a client, and a `meter` on every host. `lab layout` writes them.")
        lab = Lab.join(folder, inventory_file, host, secrets, wal, carry_bytes=carry_bytes)
        if plan.here != plan.select("clients")[0].host:
            return
        out.mkdir(parents=True, exist_ok=True)
        if (out / RECORD).exists():
            raise UsageError(f"{out / RECORD} is an earlier run's. Move it, or give another --out.")
        power = Outside(plan, inventory.names(inventory_file), out, notice_s, patience_s)
        record = runs.new_folder(lab.folder.path / "runs", "fleet")
        shutil.copy(inventory_file, record / "hosts.toml")
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # A run that is cut short keeps its record too.
        try:
            conduct(lab, record, course, power)
        finally:
            power.ask("release")
            archive.write(record, out / RECORD)
            power.ask("fetch")


@fleet.command("next")
@click.argument("number", type=click.IntRange(1))
@_OUT
@click.option("--wait-s", type=Finite(0, 86400), default=500, show_default=True)
def next_(number: int, out: Path, wait_s: float) -> None:
    """Wait for the run's request of that number, counting from 1, and print it as JSON.

    Its action is to turn the hosts `off` in so many seconds, or `on`; to `release` all machines but this one;
    to `fetch` the record; or to `wait` and ask again.
    """
    click.echo(json.dumps(next_request(out, number, wait_s)))


@fleet.command()
@click.argument("record", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@options.runs_folder
@options.as_json
def judge(record: Path, runs_folder: Path, as_json: bool) -> None:
    """Judge a run's RECORD against every promise, and set its figures beside their targets. Needs no lab."""
    _judge(record, runs_folder, as_json=as_json)


def _judge(record: Path, runs_folder: Path, *, as_json: bool) -> NoReturn:
    with options.inconclusive_on_error(as_json=as_json):
        archive.read(record, folder := runs.new_folder(runs_folder, "fleet"))
        judged = runs.judge_folder(folder)
        result = judged.summary() | results.figures(folder, judged.record)
    result["record_bytes"] = record.stat().st_size
    runs.save(folder / "result.json", result)
    console = Console(stderr=as_json, markup=False, highlight=False)
    words.show_verdicts(console, judged.verdicts)
    console.print("", *(f"{name}: {line}" for name, line in result["table"].items()), folder / "result.json", sep="\n")
    options.finish(result, as_json=as_json)


@fleet.command(context_settings={"default_map": {"reads": 1000, "lag_s": 0, "steady_s": 5, "switches": 2}})
@click.option(
    "--run", "shape", type=click.Choice(list(layout.RUNS)), default="C", show_default=True, help="Its layout."
)
@click.option("--cells", type=click.IntRange(1, 8), default=2, show_default=True)
@click.option("--data-share", type=Finite(0.0003, 1), default=0.001, show_default=True, help="Of each cell's data.")
@click.option("--missing", multiple=True, metavar="NODE", help="That node's machine never comes.")
@options.rate(100)
@course_options
@options.runs_folder
@options.as_json
def rehearse(
    shape: str,
    cells: int,
    data_share: float,
    missing: tuple[str, ...],
    runs_folder: Path,
    as_json: bool,
    **settings: Any,
) -> None:
    """Make a small run and judge it, with loopback addresses for machines. A power cut kills their processes."""
    small = dataclasses.replace(layout.RUNS[shape], cells=cells, data_share=data_share)
    with options.inconclusive_on_error(as_json=as_json), ThreadPoolExecutor(1) as side:
        with loopback.machines(lambda hosts: loopback.inventory_of(small, hosts)) as (scratch, plan):
            if unknown := {*missing} - {node.name for node in plan.nodes if node.host != plan.here}:
                raise UsageError(f"No other machine runs {', '.join(sorted(unknown))}.")
            absent = {node.host for node in plan.nodes if node.name in missing}
            power, here = Loopback(scratch), str(plan.here)
            power.switch("on", [here])
            side.submit(power.switch, "on", sorted({node.host for node in plan.nodes} - absent - {here}))
            record = runs.new_folder(runs_folder, "rehearsal")
            shutil.copy(scratch / "hosts.toml", record)
            conduct(Lab(scratch / here), record, _course(**settings), power)
        archive.write(record, record / RECORD)
    _judge(record / RECORD, runs_folder, as_json=as_json)
