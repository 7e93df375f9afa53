"""Django's PostgreSQL backend, with every commit made by the guard and every read checked."""

import re
import secrets
from collections.abc import Callable
from functools import partial
from typing import Any

from django.db import transaction
from django.db.backends import utils
from django.db.backends.postgresql import base

from siteswitch.django.scope import current, end_job, guard

_WRITE = re.compile(r"\s*(INSERT|UPDATE|DELETE|MERGE|WITH)\b", re.IGNORECASE)
_CONTROL = re.compile(r"\s*(SAVEPOINT|RELEASE|ROLLBACK|SET)\b", re.IGNORECASE)


class _Cursor(utils.CursorWrapper):
    """Django's wrappers see only `execute`, and these read too."""

    def callproc(self, *args: Any, **kwargs: Any) -> Any:
        current().read_sql("")
        return super().callproc(*args, **kwargs)

    def __getattr__(self, name: str) -> Any:
        if name in ("copy", "stream"):
            current().read_sql("")
        return super().__getattr__(name)


class _DebugCursor(_Cursor, utils.CursorDebugWrapper):
    pass


class DatabaseWrapper(base.DatabaseWrapper):
    last_version = 0
    """What the latest commit on this connection returned."""
    _migrating = _in_sequel = False
    _sequel = ""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.execute_wrappers.append(self._execute)

    def prepare_database(self) -> None:
        """Only `migrate` calls this. It must run at a site that cannot serve reads until it has run."""
        self._migrating = True
        super().prepare_database()

    def close_if_unusable_or_obsolete(self) -> None:
        """`close_old_connections` calls this, as task queues do between jobs."""
        end_job()
        super().close_if_unusable_or_obsolete()

    def make_cursor(self, cursor: Any) -> utils.CursorWrapper:
        return _Cursor(cursor, self)

    def make_debug_cursor(self, cursor: Any) -> utils.CursorDebugWrapper:
        return _DebugCursor(cursor, self)

    def _execute(self, execute: Callable[..., Any], sql: Any, *rest: Any) -> Any:
        text = sql if isinstance(sql, str) else sql.as_string(self.connection)
        if not self._migrating and not _CONTROL.match(text):
            current().read_sql(text)
        if self.autocommit and _WRITE.match(text):
            with transaction.atomic(using=self.alias):
                return execute(sql, *rest)
        return execute(sql, *rest)

    def _commit(self) -> None:
        if self.connection is None:
            return
        scope = current()
        # What `on_commit` has queued may write too, and a switch must not come between.
        sequel = secrets.token_hex(8) if self.run_on_commit and not self._in_sequel else ""
        self._sequel = sequel or self._sequel
        commit = partial(guard().commit, self.connection, migration=self._migrating, sequel=sequel)
        try:
            with self.wrap_database_errors:
                self.last_version = scope.noting(commit)
        except BaseException:
            self.run_on_commit = []  # Django clears them only after its own errors.
            self.run_and_clear_commit_hooks()
            raise
        scope.committed |= bool(self.last_version)

    def run_and_clear_commit_hooks(self) -> None:
        nested, self._in_sequel = self._in_sequel, True
        try:
            super().run_and_clear_commit_hooks()
        finally:
            self._in_sequel = nested
            if self._sequel and not nested:
                guard().end_sequel(self._sequel)
                self._sequel = ""
