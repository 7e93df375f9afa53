"""Lets `migrate` run unchanged at the standby, whose adopted rows may only come from the writer.

A step that changes rows still runs there, since it may also change the schema or tables that are not adopted. Then the
adopted rows are made as the writer left them. So a later step, such as one that adds NOT NULL, finds those values.
"""

import logging
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext
from functools import partial, wraps
from typing import Any

from django.db import InterfaceError, OperationalError, connections, migrations, transaction

log = logging.getLogger(__name__)

_DEFINITION = re.compile(r"\b(CREATE|ALTER|DROP)\b", re.IGNORECASE)


def adapt_plan(plan: Iterable[tuple[migrations.Migration, bool]], using: str, **_: object) -> None:
    """Receives `pre_migrate`, which comes once for each application."""
    for migration, backwards in plan if getattr(connections[using], "migrates_standby", False) else ():
        method = "database_backwards" if backwards else "database_forwards"
        for step in _data_steps(migration.operations):
            if method not in vars(step):
                setattr(step, method, partial(_run, migration, step, getattr(step, method)))


def ending_migration(handle: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps `migrate`, which sends no signal if it fails or has only to check."""

    @wraps(handle)
    def run(*args: Any, **options: Any) -> Any:
        try:
            return handle(*args, **options)
        finally:
            for connection in connections.all(initialized_only=True):
                if end := getattr(connection, "end_migration", None):
                    end()

    return run


def _data_steps(operations: Iterable[Any]) -> Iterator[Any]:
    for operation in operations:
        if isinstance(operation, migrations.RunPython | migrations.RunSQL):
            yield operation
        yield from _data_steps(getattr(operation, "database_operations", ()))


def _run(migration: object, step: Any, run: Callable[..., None], label: str, editor: Any, *states: Any) -> None:
    connection = editor.connection
    try:
        with transaction.atomic(connection.alias) if connection.in_atomic_block else nullcontext():
            run(label, editor, *states)
    except (OperationalError, InterfaceError):
        raise
    except Exception as error:
        # What it did at the writer has arrived, so it may find a row that it inserts, or miss one that it changes.
        if _DEFINITION.search(str([getattr(step, name, "") for name in ("sql", "reverse_sql")])):
            raise
        log.warning("%s: the writer's rows stand in for a step that failed at the standby: %s", migration, error)
    connection.take_writers_rows(arrived_too=True)
