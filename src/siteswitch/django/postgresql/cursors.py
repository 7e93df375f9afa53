"""Brings each of a cursor's ways to run a statement under the backend's checks."""

from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext
from functools import partial
from itertools import chain, islice
from typing import Any

from django.db.backends import utils

_READ_AHEAD_BYTES = 64 << 10


class Cursor(utils.CursorWrapper):
    """Django's wrappers see only `execute`, and these read and write too."""

    leaves_open = False

    def _execute(self, *args: Any) -> Any:
        """Beneath the application's own wrappers, which may look at the result."""
        send = partial(super()._execute, *args)  # type: ignore[misc]
        leaves_open, self.leaves_open = self.leaves_open, False
        return self.db.leave_open(send) if leaves_open else send()

    def callproc(self, *args: Any, **kwargs: Any) -> Any:
        with self._unseen():
            return super().callproc(*args, **kwargs)

    @contextmanager
    def copy(self, *args: Any, **kwargs: Any) -> Iterator[Any]:
        with self._unseen(), self.cursor.copy(*args, **kwargs) as copy:
            yield copy

    def stream(self, *args: Any, **kwargs: Any) -> Iterator[Any]:
        """As from PostgreSQL, a short result comes only after its commit. So a caller may stop at the first row."""
        ahead, size = [], 0
        with self._unseen(), closing(self.cursor.stream(*args, **kwargs)) as rows:
            while size <= _READ_AHEAD_BYTES and (row := list(islice(rows, 1))):
                ahead += row
                size += len(repr(row))
            if size > _READ_AHEAD_BYTES:
                try:
                    yield from chain(ahead, rows)
                except GeneratorExit:  # psycopg now cancels the statement. One that has ended is committed.
                    return
                ahead = []
        yield from ahead

    @contextmanager
    def _unseen(self) -> Iterator[None]:
        self.db.check_statement("")
        with self.db.own_transaction() if self.db.is_alone else nullcontext():
            yield
            self.db.after_query()


class DebugCursor(Cursor, utils.CursorDebugWrapper):
    pass
