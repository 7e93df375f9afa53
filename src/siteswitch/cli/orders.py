"""Commands that act. Those that move the writer or give up data show their cost and ask first."""

import sys
from collections.abc import Callable
from typing import Any

import click

from siteswitch.cli import follow, wording
from siteswitch.cli.outcome import Failure, Json, need_terminal, note
from siteswitch.cli.session import Session, complete_site, examples, with_session
from siteswitch.protocol.arming import LEAST_AFTER_S
from siteswitch.protocol.operations import MAX_LOSS, MAX_WAIT_S

_RESULT_FIELDS = ("operation", "epoch", "writer", "write_pause_seconds", "complete", "stores_verified")
_SECONDS = click.FloatRange(0, MAX_WAIT_S, min_open=True)

why_option = click.option("--why", default="", metavar="TEXT", help="The reason, which history records.")
dry_run_option = click.option(
    "--dry-run", is_flag=True, help="Run the real checks, predict the cost, and change nothing."
)
_to = click.option(
    "--to", required=True, metavar="SITE", shell_complete=complete_site, help="The site that will write."
)
_max_pause = click.option(
    "--max-pause-s",
    type=_SECONDS,
    default=60,
    metavar="S",
    help="Abort rather than refuse or hold back writes for longer. It must exceed 4.5 round trips. Any switch aborts "
    "at 60, or at 45 if it has not handed over, to leave time to go back. [default: 60]",
)
_drain_timeout = click.option(
    "--drain-timeout-s",
    type=_SECONDS,
    default=300,
    metavar="S",
    help="How long SITE may take to catch up first. The switch waits for a pause of under a second, and accepts "
    "longer ones as this time runs out. [default: 300]",
)
_accept_untried = click.option(
    "--accept-untried",
    is_flag=True,
    help="Go ahead although SITE may lack one of the writer's jobs or kinds of guard, or a login of one of its roles.",
)
_expect_epoch = click.option("--expect-epoch", type=click.IntRange(0), metavar="N", help="Refuse in any other epoch.")


def give(
    session: Session, type_: str, order: Json, confirm: str | None = None, then: Callable[[Json], None] = lambda _: None
) -> None:
    """Carry out an order. With `confirm`, the operator must first type that: a site's name, as a rule."""
    try:
        if "to" in order:
            target = session.site("--to", order["to"])
            session.controllers.prefer(target)
        elif type_ == "disarm":  # The standby can hold it back even while the writer takes no records.
            status = session.controllers.status(brief=True)
            if status["writer"] and (standby := session.config.peer_of(status["writer"])) in status["places_answering"]:
                session.controllers.prefer(standby)
        else:
            session.at_writer()
        if confirm and not session.yes and not order["dry_run"]:
            order = _confirmed(session, type_, order, confirm)
        then(result := follow.run(session.controllers, type_, order))
        session.finish(result, wording.operation)
    except Failure as failure:
        failure.fields = dict.fromkeys(_RESULT_FIELDS) | {"counts": {}} | failure.fields
        raise


def _confirmed(session: Session, type_: str, order: Json, word: str) -> Json:
    need_terminal("Add --yes, or try --dry-run.")
    dry_run = follow.run(session.controllers, type_, order | {"dry_run": True})
    if dry_run["outcome"] not in ("done", "needs_attention"):
        session.finish(dry_run, wording.operation)
    note(wording.operation(dry_run))
    what = f"the site's name ({word})" if word in session.config.sites else f"`{word}`"
    click.echo(f"To go ahead, type {what}: ", nl=False, err=True)
    try:
        answer = sys.stdin.readline().strip()
    except KeyboardInterrupt:
        answer = ""
    if answer != word:
        raise Failure("refused", f"The answer was not {word}. Nothing changed.")
    # What was agreed to holds only in the epoch that it was shown in, and while a site that was silent still is.
    if dry_run.get("site_silent"):
        order = order | {"expect_silent": True}
    unbound = word in session.config.sites and "place" not in order and order.get("expect_epoch") is None
    return order | {"expect_epoch": dry_run["epoch"]} if unbound else order


@click.command(epilog=examples("switch --to west --dry-run", "switch --to west --why 'power work in east'"))
@_to
@_max_pause
@_drain_timeout
@_accept_untried
@_expect_epoch
@dry_run_option
@why_option
@with_session
def switch(session: Session, **order: Any) -> None:
    """Move the writer as planned. No acknowledged write is lost."""
    give(session, "switch", order, confirm=order["to"])


@click.command(epilog=examples("rehearse --to west", "rehearse --why 'weekly rehearsal'"))
@click.option("--to", metavar="SITE", shell_complete=complete_site, help="The site to try. [default: the standby]")
@_max_pause
@_drain_timeout
@_accept_untried
@why_option
@with_session
def rehearse(session: Session, **order: Any) -> None:
    """Do all of a switch but the fence. No write is paused."""
    if order["to"] is None:
        if not (status := session.controllers.status(brief=True))["writer"]:
            raise Failure("refused", "It is not known which site writes. Nothing changed. See `status`.")
        order["to"] = next(name for name in status["sites"] if name != status["writer"])
    give(session, "rehearse", order)


