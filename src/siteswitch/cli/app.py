"""The command tree, and the one place where failures become messages and exit codes."""

import errno
import gc
import io
import os
import sys
import traceback
from itertools import takewhile
from typing import NoReturn

import click

from siteswitch.cli import adopt, check, findings, install, look, migrate, orders, places, wording
from siteswitch.cli.client import still_asking
from siteswitch.cli.outcome import USAGE_EXIT, Failure, note, print_json
from siteswitch.cli.session import common_options, examples
from siteswitch.config import ConfigError

_PLUGINS = "siteswitch.commands"


class _Commands(click.Group):
    """Adds other packages' commands. Looking for them takes time, so a built-in command never does."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        from importlib.metadata import entry_points

        return [*self.commands, *sorted(entry_points(group=_PLUGINS).names - self.commands.keys())]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in self.commands:
            return self.commands[cmd_name]
        from importlib.metadata import entry_points

        for plugin in entry_points(group=_PLUGINS, name=cmd_name):
            try:
                command: click.Command = plugin.load()
            except ModuleNotFoundError as error:
                return _not_installed(cmd_name, error)
            return command
        return None


def _not_installed(name: str, error: ModuleNotFoundError) -> click.Command:
    def refuse() -> None:
        raise click.UsageError(f"`{name}` needs the module {error.name}. Install siteswitch with its `lab` extra.")

    settings = {"ignore_unknown_options": True, "allow_extra_args": True}
    return click.Command(name, settings, refuse, help="Not installed: it needs the `lab` extra.")


@click.group(
    "siteswitch",
    cls=_Commands,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110},
    epilog=examples("status --watch", "switch --to west --dry-run", "failover --to west --why 'east lost power'"),
)
@click.version_option(package_name="siteswitch")
@common_options
def siteswitch() -> None:
    """Move a website between two data centers, and know exactly what was lost.

    Exit codes: 0 done, 2 usage or configuration, 3 refused (nothing changed), 4 aborted (the old site writes), 5 needs
    attention, 6 unknown (contact lost; ask `status`).
    """


for _command in (
    look.status,
    look.lagging,
    orders.rehearse,
    orders.switch,
    orders.abort,
    orders.failover,
    orders.arm,
    orders.disarm,
    findings.report,
    orders.rejoin,
    orders.reconcile,
    findings.conflicts,
    orders.audit,
    places.place,
    orders.rekey,
    orders.upgrade,
    look.explain,
    look.history,
    check.check,
    install.init,
    adopt.adopt,
    migrate.migrate,
    install.serve,
    install.guard,
    install.gateway,
    install.run,
):
    siteswitch.add_command(_command)


def main() -> NoReturn:
    gc.freeze()  # Or Python would walk every imported module as it exits.
    if isinstance(sys.stdout, io.TextIOWrapper):
        # With PYTHONUNBUFFERED, Python's own stream drops the rest of a write that a signal cuts short.
        sys.stdout = os.fdopen(sys.stdout.fileno(), "w", buffering=1, encoding="utf-8", closefd=False)
    try:
        _run()
    except SystemExit as end:
        if still_asking() and isinstance(end.code, int):
            # An ordinary exit frees OpenSSL's state, and a thread that is still using it would crash the process.
            os._exit(end.code)  # `click.echo` has flushed all that it wrote.
        raise


def _run() -> NoReturn:
    # A usage error can come before the parser reaches `--json`.
    as_json = "--json" in takewhile(lambda argument: argument != "--", sys.argv[1:])
    try:
        code = siteswitch.main(prog_name="siteswitch", standalone_mode=False)
        sys.exit(code if isinstance(code, int) else 0)
    except click.ClickException as error:
        shown = io.StringIO()
        error.show(shown)
        note(shown.getvalue().rstrip())
        failure = Failure("refused", error.format_message(), error.exit_code)
    except Exception as error:
        failure = _failure(error)
        note(f"{wording.outcome(failure.outcome) if failure.exit_code != USAGE_EXIT else 'Error'}: {failure}")
    try:
        if as_json:
            print_json({**failure.fields, "outcome": failure.outcome, "reason": str(failure)})
        if sys.stdout:
            sys.stdout.flush()
    except OSError:  # What is left in the buffer would fail again as Python exits, and replace the exit code.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
    sys.exit(failure.exit_code)


def _failure(error: Exception) -> Failure:
    if isinstance(error, ConfigError):
        return Failure("refused", str(error), USAGE_EXIT)
    if isinstance(error, Failure):
        return error
    if isinstance(error, click.Abort):
        return Failure("unknown", "The command was interrupted.")
    if isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
        return Failure("unknown", f"Its output is not whole: {error.strerror}. Make room, and ask again.")
    traceback.print_exception(error)
    return Failure("unknown", f"The command itself failed: {error!r}. Ask `status` for the state now.")
