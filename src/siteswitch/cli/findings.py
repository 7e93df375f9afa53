"""The report and the conflicts. Lines and bytes pass through as they arrive, so memory use does not grow with them."""

import codecs
import sys
from collections.abc import Iterator
from typing import Any, get_args

import click
import msgspec

from siteswitch import escaping
from siteswitch.cli import wording
from siteswitch.cli.orders import give, why_option
from siteswitch.cli.outcome import EXIT_CODES, Json, note, print_json, say
from siteswitch.cli.session import Session, common_options, examples, with_session
from siteswitch.protocol.cases import FindingName, FindingState

_version = click.option("--version", metavar="V", help="Which one, if the key has several: EPOCH-SEQUENCE.")


@click.command(
    epilog=examples("report | less", "report --format csv > report.csv", "report --state open --search Main")
)
@click.option(
    "--operation",
    metavar="ID",
    help="`damage` lists what the auditors found by themselves. [default: the latest failover or audit]",
)
@click.option("--format", "format_", type=click.Choice(["table", "jsonl", "csv"]), default="table")
@click.option("--finding", type=click.Choice(get_args(FindingName)), help="Only lines with this finding.")
@click.option("--state", type=click.Choice(get_args(FindingState)), help="Only lines in this state.")
@click.option("--search", metavar="TEXT", help="Only lines whose key or actor contains this.")
@with_session
def report(session: Session, operation: str | None, format_: str, **filters: str | None) -> None:
    """List every finding of a failover or an audit, totals first.

    --search and --state given_up also find the older writes behind a key's line.
    With jsonl and csv the totals go to standard error. With --json, only the totals are printed.
    An incomplete report gives exit code 5.
    """
    totals = session.at_writer().get("/api/report", operation=operation)
    if session.json:
        print_json(totals)
    else:
        _list(session, totals, format_, filters)
    if not totals["complete"]:
        raise click.exceptions.Exit(EXIT_CODES["needs_attention"])


def _list(session: Session, totals: Json, format_: str, filters: dict[str, str | None]) -> None:
    (say if format_ == "table" else note)(wording.totals(totals))
    if totals["operation"] is None:
        return
    if totals["silent_shards"]:
        note("No lines are listed until every shard answers. The console shows those of the other shards.")
        return
    wire_format = "csv" if format_ == "csv" else "jsonl"
    chunks = session.controllers.download(
        "/api/report/export", operation=totals["operation"], format=wire_format, **filters
    )
    if format_ != "table":
        _pass_on(chunks)
        return
    if totals["total"]:
        say(f"\n{wording.FINDINGS_HEADING}")
    rest = b""
    for chunk in chunks:
        *lines, rest = (rest + chunk).split(b"\n")
        click.echo("".join(f"{wording.finding(msgspec.json.decode(line))}\n" for line in lines), nl=False)


def _pass_on(chunks: Iterator[bytes]) -> None:
    """Exact bytes for a file or a pipe. On a terminal, control characters are spelled out."""
    if sys.stdout.isatty():
        chunks = (escaping.prose(text).encode() for text in codecs.iterdecode(chunks, "utf-8", "backslashreplace"))
    for chunk in chunks:
        click.echo(chunk, nl=False)


@click.group()
@common_options
def conflicts() -> None:
    """Look at and settle stranded writes whose key has changed since."""


@conflicts.command("list", epilog=examples("conflicts list"))
@with_session
def list_(session: Session) -> None:
    """List the conflicts."""

    def describe(result: Json) -> str:
        rows = [
            (each["kind"], each["version"], each.get("time") or "-", escaping.name(each["key"]) + wording.by(each))
            for each in result["conflicts"]
        ]
        return wording.table([("KIND", "VERSION", "TIME", "KEY"), *rows]) if rows else "There are no conflicts."

    page = session.at_writer().get("/api/conflicts")
    found = page["conflicts"]
    while page["next"]:
        page = session.controllers.get("/api/conflicts", after=page["next"])
        found += page["conflicts"]
    session.finish({"conflicts": found}, describe)


@conflicts.command(epilog=examples("conflicts show page 'Main Page'", "conflicts show media logo.png > logo.png"))
@click.argument("kind")
@click.argument("key")
@_version
@click.option("--diff/--raw", default=None, help="[default: --diff on a terminal, and --raw into a file or a pipe]")
@with_session
def show(session: Session, diff: bool | None, **conflict: Any) -> None:
    """Show how the stranded write differs from the current one, or print its text or bytes."""
    if session.json or (sys.stdout.isatty() if diff is None else diff):
        session.finish(session.at_writer().get("/api/conflict", 120, **conflict), wording.comparison)
    else:
        _pass_on(session.at_writer().download("/api/conflict/stranded", **conflict))


@conflicts.command(epilog=examples("conflicts resolve page 'Main Page' --keep stranded"))
@click.argument("kind")
@click.argument("key")
@click.option("--keep", required=True, type=click.Choice(["current", "stranded"]))
@_version
@click.option("--expect-version", metavar="V", help="Refuse unless this is the key's current version.")
@why_option
@with_session
def resolve(session: Session, **order: Any) -> None:
    """Keep what is current, or put the stranded write in its place.

    It settles all of the key's conflicts, unless --version names one.
    """
    give(session, "resolve", order)
