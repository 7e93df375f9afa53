"""A keeper's disk: the production log on an in-memory database, with the ways in which a disk can fail."""

import sqlite3
from collections.abc import Callable, Sequence

from siteswitch.journal.bookmark import Bookmark, Position
from siteswitch.journal.log import Facts, Log
from siteswitch.protocol.journal import Entry
from siteswitch.protocol.messages.parcels import Parcel, for_its_row
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import fitting

_PARCELS_IN_A_REPLY = 20


class MemoryShelf:
    def __init__(self, before_sync: Callable[[], bool]) -> None:
        self._before_sync = before_sync
        self.parcels: dict[Version, bytes] = {}
        self._damaged_through: Version = 0
        self.size = 0
        self.on_erasure: Callable[[list[Version]], None] = lambda _: None

    async def put(self, parcels: Sequence[Parcel]) -> None:
        if self._before_sync():
            self.parcels.update(parcels)
            self.size += sum(len(sealed) for _, sealed in parcels)

    async def get(self, versions: Sequence[Version], most_bytes: int, *, rows_only: bool = False) -> list[bytes | None]:
        found = (self.parcels.get(version) for version in versions[:_PARCELS_IN_A_REPLY])
        given = [for_its_row(sealed) if sealed and rows_only else sealed for sealed in found]
        return given[: fitting([len(sealed or b"") for sealed in given], most_bytes)]

    async def erase(self, through: Version) -> None:
        erased = [version for version in self.parcels if version <= through]
        self.parcels = {version: sealed for version, sealed in self.parcels.items() if version > through}
        self.size = sum(map(len, self.parcels.values()))
        self.on_erasure(erased)

    async def check(self) -> None:
        pass

    def damage(self, version: Version) -> None:
        del self.parcels[version]
        self._damaged_through = max(self._damaged_through, version)

    def take_damage(self) -> Version:
        through, self._damaged_through = self._damaged_through, 0
        return through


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
        self.shelf = MemoryShelf(before_sync)

    def open_shelf(self) -> MemoryShelf:
        return self.shelf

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