@click.command(epilog=examples("abort --why 'traffic is peaking'"))
@why_option
@with_session
def abort(session: Session, **order: Any) -> None:
    """End a switch that is still draining. The old site goes on writing."""
    give(session, "abort", order)


@click.command(epilog=examples("failover --to west --dry-run", "failover --to west --why 'east lost power'"))
@_to
@click.option(
    "--confirm-down",
    multiple=True,
    metavar="PLACE",
    help="Your word that PLACE is stopped. Needed only when too few places answer. If SITE already writes, it goes on "
    "without PLACE.",
)
@click.option(
    "--accept-missed-deletes",
    is_flag=True,
    help="Go on alone although SITE may serve keys that the other two places have deleted or written since.",
)
@click.option(
    "--accept-backup",
    is_flag=True,
    help="The journal is lost: go on from SITE's restored data, and give up every later write and delete.",
)
@click.option(
    "--no-repair",
    is_flag=True,
    envvar="SITESWITCH_NO_REPAIR",
    show_envvar=True,
    help="Leave every finding open until `reconcile` or `rejoin`.",
)
@_expect_epoch
@dry_run_option
@why_option
@with_session
def failover(session: Session, **order: Any) -> None:
    """Move the writer in an emergency, and report what may be lost."""
    if not set(order["confirm_down"]) <= set(session.config.places):
        raise click.BadParameter(f"The places are {', '.join(session.config.places)}.", param_hint="--confirm-down")
    order = {name: value for name, value in order.items() if value or not name.startswith(("accept_", "no_"))}
    give(session, "failover", order, confirm=order["to"])


@click.command(epilog=examples("arm --to west", "arm --to west --after-s 10 --lose-at-most 100"))
@_to
@click.option(
    "--after-s",
    type=click.FloatRange(LEAST_AFTER_S, MAX_WAIT_S),
    default=LEAST_AFTER_S,
    metavar="S",
    help="How long SITE and the witness must have heard nothing safe from the writer. [default and least: 3]",
)
@click.option(
    "--lose-at-most",
    type=click.IntRange(0, MAX_LOSS),
    default=0,
    metavar="N",
    help="Decline if more writes that may have been acknowledged would be lost. Carried puts, deletes and "
    "transactions are not lost. [default: 0]",
)
@click.option("--accept-unprotected", is_flag=True, help="Consent to leaving today's unprotected tables behind.")
@_accept_untried
@dry_run_option
@why_option
@with_session
def arm(session: Session, **order: Any) -> None:
    """Decide now to fail over once, should the writer be lost."""
    if not order["accept_untried"]:  # Release 0.7.0 does not know the field.
        del order["accept_untried"]
    give(session, "arm", order)


@click.command(epilog=examples("disarm --why 'network work tonight'"))
@why_option
@with_session
def disarm(session: Session, **order: Any) -> None:
    """Take back the decision that `arm` made."""
    give(session, "disarm", order)


@click.command(epilog=examples("rejoin --site east"))
@click.option("--site", required=True, metavar="SITE", shell_complete=complete_site, help="The site that has returned.")
@why_option
@with_session
def rejoin(session: Session, **order: Any) -> None:
    """Bring the old site back as the standby, then reconcile."""
    session.site("--site", order["site"])
    give(session, "rejoin", order)


@click.command(epilog=examples("reconcile", "reconcile --give-up-on east --dry-run"))
@click.option(
    "--give-up-on",
    metavar="SITE",
    shell_complete=complete_site,
    help="Declare the writes that only SITE had gone for good, once the stores are verified. If SITE is fenced or "
    "wholly silent, nothing more is kept for it either.",
)
@dry_run_option
@why_option
@with_session
def reconcile(session: Session, **order: Any) -> None:
    """Repair what can be repaired now."""
    lost = order["give_up_on"]
    give(session, "reconcile", order, confirm=None if lost is None else session.site("--give-up-on", lost))


@click.command(epilog=examples("rekey --why 'a backup has leaked'"))
@dry_run_option
@why_option
@with_session
def rekey(session: Session, **order: Any) -> None:
    """Replace the keys that seal the journal's data. No write waits."""
    give(session, "rekey", order)


@click.command(epilog=examples("upgrade", "upgrade --finish"))
@click.option("--finish", is_flag=True, help="Shut the earlier release out. Without it, only say whether that can be.")
@why_option
@with_session
def upgrade(session: Session, finish: bool, **order: Any) -> None:
    """End a rolling upgrade, once every process runs the new release. Until then it can be rolled back."""
    give(session, "upgrade", order | {"dry_run": not finish}, confirm="finish")


@click.command(epilog=examples("audit", "audit --keys-per-s 2000"))
@click.option(
    "--keys-per-s",
    type=click.FloatRange(0, min_open=True),
    metavar="N",
    help="Read at most this many keys a second from each store. An audit makes several passes, so overall it checks "
    "up to a third as many. [default: 20000]",
)
@why_option
@with_session
def audit(session: Session, **order: Any) -> None:
    """Compare all stores in both sites. `report` lists the findings."""
    give(session, "audit", {name: value for name, value in order.items() if value is not None})
