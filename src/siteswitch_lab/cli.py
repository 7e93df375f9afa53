"""`siteswitch lab`."""

import dataclasses
import json
import os
import signal
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any

import click
from rich.console import Console
from rich.table import Table

from siteswitch_lab import binaries, credentials
from siteswitch_lab.errors import LabError, UsageError
from siteswitch_lab.lab import Lab
from siteswitch_lab.link.conditions import STORES
from siteswitch_lab.plan import CARRY_VARIABLE, PLACES, POSTGRES_VARIABLE, REPLICATION_VARIABLE, WAYS
from siteswitch_lab.scale import pack as packing
from siteswitch_lab.scale.layout import RUNS, SPREAD, inventory

_PATH = click.Path(path_type=Path)
_STORE = click.argument("store", type=click.Choice(STORES))
_TARGETS = click.argument("targets", metavar="TARGET...", nargs=-1, required=True)
_FOLDER = click.option(
    "--dir",
    "folder",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    envvar="SITESWITCH_LAB_DIR",
    show_envvar=True,
    help="The lab's folder.",
)


def _replicate(_: click.Context, __: click.Parameter, way: str | None) -> None:
    if way:
        os.environ[REPLICATION_VARIABLE] = way


def carry_option(default: int | None = None) -> Callable[[Callable[..., Any]], Any]:
    """How a new lab's puts reach the other site."""
    replication = click.option(
        "--replication",
        type=click.Choice(list(WAYS)),
        expose_value=False,
        callback=_replicate,
        envvar=REPLICATION_VARIABLE,
        show_envvar=True,
        help="What brings a new lab's rows and content to the standby: the stores (the default), or the journal. "
        "`mixed` has no subscription, and one Cassandra over both sites.",
    )
    carry = click.option(
        "--carry-bytes",
        type=click.IntRange(0, 1 << 20),
        default=default,
        show_default=True,
        envvar=CARRY_VARIABLE,
        show_envvar=True,
        help="The largest put that rides in a new lab's journal. With 0, none does.",
    )
    return lambda command: carry(replication(command))


speeds_option = click.option(
    "--speeds",
    type=click.File(),
    callback=lambda _context, _option, file: {line.pop("host"): line for line in map(json.loads, file or ())},
    help="What `bench fleet probe` printed on each machine. A layout then leaves out the slowest.",
)


@click.group()
def lab() -> None:
    """Start two simulated data centers, and break them."""


def _command(*parameters: Callable[..., Any]) -> Callable[[Callable[..., Any]], click.Command]:
    """A subcommand. With `--json`, it prints what its function returns, or the outcome, as one object."""

    def register(function: Callable[..., Any]) -> click.Command:
        @wraps(function)
        def run(as_json: bool, **values: Any) -> None:
            signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that a terminated `up` cleans up.
            try:
                result = function(**values)
            except (LabError, OSError) as error:
                if as_json:
                    click.echo(json.dumps({"outcome": "failed", "reason": str(error)}))
                click.echo(f"Error: {error}", err=True)
                click.get_current_context().exit(2 if isinstance(error, UsageError) else 1)
            if as_json:
                click.echo(json.dumps(result or {"outcome": "done"}))
            elif result:
                _show(result)

        command: Any = click.option("--json", "as_json", is_flag=True, help="Print one JSON object.")(run)
        for parameter in reversed(parameters):
            command = parameter(command)
        return lab.command(function.__name__.replace("_", "-"))(command)

    return register


def _show(info: dict[str, Any]) -> None:
    console = Console(markup=False, highlight=False)
    nodes = Table("Node", "Address", "Process", box=None, pad_edge=False)
    for node in info["nodes"]:
        nodes.add_row(node["name"], node["address"], str(node["pid"] or "not running here"))
    console.print(nodes, "")
    lines = {f"Lorewiki, {site}": info["sites"][site]["urls"][0] for site in info["sites"]}
    lines["Console"] = f"{info['console']}/#token={info['tokens']['operator']}"
    lines["Its authority"] = f"{info['ca_file']} (a browser warns until it trusts this)"
    if info["stores_only"]:
        lines.clear()
    lines["Configuration"] = info["config"]
    for title, value in lines.items():
        click.echo(f"{title + ':':16}{value}")


