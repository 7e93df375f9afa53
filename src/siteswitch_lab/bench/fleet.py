"""`siteswitch bench fleet`: a large run that needs nobody but whoever cuts the power, and is judged elsewhere."""

import dataclasses
import json
import multiprocessing
import os
import shutil
import signal
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NoReturn

import click
from rich.console import Console

from siteswitch_lab import inventory
from siteswitch_lab.bench.scale import course_options
from siteswitch_lab.cli import carry_option, join_options, speeds_option
from siteswitch_lab.errors import UsageError
from siteswitch_lab.judge import options, runs, words
from siteswitch_lab.judge.operator import NO_REPAIR
from siteswitch_lab.judge.options import Finite
from siteswitch_lab.lab import Lab
from siteswitch_lab.scale import account, archive, counters, layout, loopback, results
from siteswitch_lab.scale.course import STEPS, Course, conduct
from siteswitch_lab.scale.power import Outside, next_request
from siteswitch_lab.scale.rehearsal import ADDRESSES, Rehearsal

RECORD, RECORD_SO_FAR = "record.zip", "record-so-far.zip"
_SMALL_RUN = "--rate=100", "--reads=1000", "--steady-s=5", "--switches=2", "--notice-s=5"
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
@carry_option()
@click.option("--no-repair", is_flag=True, help="Have the failover leave the whole loss to the rejoin.")
@speeds_option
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
    carry_bytes: int | None,
    no_repair: bool,
    speeds: dict[str, Any],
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
        names, os.environ[NO_REPAIR] = inventory.names(inventory_file), str(int(no_repair))
        power = Outside(plan, names, out, notice_s, patience_s)
        record = runs.new_folder(lab.folder.path / "runs", "fleet")
        shutil.copy(inventory_file, record / "hosts.toml")
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # A run that is cut short keeps its record too.
        packer = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))

        packs: list[Future[None]] = []

        def pack_so_far(_step: str) -> None:
            """After every step, however it ended. A pack that has not begun would hold no more than this one."""
            for earlier in packs:
                earlier.cancel()
            packs.append(packer.submit(archive.write_so_far, record, out / RECORD_SO_FAR))

        try:
            conduct(lab, record, course, power, {at: speeds.get(name, {}) for at, name in names.items()}, pack_so_far)
        finally:
            power.ask("release")
            packer.shutdown(wait=False, cancel_futures=True)
            archive.write(record, out / RECORD)
            power.ask("fetch")


@fleet.command()
@click.option("--host", required=True, help="This machine, as the inventory will name it.")
@click.option("--dir", "folder", type=click.Path(file_okay=False, path_type=Path), required=True, help="On its disk.")
def probe(host: str, folder: Path) -> None:
    """Time this machine's cores and disk, and print a line for --speeds."""
    click.echo(json.dumps({"host": host, **counters.probe(folder)}))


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
@click.option(
    "--rtt-ms", type=Finite(0, 10_000), default=80, show_default=True, help="That the sites had between them."
)
@click.option("--mbit", type=Finite(1, 1e6), default=1000, show_default=True, help="The same.")
@options.runs_folder
@options.as_json
def judge(record: Path, rtt_ms: float, mbit: float, runs_folder: Path, as_json: bool) -> None:
    """Judge a run's RECORD, set its figures beside their targets, and show where its time went. Needs no lab."""
    _judge(record, runs_folder, account.Link(rtt_ms / 1000, mbit * 125_000), as_json=as_json)


def _judge(record: Path, runs_folder: Path, link: account.Link, *, as_json: bool) -> NoReturn:
    with options.inconclusive_on_error(as_json=as_json):
        archive.read(record, folder := runs.new_folder(runs_folder, "fleet"))
        judged = runs.judge_folder(folder)
        result = judged.summary() | results.figures(folder, judged.record, link)
    result["record_bytes"] = record.stat().st_size
    runs.save(folder / "result.json", result)
    console = Console(stderr=as_json, markup=False, highlight=False)
    words.show_verdicts(console, judged.verdicts)
    console.print("", *(f"{name}: {line}" for name, line in result["table"].items()), "", sep="\n")
    console.print(*account.as_markdown(result["where_the_time_goes"]), folder / "result.json", sep="\n", soft_wrap=True)
    options.finish(result, as_json=as_json)


@fleet.command(context_settings={"ignore_unknown_options": True})
@click.option(
    "--run", "shape", type=click.Choice(list(layout.RUNS)), default="C", show_default=True, help="Its layout."
)
@click.option("--cells", type=click.IntRange(1, 8), default=2, show_default=True)
@click.option("--data-share", type=Finite(0.0003, 1), default=0.001, show_default=True, help="Of each cell's data.")
@click.option("--missing", multiple=True, metavar="NODE", help="That node's machine never comes.")
@click.option("--starve", multiple=True, metavar="NODE", help="That node's machine has 58% of its time stolen.")
@click.option("--stall/--no-stall", default=True, help="Whether stores can lag and stall, which needs root and nft.")
@options.runs_folder
@options.as_json
@click.argument("of_run", metavar="[OPTIONS OF `run`]...", nargs=-1, type=click.UNPROCESSED)
def rehearse(
    shape: str,
    cells: int,
    data_share: float,
    missing: tuple[str, ...],
    starve: tuple[str, ...],
    stall: bool,
    runs_folder: Path,
    as_json: bool,
    of_run: tuple[str, ...],
) -> None:
    """Make a small run on this machine, and judge it. A power cut kills the processes."""
    small = dataclasses.replace(layout.RUNS[shape], cells=cells, data_share=data_share)
    with options.inconclusive_on_error(as_json=as_json), ExitStack() as stack:
        scratch, plan = stack.enter_context(
            loopback.machines(
                lambda hosts: loopback.inventory_of(small, iter(ADDRESSES) if stall else hosts, lags=stall)
            )
        )
        if unknown := {*missing, *starve} - {node.name for node in plan.nodes if node.host != plan.here}:
            raise UsageError(f"No other machine runs {', '.join(sorted(unknown))}.")
        absent = {node.host for node in plan.nodes if node.name in missing}
        hosts = list(dict.fromkeys(node.host for node in plan.nodes if node.host not in absent))
        starved = {node.host for node in plan.nodes if node.name in starve}
        rehearsal = Rehearsal(scratch, stack, [*_SMALL_RUN, f"--lag-s={10 * stall}", *of_run], starved)
        if stall:
            rehearsal.wire(hosts)
        rehearsal.obey(hosts, out := runs.new_folder(runs_folder, "rehearsal"))
    _judge(out / RECORD, runs_folder, dataclasses.replace(results.LINK, round_trip_s=0), as_json=as_json)
