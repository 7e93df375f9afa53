"""Commands that only look."""

import time
from contextlib import suppress

import click

from siteswitch.cli import wording
from siteswitch.cli.client import NoContact
from siteswitch.cli.outcome import say
from siteswitch.cli.session import Session, complete_site, examples, with_session


@click.command(epilog=examples("status", "status --watch", "status --via west --json"))
@click.option("--watch", is_flag=True, help="Redraw every second, until Ctrl-C.")
@with_session
def status(session: Session, watch: bool) -> None:
    """Show the writer, each store's lag and what is at risk."""
    if not watch:
        session.finish(session.controllers.status(), wording.status)
    if session.json:
        raise click.UsageError("--json prints one object, so it cannot be used with --watch.")
    with suppress(KeyboardInterrupt):
        while True:
            try:
                text = wording.status(session.controllers.status())
            except NoContact as error:
                text = str(error)
            click.clear()
            say(f"{time.strftime('%H:%M:%S UTC', time.gmtime())}\n{text}\n")
            time.sleep(1)


@click.command(epilog=examples("lagging --site west", "lagging --site west --json"))
@click.option("--site", required=True, metavar="SITE", shell_complete=complete_site, help="Usually the standby.")
@with_session
def lagging(session: Session, site: str) -> None:
    """List the writes that a site lacks now."""
    if session.via not in (None, session.site("--site", site)):
        raise click.UsageError(f"Only {site}'s own controllers can say what it lacks. Leave out --via.")
    session.via = site
    result = session.controllers.get("/api/lagging", 120)
    session.finish(result | {"outcome": "done" if result["complete"] else "needs_attention"}, wording.lagging)


@click.command(epilog=examples("explain page 'Main Page'", "explain media -- -dash.png"))
@click.argument("kind")
@click.argument("key")
@with_session
def explain(session: Session, kind: str, key: str) -> None:
    """Show one key's versions in every store, and how it is served."""
    session.finish(session.at_writer().get("/api/explain", 90, kind=kind, key=key), wording.outline)


@click.command(epilog=examples("history", "history --last 1 --json"))
@click.option("--last", type=click.IntRange(1, 100_000), default=100_000, metavar="N", help="Only the latest N.")
@with_session
def history(session: Session, last: int) -> None:
    """List every operation, with its steps and outcome."""
    session.finish(session.at_writer().get("/api/operations", limit=last), wording.history)