@_command(
    _FOLDER,
    click.option("--size", type=click.Choice(["small", "ha"]), default="small", help="`ha` replicates everything."),
    click.option("--witness/--no-witness", default=True, help="Whether a third place holds the journal too."),
    click.option("--content/--no-content", default=True, help="Without Cassandra, pages go in the blob store."),
    click.option("--cache/--no-cache", default=True, help="Whether the sites have a cache."),
    click.option("--pages", type=click.IntRange(0), default=0, help="Load Page-0, Page-1, ... into both sites."),
    click.option("--media", type=click.IntRange(0), default=0, help="Load File-0, File-1, ... into both sites."),
    click.option("--rtt-ms", type=float, default=80, show_default=True, help="The round trip between places."),
    click.option("--mbit", type=float, default=1000, show_default=True, help="The cap each way between two places."),
    carry_option(),
    click.option("--shards", type=int, default=1, help="Databases in each site."),
    click.option("--pages-list-files", is_flag=True, help="Have four loaded pages in five list a loaded file."),
    click.option("--cells", is_flag=True, help="Give each shard web processes and cache nodes of its own."),
    click.option("--bucket-per-shard", is_flag=True, help="Give each shard a blob cluster of its own."),
    click.option("--web", type=int, help="Web processes in each site. By default 2 to 6, by the number of cores."),
    click.option("--store-tls", is_flag=True, help="Let the stores take clients over TLS alone."),
    click.option(
        "--postgres",
        default="18",
        envvar=POSTGRES_VARIABLE,
        show_envvar=True,
        help="PostgreSQL's version: 16, 17 or 18. With two, as in 16,18, east has the first.",
    ),
    click.option("--superuser/--no-superuser", default=True, help="Whether the harness is one, in PostgreSQL."),
    click.option("--stores-only", is_flag=True, help="Start the stores and the link, and no harness or Lorewiki."),
)
def up(folder: Path, **options: Any) -> dict[str, Any]:
    """Fetch what is missing, start everything, and return when it is ready."""
    return Lab.up(folder, **options).info()


def join_options(command: Callable[..., Any]) -> Callable[..., Any]:
    for option in (
        click.option(
            "--wal-dir", "wal", type=_PATH, help="A folder on another disk, for the journal and the stores' logs."
        ),
        click.option("--secrets", type=_PATH, required=True, help="A copy of the folder that `lab secrets` made."),
        click.option("--host", required=True, help="This machine, as the inventory names it."),
        click.option("--inventory", "inventory_file", type=_PATH, required=True, help="The hosts, places and roles."),
        _FOLDER,
    ):
        command = option(command)
    return command


@_command(join_options, carry_option())
def join(**options: Any) -> None:
    """Start this machine's part of a lab that is spread over many. Run it on all of them at once."""
    Lab.join(**options)


@_command(
    click.option("--run", type=click.Choice(list(RUNS)), help="A: one cell. B: 40 thin. C: 40 full. D: 998 machines."),
    click.option("--cells", type=click.IntRange(1, 256), help="Without --run, each role has a machine of its own."),
    *(
        click.option(f"--{place}", default="", help="Its machines, as NAME or NAME:CORES, with spaces between.")
        for place in (*PLACES, "clients")
    ),
    speeds_option,
)
def layout(run: str | None, cells: int | None, speeds: dict[str, Any], **machines: str) -> None:
    """Print an inventory for a large run, from the machines that have come up. Given none, list those that it needs."""
    if not (run or cells):
        raise UsageError("Give --run, --cells or both.")
    shape = RUNS[run] if run else SPREAD
    shape = dataclasses.replace(shape, cells=cells or shape.cells)
    if any(machines.values()):
        slowness = {name: -found["speed"] for name, found in speeds.items()}
        ranked = {
            place: sorted(names.split(), key=lambda name: slowness.get(name.partition(":")[0], 0))
            for place, names in machines.items()
        }
        click.echo(inventory(shape, ranked), nl=False)
    else:
        click.echo("\n".join(map(json.dumps, shape.needs())))


