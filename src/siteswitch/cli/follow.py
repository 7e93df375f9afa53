"""Gives an order and follows it to its end, through whichever controller can say.

The command picks the operation's id, so giving the order again after a lost answer starts nothing new.
"""

import secrets
import sys
import time

import click

from siteswitch import escaping
from siteswitch.cli import wording
from siteswitch.cli.client import Controllers, NoContact
from siteswitch.cli.connection import NotFound
from siteswitch.cli.outcome import Failure, Json, note
from siteswitch.protocol.operations import NOT_UPGRADED

_POLL_S = 1
_ANSWER_S = 8
_PATIENCE_S = 30
"""How long to go on asking while no controller can say, which is time enough for one to be restarted."""
_LOG_EVERY_S = 5
_UPGRADE_S = 120


def run(controllers: Controllers, type_: str, order: Json) -> Json:
    """After an upgrade the nodes start in any order, so a controller may answer before it can record an order."""
    deadline = time.monotonic() + _UPGRADE_S
    if _came_too_early(operation := _give(controllers, type_, order)):
        note(f"{NOT_UPGRADED} Waiting for up to {_UPGRADE_S} s.")
    while _came_too_early(operation) and time.monotonic() < deadline:
        try:
            time.sleep(_POLL_S)
        except KeyboardInterrupt:
            break
        operation = _give(controllers, type_, order)
    return operation


def _came_too_early(operation: Json) -> bool:
    """Only an order of which no copy can have run is given again."""
    return bool(operation["outcome"] == "refused" and operation["reason"].startswith(NOT_UPGRADED))


def _give(controllers: Controllers, type_: str, order: Json) -> Json:
    id_ = f"{type_}-{secrets.token_hex(5)}"
    controllers.orders_sent = 0
    try:
        return _follow(controllers, id_, type_, order)
    except (NoContact, KeyboardInterrupt) as error:
        cause = str(error) or "The command was interrupted."
        if controllers.orders_sent:
            state = f"Operation {id_} may still be running, or may have ended. Ask `status` and `history`."
        else:
            state = "The order was never sent. Start a controller, or check the addresses, and run this again."
        failure = Failure("unknown", f"{cause} {state}")
        failure.fields = {"operation": id_ if controllers.orders_sent else None}
        raise failure from error


def _follow(controllers: Controllers, id_: str, type_: str, order: Json) -> Json:
    progress = _Progress(quiet=order.get("dry_run", False))
    operation: Json | None = None
    accepted, forgotten, heard = False, False, time.monotonic()
    while operation is None or operation["outcome"] is None:
        try:
            if operation is None:
                forgotten |= accepted
                operation = controllers.post(f"/api/{type_}", id_, order, _ANSWER_S)
            else:
                path = f"/api/operations/{operation['operation']}"
                operation = controllers.get(path, _ANSWER_S, revision=operation["revision"], wait_s=_POLL_S)
                heard = time.monotonic()
            progress.show(operation)
            accepted = True
        except Failure as failure:
            # Once any copy may have been taken, one controller's refusal to talk no longer means that nothing changed.
            refused_copies = 0 if isinstance(failure, NoContact) else 1
            if not accepted and controllers.orders_sent <= refused_copies:
                raise
            if time.monotonic() - heard > _PATIENCE_S:
                raise failure if isinstance(failure, NoContact) else NoContact(str(failure)) from None
            if isinstance(failure, NotFound):
                operation = None
            time.sleep(0.2)
    if forgotten and operation["outcome"] == "refused" and not order.get("dry_run"):
        # The first copy of the order was accepted, and its record has been lost with a database.
        raise NoContact(f"the one that accepted the order is lost, and another refused: {operation['reason']}")
    return operation


class _Progress:
    """One line for each finished step. The running step is redrawn on a terminal, and logged now and then elsewhere."""

    def __init__(self, quiet: bool) -> None:
        self._quiet = quiet
        self._live = sys.stderr.isatty()
        self._finished = 0
        self._hook_lines: set[str] = set()
        self._logged = time.monotonic()

    def show(self, operation: Json) -> None:
        if self._quiet:
            return
        steps = operation["steps"]
        past_steps = operation["outcome"] or any(hook["when"] in ("after", "abort") for hook in operation["hooks"])
        running = [] if past_steps else steps[-1:]
        self._show_hooks(operation, "before")
        for step in steps[self._finished : len(steps) - len(running)]:
            self._write(wording.step(step), final=True)
            self._finished += 1
        for step in running:
            if self._live or time.monotonic() - self._logged > _LOG_EVERY_S:
                self._write(wording.step(step, running=True), final=not self._live)
        self._show_hooks(operation, "pause", "resume", "after", "abort")

    def _show_hooks(self, operation: Json, *moments: str) -> None:
        for line in (wording.hook(hook) for hook in operation["hooks"] if hook["when"] in moments):
            if line not in self._hook_lines:
                self._hook_lines.add(line)
                self._write(line, final=True)

    def _write(self, line: str, final: bool) -> None:
        click.echo(f"{escaping.name(line)}\x1b[K\r" if self._live else escaping.name(line), err=True, nl=final)
        self._logged = time.monotonic()
