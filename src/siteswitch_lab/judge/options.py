"""Command-line options and the ending that `demo`, `drill` and `bench` share."""

import json
import math
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import click

from siteswitch_lab.errors import LabError
from siteswitch_lab.judge.operator import NO_REPAIR
from siteswitch_lab.judge.record import RecordError
from siteswitch_lab.judge.runs import EXIT_CODES
from siteswitch_lab.judge.workload import LOADS

Command = TypeVar("Command", bound=Callable[..., Any])


class Finite(click.FloatRange):
    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        return self.fail("nan is not a number.", param, ctx) if math.isnan(number) else number


as_json = click.option("--json", "as_json", is_flag=True, help="Print one JSON object on standard output.")
existing_lab = click.option(
    "--dir",
    "existing",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Use this running lab, and overwrite its Page-N and File-N. The default is a lab of its own.",
)
size = click.option(
    "--size", type=click.Choice(["small", "ha"]), default="small", show_default=True, help="Of the lab."
)
runs_folder = click.option(
    "--runs",
    "runs_folder",
    type=click.Path(file_okay=False, writable=True, path_type=Path),
    default="runs",
    show_default=True,
    help="Where to leave the record, the verdicts and the plots.",
)


load = click.option(
    "--load",
    type=click.Choice(list(LOADS)),
    default="standard",
    show_default=True,
    help="The rough load has varied sizes, conditions and lagging stores. The heavy one adds real sizes and a cap. "
    "The peak one has real sizes, many reads and impatient clients. The surging one adds surges that fill its link.",
)


def rate(default: float | None) -> Callable[[Command], Command]:
    shown = str(default or "that of the load")
    return click.option("--rate", type=Finite(20, 20_000), default=default, show_default=shown, help="Writes a second.")


def _repair_at_once(_: click.Context, __: click.Parameter, wanted: bool) -> None:
    if wanted:
        os.environ[NO_REPAIR] = "0"


repair = click.option(
    "--repair",
    is_flag=True,
    expose_value=False,
    callback=_repair_at_once,
    help="Let each failover repair at once. By default it gets --no-repair, so that the rejoin meets the whole loss.",
)


def on_a_lab(command: Command) -> Command:
    return existing_lab(size(runs_folder(as_json(repair(command)))))


def finish(result: dict[str, Any], *, as_json: bool) -> NoReturn:
    if as_json:
        click.echo(json.dumps(result))
    sys.exit(EXIT_CODES[result["verdict"]])


@contextmanager
def inconclusive_on_error(*, as_json: bool) -> Iterator[None]:
    """A lab that would not start, or a record that cannot be read, proves nothing either way."""
    try:
        yield
    except (LabError, RecordError, OSError) as error:
        click.echo(f"Inconclusive: {error}", err=True)
        finish({"verdict": "inconclusive", "reason": str(error)}, as_json=as_json)
