"""The command that brings existing tables and buckets under the harness."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

import click

from siteswitch.cli import wording
from siteswitch.cli.orders import why_option
from siteswitch.cli.outcome import Failure, Json, need_terminal, note
from siteswitch.cli.session import Session, examples, with_session
from siteswitch.protocol.operations import Adopt

_PROBLEMS_RECORDED = 5


@click.command(epilog=examples("adopt --observe", "adopt", "adopt --remove", "adopt --remove shop_coupon"))
@click.argument("names", nargs=-1, metavar="[NAME]...")
@click.option("--observe", is_flag=True, help="Refuse and copy nothing. List the writes that adoption would refuse.")
@click.option("--overwrite-standby", is_flag=True, help="Delete the rows that the standby's tables have of their own.")
@click.option("--add-keys", is_flag=True, help="First give a primary key to each table that has none, at both sites.")
@click.option("--remove", is_flag=True, help="Let go of each NAME, or of everything, and leave the data.")
@why_option
@with_session
def adopt(
    session: Session,
    names: tuple[str, ...],
    observe: bool,
    overwrite_standby: bool,
    add_keys: bool,
    remove: bool,
    why: str,
) -> None:
    """Fence, copy and audit the tables and buckets under [adopt].

    Run it again to resume, after a schema change, or to audit the tables.
    """
    if observe + overwrite_standby + remove > 1:
        raise click.UsageError("Give only one of --observe, --overwrite-standby and --remove.")
    if add_keys and remove:
        raise click.UsageError("Give only one of --add-keys and --remove.")
    if names and not remove:
        raise click.UsageError("Only --remove takes names. List what to adopt under [adopt] in the configuration.")
    carry_out(session, Adopt(observe, overwrite_standby, add_keys, remove, names, why=why), [])


def carry_out(session: Session, order: Adopt, changes: list[str]) -> NoReturn:
    """`changes` says what the command has done so far. With any, a refusal is not one that changed nothing."""
    import uvloop

    from siteswitch.adoption.command import adopt as command
    from siteswitch.adoption.command.job import Refusal
    from siteswitch.adoption.command.record import recorded
    from siteswitch.guard.errors import GuardError
    from siteswitch.operations.run import Ended
    from siteswitch.runtime.faults import FAULTS

    result: Json = {"mode": "observe" if order.observe else "remove" if order.remove else "adopt", "outcome": "done"}
    result |= {"reason": "", "tables": {}, "buckets": {}, "bypasses": [], "problems": []}

    def ending() -> Ended:
        return Ended(result["outcome"], " ".join(result["problems"][:_PROBLEMS_RECORDED]) or result["reason"])

    async def run() -> None:
        async with command.open_job(session.config, note) as job:
            result.update(tables=job.tables, buckets=job.buckets, problems=job.problems)
            job.changes = changes
            if order.overwrite_standby:
                confirm(session, f"{job.site.name} writes. Delete the rows that only {job.site.peer_name} has?")
            if order.add_keys and (effects := await command.keys_to_add(job)):
                note(effects)
                confirm(session, "Add it?")
            if order.remove:
                confirm(session, f"Stop protecting {', '.join(order.names) or 'every adopted table and bucket'}?")
            async with recorded(job.site, order, ending):
                with failures():
                    await command.carry_out(job, order)
                    result["bypasses"] = job.bypasses
                    result["outcome"] = "needs_attention" if result["problems"] else "done"
                    result["reason"] = "Not all is well." if result["problems"] else _ENDINGS[result["mode"]]

    @contextmanager
    def failures() -> Iterator[None]:
        try:
            yield
        except Refusal as refusal:
            result.update(outcome="refused", reason="Nothing changed.", problems=[*refusal.args, *result["problems"]])
            if changes:  # A table can change after its checks have passed.
                result.update(outcome="needs_attention", reason=" ".join([_HALFWAY, *dict.fromkeys(changes), _WAYS_ON]))
        except (GuardError, *FAULTS) as error:
            stopped = f"It stopped: {str(error).rstrip('.')}. Run the same command again to go on."
            result.update(outcome="needs_attention", reason=stopped)

    with failures():
        uvloop.run(run())
    session.finish(result, wording.adoption)


_HALFWAY = "It stopped halfway."
_WAYS_ON = "Correct the problem and run the same command again, or end an adoption with `adopt --remove NAME`."
_ENDINGS = {
    "observe": "No write is refused or copied yet. Run this again to see the writes that adoption would refuse.",
    "adopt": "Both sites hold the same data, and the tables refuse what bypasses the guard.",
    "remove": "The data is left in place, and is no longer fenced or copied.",
}


def confirm(session: Session, question: str) -> None:
    if not session.yes:
        need_terminal("Add --yes.")
        if not click.confirm(question, err=True):
            raise Failure("refused", "Nothing changed.")
