"""`place`: brings a new site or witness in, and retires an old one, while the site runs."""

import contextlib
import time
from typing import Any

import click

from siteswitch.cli.orders import dry_run_option, give, why_option
from siteswitch.cli.outcome import Failure, Json
from siteswitch.cli.session import Session, common_options, examples, with_session

_SHOWN_S = 10.0


@click.group(epilog=examples("place add north --mbit 400", "place replace west --with north", "place remove west"))
@common_options
def place() -> None:
    """Move to a new data center, or replace the witness. No write waits."""


@place.command(epilog=examples("place add north --mbit 400"))
@click.argument("place", metavar="NAME")
@click.option(
    "--mbit",
    type=click.FloatRange(0, 10**6),
    default=0,
    metavar="N",
    help="The most that the copy may take of the link. Run it again to change that. [default: no limit]",
)
@dry_run_option
@why_option
@with_session
def add(session: Session, **order: Any) -> None:
    """Start filling a place that the configuration lists. It is then the guest."""
    give(session, "place-add", order)


@place.command(epilog=examples("place replace west --with north"))
@click.argument("place", metavar="OLD")
@click.option("--with", "by", required=True, metavar="NEW", help="The guest.")
@dry_run_option
@why_option
@with_session
def replace(session: Session, **order: Any) -> None:
    """Give the guest the seat of the standby or the witness, which becomes the guest."""

    def await_shown(result: Json) -> None:
        """The controllers turn to the new place a moment later, and the next command must not find them unready."""
        deadline = time.monotonic() + _SHOWN_S
        while result["outcome"] == "done" and not result["dry_run"] and time.monotonic() < deadline:
            with contextlib.suppress(Failure):
                status = session.controllers.status()
                site = status["sites"].get(order["by"], {"state": "standby", "ready": True})
                is_seated = order["by"] in status["places_answering"] and site["state"] == "standby"
                if is_seated and site["ready"] and status["at_risk_keys"] is not None:
                    return
            time.sleep(0.2)

    give(session, "place-replace", order, confirm=order["by"], then=await_shown)


@place.command(epilog=examples("place remove west"))
@click.argument("place", metavar="NAME")
@dry_run_option
@why_option
@with_session
def remove(session: Session, **order: Any) -> None:
    """Retire the guest for good."""
    give(session, "place-remove", order, confirm=order["place"])