@_command(click.argument("archive", type=click.Path(dir_okay=False, path_type=Path)))
def pack(archive: Path) -> None:
    """Pack the servers, this Python's libraries and nft, for machines like this one that reach no registry.

    There, put the source tree at the same path, and run `tar -xf ARCHIVE -C / --skip-old-files`.
    """
    packing.pack(archive)


@_command(click.argument("folder", type=click.Path(file_okay=False, path_type=Path)))
def secrets(folder: Path) -> None:
    """Make the passwords and the certificate authority that the machines of one lab share."""
    credentials.generate(folder)


@_command(_FOLDER)
def down(folder: Path) -> None:
    """Stop everything. The disks and logs stay."""
    Lab(folder).down()


@_command(_FOLDER, click.argument("name"), click.option("--witness", is_flag=True, help="It has only keepers."))
def add(folder: Path, name: str, witness: bool) -> None:
    """Start one more place, with empty stores, and list it in every configuration. `place add` comes next."""
    Lab(folder).add(name, witness)


@_command(_FOLDER)
def info(folder: Path) -> dict[str, Any]:
    """Show the nodes and how to reach them."""
    return Lab(folder).info()


@_command()
def fetch() -> None:
    """Fetch the servers into the cache, and do nothing else."""
    click.echo(f"The servers are in {binaries.fetch()}", err=True)


def _on_targets(method: Callable[..., None]) -> None:
    def command(folder: Path, targets: tuple[str, ...]) -> None:
        method(Lab(folder), *targets)

    _command(_FOLDER, _TARGETS)(wraps(method)(command))


for _method in (
    *(Lab.kill, Lab.restart, Lab.pause, Lab.resume, Lab.start),
    *(Lab.wipe, Lab.fill, Lab.free, Lab.snapshot, Lab.restore),
    *(Lab.upgrade, Lab.downgrade),
):
    _on_targets(_method)


@_command(
    _FOLDER,
    click.argument("places", metavar="PLACE PLACE", nargs=2),
    click.option("--one-way", is_flag=True, help="Drop only what the first place sends to the second."),
)
def cut(folder: Path, places: tuple[str, str], one_way: bool) -> None:
    """Silently drop the traffic between two places. Cuts add up."""
    Lab(folder).cut(*places, one_way=one_way)


@_command(_FOLDER)
def heal(folder: Path) -> None:
    """End all cuts."""
    Lab(folder).heal()


@_command(
    _FOLDER,
    click.option("--rtt-ms", type=float, help="The round trip between places."),
    click.option("--jitter-ms", type=float, help="A random extra of up to this much on the round trip."),
    click.option("--mbit", type=float, help="The cap each way, shared by all traffic between two places."),
)
def link(folder: Path, **settings: float | None) -> None:
    """Change the delay or the bandwidth between places."""
    Lab(folder).link(**settings)


@_command(
    _FOLDER,
    click.argument("target"),
    click.option("--offset-s", type=float, required=True, help="From the true time. 0 ends the skew."),
)
def clock(folder: Path, target: str, offset_s: float) -> None:
    """Skew the wall clock of the harness and web processes of a node or a place."""
    Lab(folder).clock(target, offset_s)


@_command(_FOLDER, _STORE, click.argument("seconds", type=float))
def lag(folder: Path, store: Any, seconds: float) -> None:
    """Make a store's copy trail by up to about that long. 0 ends it."""
    Lab(folder).lag(store, seconds)


@_command(_FOLDER, _STORE)
def stall(folder: Path, store: Any) -> None:
    """Stop everything that carries a store's data between the sites."""
    Lab(folder).stall(store)


@_command(_FOLDER, _STORE)
def unstall(folder: Path, store: Any) -> None:
    """End a stall."""
    Lab(folder).unstall(store)
