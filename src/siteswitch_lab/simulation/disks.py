"""A keeper's disk: the production log on an in-memory database, with the ways in which a disk can fail."""

import sqlite3
from collections.abc import Callable

from siteswitch.journal.bookmark import Bookmark, Position
from siteswitch.journal.log import Facts, Log
from siteswitch.protocol.journal import Entry


class _Bookmark(Bookmark):
    def __init__(self) -> None:
        self._position: Position | None = None

    def read(self) -> Position | None:
        return self._position

    def write(self, position: Position) -> None:
        self._position = position

    def erase(self) -> None:
        self._position = None

    def close(self) -> None:
        """It has no file."""


class Disk(Log):
    def __init__(self, before_sync: Callable[[], bool]) -> None:
        """`before_sync` says whether the machine still has power."""
        self._newest: tuple[object, Entry | None] = None, None
        super().__init__(":memory:")
        self._before_sync, self.bookmark = before_sync, _Bookmark()
        self.bytes_left = 1 << 40

    def newest_with_state(self) -> Entry | None:
        """The judge asks many times for each change."""
        if self._newest[0] != (stamp := (self._db.total_changes, self._db.in_transaction)):
            self._newest = stamp, self.last(with_state=True)
        return self._newest[1]

    def rollback(self) -> None:
        super().rollback()
        self._newest = None, None

    def room(self) -> int:
        return self.bytes_left

    def sync(self, facts: Facts) -> None:
        if self._before_sync():
            super().sync(facts)

    def backup(self) -> sqlite3.Connection | None:
        """None while a write is under way."""
        if self._db.in_transaction:
            return None
        self._db.backup(copy := sqlite3.connect(":memory:"))
        return copy

    def restore(self, backup: sqlite3.Connection) -> None:
        backup.backup(self._db)
        self.rollback()
