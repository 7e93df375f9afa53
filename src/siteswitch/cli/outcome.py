"""How a command ends, and the two streams that it writes to: results on standard output, all else on standard error."""

import sys
from typing import Any

import click

from siteswitch import escaping

Json = dict[str, Any]

EXIT_CODES = {"done": 0, "refused": 3, "aborted": 4, "needs_attention": 5, "unknown": 6}
USAGE_EXIT = 2


class Failure(Exception):
    """The command has no result to give. The message says what happened, the state now and the next step."""

    def __init__(self, outcome: str, reason: str, exit_code: int | None = None) -> None:
        super().__init__(reason)
        self.outcome = outcome
        self.exit_code = EXIT_CODES[outcome] if exit_code is None else exit_code
        self.fields: Json = {}


def need_terminal(instead: str) -> None:
    if not sys.stdin or not sys.stdin.isatty():
        raise Failure("refused", f"There is no terminal to confirm on. Nothing changed. {instead}")


def print_json(result: Json) -> None:
    click.echo(escaping.json_line(result))


def say(text: str) -> None:
    click.echo(escaping.prose(text))


def note(text: str) -> None:
    click.echo(escaping.prose(text), err=True)
