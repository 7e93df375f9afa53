"""Lets `migrate` run unchanged at both sites, though a migration must change the adopted rows only once.

The writer notes each migration that has steps which change rows. Those still run at the other site, since they may also
change the schema or tables that are not adopted. Then the adopted rows are made as the writer left them. So a later
step, such as one that adds NOT NULL, finds those values. That holds after a move too, and after a restore.
"""

import logging
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext
from functools import partial, wraps
from typing import Any

from django.core.management import CommandError
from django.db import DEFAULT_DB_ALIAS, InterfaceError, OperationalError, connections, migrations, transaction
from django.db.migrations.loader import MigrationLoader

from siteswitch.django.scope import second_runs
from siteswitch.django.sources import is_control, is_plain, text_of
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import epoch_of, pack

log = logging.getLogger(__name__)

_stops: dict[object, CommandError] = {}
"""By connection."""
_LEAVE_ROWS = "SITESWITCH_LEAVE_ROWS"


def adapt_plan(plan: Iterable[tuple[migrations.Migration, bool]], using: str, **_: object) -> None:
    """Receives `pre_migrate`, which comes once for each application."""
    for migration, backwards in plan if getattr(connections[using], "migrates_adopted", False) else ():
        method = "unapply" if backwards else "apply"
        if method not in vars(migration) and any(_data_steps(migration.operations)):
            setattr(migration, method, partial(_migrate, migration, backwards, getattr(migration, method)))


