"""The command that runs an application's migration tool at both sites, and then adopts what it has made."""

import shutil

import click

from siteswitch.cli import adopt
from siteswitch.cli.orders import why_option
from siteswitch.cli.outcome import Failure, note
from siteswitch.cli.session import Session, examples, with_session
from siteswitch.protocol.operations import Adopt


@click.command(
    context_settings={"allow_interspersed_args": False},
    epilog=examples("migrate -- bin/rails db:migrate", "migrate -- psql -h {host} -p {port} -U shop -f 0042.sql shop"),
)
@click.option("--overwrite-standby", is_flag=True, help="As for `adopt`. A migration that fills a new table needs it.")
@why_option
@click.argument("command", nargs=-1, required=True)
@with_session
def migrate(session: Session, overwrite_standby: bool, why: str, command: tuple[str, ...]) -> None:
    """Run COMMAND against the standby's database, then against the writer's, and then `adopt`.

    COMMAND must connect to $PGHOST and $PGPORT, which also replace {host} and {port} in its arguments.
    """
    if not shutil.which(command[0]):
        raise click.UsageError(f"There is no program {command[0]!r}.")
    if not session.config.adopt.tables:
        raise click.UsageError("The configuration adopts no tables. List them under [adopt].")
    if overwrite_standby:
        adopt.confirm(session, "Afterwards, delete the rows that only the standby has?")
        session.yes = True
    import uvloop

    from siteswitch.adoption.command.adopt import need_standby, open_job
    from siteswitch.adoption.command.job import Refusal
    from siteswitch.frontends.gateway.migrating import Stopped, at_both_sites
    from siteswitch.guard.errors import GuardError

    async def run() -> None:
        async with open_job(session.config, note) as job:
            need_standby(job, "member")
            if (guest := job.site.journal.state.seats.guest) and guest.is_site:
                raise Refusal(
                    f"{guest.name} is a guest, and could not follow. Run `place remove` first, or migrate later."
                )
            standby, writer = job.site.peer_name, job.site.name
        await at_both_sites(session.config, standby, writer, command, note)

    try:
        uvloop.run(run())
    except (Refusal, GuardError) as refusal:
        raise Failure("refused", " ".join([*map(str, refusal.args), "Nothing changed."])) from refusal
    except Stopped as stopped:
        raise Failure("needs_attention", str(stopped)) from stopped
    adopt.carry_out(session, Adopt(overwrite_standby=overwrite_standby, why=why), ["The tool has run at both sites."])