def ending_migration(handle: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps `migrate`, which sends no signal before its system checks, nor if it fails or has only to check."""

    @wraps(handle)
    def run(*args: Any, **options: Any) -> Any:
        if begin := getattr(connections[options.get("database", DEFAULT_DB_ALIAS)], "begin_migration", None):
            begin()
        try:
            return handle(*args, **options)
        finally:
            for connection in connections.all(initialized_only=True):
                if end := getattr(connection, "end_migration", None):
                    end()
                    expect_no_stop(connection)

    return run


def _data_steps(operations: Iterable[Any]) -> Iterator[Any]:
    for operation in operations:
        if isinstance(operation, migrations.RunPython | migrations.RunSQL):
            yield operation
        yield from _data_steps(getattr(operation, "database_operations", ()))


def _migrate(migration: migrations.Migration, backwards: bool, run: Callable[..., Any], state: Any, editor: Any) -> Any:
    connection, key = editor.connection, _key(migration.app_label, migration.name)
    rows_only: list[int] = []
    note: dict[str, object] = {"backwards": backwards, "rows_only": rows_only}
    if connection.follows_writer:  # For its lock, so that no rows arrive that the note does not speak of.
        connection.take_writers_rows(arrived_too=False)
    theirs = _their_note(connection, key, backwards) or _their_note_of_parts(connection, migration, backwards)
    if is_second_run := bool(theirs) and not connection.migrates_standby:
        # Before any step, since a migration need not be atomic, and may copy from a row that it leaves alone.
        _expect_none_written_since(migration, theirs, connection)
        log.warning("The adopted rows have already been through %s, so it leaves them as they are.", migration)
        connection.follows_writer = True
        second_runs.add(connection)
        connection.take_writers_rows(arrived_too=False)  # For its lock, which must come before any table's.
    method, steps = "database_backwards" if backwards else "database_forwards", list(_data_steps(migration.operations))
    leads = not connection.follows_writer and connection.takes_notes()
    for number, step in enumerate(steps):
        if connection.follows_writer:
            around = partial(_follow, migration, number in theirs.get("rows_only", ()))
        else:
            around = partial(_lead, partial(rows_only.append, number))
        setattr(step, method, partial(around, getattr(step, method)))
    try:
        state = run(state, editor)
    finally:
        for step in steps:
            vars(step).pop(method, None)
    if is_second_run:
        _expect_none_written_meanwhile(migration, theirs, editor)
    if leads:
        with transaction.atomic(connection.alias, savepoint=False):
            note["tables"] = _values(connection, "used_tables(%s)", editor.atomic_migration)
            connection.note(key, note)
            for part in migration.replaces:  # The other site may run these in its place.
                connection.note(_key(*part), note | {"rows_only": []})
    return state


def _values(connection: Any, call: str, *arguments: object) -> list[Any]:
    with connection.cursor() as cursor:
        cursor.execute(f"SELECT siteswitch_tables.{call}", arguments)
        return [row[0] for row in cursor.fetchall()]


def _written_since(migration: object, theirs: dict[str, Any], connection: Any) -> str:
    """Such a row has not been through the other site's run. Both to leave it and to change it could be wrong."""
    if os.environ.get(_LEAVE_ROWS) == str(migration):
        return ""
    tables, first_run = theirs.get("tables", []), theirs["version"]
    next_epoch = pack(epoch_of(first_run) + 1, 0)
    return "; ".join(_values(connection, "written_since(%s::text[], %s, %s)", tables, first_run, next_epoch))


def _expect_none_written_since(migration: object, theirs: dict[str, Any], connection: Any) -> None:
    if rows := _written_since(migration, theirs, connection):
        raise CommandError(
            f"{migration} may use rows that were written after the other site ran it: {rows}. "
            f"To leave those as they are, and correct them yourself, run `migrate` with {_LEAVE_ROWS}={migration}."
        )


def _expect_none_written_meanwhile(migration: object, theirs: dict[str, Any], editor: Any) -> None:
    """One that is not atomic cannot be taken back, and must not run again. So it is recorded, and none follows."""
    if editor.atomic_migration:
        _expect_none_written_since(migration, theirs, editor.connection)
    elif rows := _written_since(migration, theirs, editor.connection):
        _stops[editor.connection] = CommandError(
            f"{migration} has ended, and has left as they are the rows that were written while it ran: {rows}. "
            "Correct them yourself, and run `migrate` again."
        )


def expect_no_stop(connection: Any) -> None:
    """Between two migrations, and after the last."""
    if stop := _stops.pop(connection, None):
        raise stop


def _key(app_label: str, name: str) -> Key:
    return "django:migration", f"{app_label}.{name}"


def _their_note(connection: Any, key: Key, backwards: bool) -> dict[str, Any]:
    note: dict[str, Any] = connection.latest_note(key)
    return note if note and note["arrived"] and note["backwards"] == backwards else {}


def _their_note_of_parts(connection: Any, migration: migrations.Migration, backwards: bool) -> dict[str, Any]:
    """The other site may have run a squashed migration as the ones that it replaces."""
    notes = {tuple(part): _their_note(connection, _key(*part), backwards) for part in migration.replaces}
    done = {part: note["version"] for part, note in notes.items() if note}
    if not done or connection.migrates_standby:
        return {}
    on_disk: dict[Any, Any] = MigrationLoader(None, replace_migrations=False).disk_migrations
    for part in sorted(notes.keys() - done.keys()):
        if part not in on_disk or any(_data_steps(on_disk[part].operations)):
            raise CommandError(
                f"The adopted rows have been through a part of {migration}, but perhaps not through {'.'.join(part)}. "
                "Run `migrate` with the migrations that it replaces, and without it."
            )
    tables = [table for note in notes.values() for table in note.get("tables", [])]
    return notes[max(done, key=done.__getitem__)] | {"rows_only": [], "tables": tables}


def _lead(on_rows_only: Callable[[], None], run: Callable[..., None], label: str, editor: Any, *states: Any) -> None:
    """Runs a step, and asks the database whether all that it changes there is adopted rows."""
    connection, verdicts = editor.connection, list[bool]()

    def counting(work: Callable[[], Any]) -> Any:
        before, result = connection.other_changes(), work()
        verdicts.append(before is not None and before == connection.other_changes())
        return result

    def watch(execute: Callable[..., Any], sql: Any, *rest: Any) -> Any:
        text = text_of(sql, connection.connection)
        if is_plain(text) or (is_control(text) and ";" not in text):
            return execute(sql, *rest)
        if connection.is_alone:  # It commits by itself, and nothing may be sent in its transaction.
            verdicts.append(False)
            return execute(sql, *rest)
        return counting(partial(execute, sql, *rest))

    if connection.in_atomic_block:
        counting(partial(run, label, editor, *states))
    else:
        with connection.execute_wrapper(watch):
            run(label, editor, *states)
    if all(verdicts):
        on_rows_only()


def _follow(
    migration: object,
    rows_only: bool,
    run: Callable[..., None],
    label: str,
    editor: Any,
    *states: Any,
) -> None:
    connection = editor.connection
    try:
        with transaction.atomic(connection.alias) if connection.in_atomic_block else nullcontext():
            run(label, editor, *states)
    except (OperationalError, InterfaceError):
        raise
    except Exception as error:
        # What it did at the writer has arrived, so it may find a row that it inserts, or miss one that it changes.
        if not rows_only:
            raise
        log.warning("%s: the other site's rows stand in for a step that failed here: %s", migration, error)
    connection.take_writers_rows(arrived_too=True)
