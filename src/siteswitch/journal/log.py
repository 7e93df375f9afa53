"""A keeper's disk: its part of the chain and its promises, in SQLite. Changes are durable together, at `sync`."""

import shutil
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from siteswitch.config import ConfigError
from siteswitch.protocol.journal import Entry, Piece
from siteswitch.protocol.versions import NEWER_THAN_ANY, ORIGIN, Version

FORMAT = 1
_RESERVE_BYTES = 512 << 20
"""Hours of heartbeats. The journal can be collected only after more has been recorded, so it must never be full."""
_SCHEMA = f"""
CREATE TABLE entries (version INTEGER PRIMARY KEY, has_state INTEGER NOT NULL, entry BLOB NOT NULL);
CREATE TABLE facts (id INTEGER PRIMARY KEY, facts BLOB NOT NULL);
PRAGMA user_version = {FORMAT};
"""
_PIECES = """
CREATE TABLE IF NOT EXISTS pieces (version INTEGER PRIMARY KEY, pieces BLOB NOT NULL);
PRAGMA secure_delete = ON;
"""
"""Transactions' values lie apart from their entries, since they are erased first."""
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Entry).decode
_decode_pieces = msgspec.msgpack.Decoder(tuple[Piece, ...]).decode


class Facts(Struct):
    promised: int = 0
    safe: Version = ORIGIN
    amnesiac: bool = True
    tick: int = 0
    """Counts up for as long as the keeper runs. Peers remember it, which is how an old copy of the disk shows."""
    peer_ticks: dict[str, int] = field(default_factory=dict)


class Log:
    def __init__(self, path: Path | str) -> None:
        self._db = sqlite3.connect(path)
        self._folder = Path(path).parent
        self._failure: sqlite3.Error | None = None
        self._db.executescript("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")
        (stored_format,) = self._db.execute("PRAGMA user_version").fetchone()
        if stored_format == 0:
            self._db.executescript(f"BEGIN; {_SCHEMA} COMMIT")
        elif stored_format != FORMAT:
            raise ConfigError(f"{path} has format {stored_format}; this siteswitch reads {FORMAT}. Upgrade it.")
        self._db.executescript(_PIECES)
        self._erased = False

    def facts(self) -> Facts:
        row = self._db.execute("SELECT facts FROM facts").fetchone()
        return msgspec.msgpack.decode(row[0], type=Facts) if row else Facts()

    def sync(self, facts: Facts) -> None:
        """Fails for good after any failed change, which SQLite may have rolled back together with earlier ones."""
        if self._failure:
            raise self._failure
        self._change("REPLACE INTO facts VALUES (1, ?)", [(_encode(facts),)])
        self._db.commit()
        if self._erased:  # The write-ahead log still has the bytes.
            self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            self._erased = False

    def _change(self, statement: str, rows: Sequence[tuple[object, ...]]) -> None:
        try:
            self._db.executemany(statement, rows)
        except sqlite3.Error as error:
            self._failure = error
            raise

    def room(self) -> int:
        """Bytes left for intents. It is negative once the reserve is in use."""
        disk = shutil.disk_usage(self._folder)
        query = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
        return disk.free + int(self._db.execute(query).fetchone()[0]) - min(_RESERVE_BYTES, disk.total // 20)

    def rollback(self) -> None:
        self._db.rollback()

    def append(self, entries: Sequence[Entry]) -> None:
        rows = [(entry.version, entry.state is not None, _encode(replace(entry, pieces=()))) for entry in entries]
        self._change("INSERT INTO entries VALUES (?, ?, ?)", rows)
        if pieces := [(entry.version, _encode(entry.pieces)) for entry in entries if entry.pieces]:
            self._change("REPLACE INTO pieces VALUES (?, ?)", pieces)

    def truncate(self, after: Version) -> None:
        self._change("DELETE FROM entries WHERE version > ?", [(after,)])
        self._change("DELETE FROM pieces WHERE version > ?", [(after,)])

    def erase(self, through: Version) -> None:
        """Drop the transactions' values from the entries up to this version, and overwrite their bytes."""
        before = self._db.total_changes
        self._change("DELETE FROM pieces WHERE version <= ?", [(through,)])
        self._erased |= self._db.total_changes > before

    def collect(self, through: Version) -> None:
        """Drop entries up to about this version. The first one left has a state."""
        if first := self.last(at_most=through, with_state=True):
            self._change("DELETE FROM entries WHERE version < ?", [(first.version,)])

    def has(self, version: Version) -> bool:
        return self._db.execute("SELECT 1 FROM entries WHERE version = ?", (version,)).fetchone() is not None

    def entries(self, after: Version) -> Iterator[Entry]:
        query = "SELECT entry, pieces FROM entries LEFT JOIN pieces USING (version) WHERE version > ? ORDER BY version"
        for entry, pieces in self._db.execute(query, (after,)):
            yield replace(_decode(entry), pieces=_decode_pieces(pieces)) if pieces else _decode(entry)

    def last(self, *, at_most: Version = NEWER_THAN_ANY, with_state: bool = False) -> Entry | None:
        query = "SELECT entry FROM entries WHERE version <= ? AND has_state >= ? ORDER BY version DESC LIMIT 1"
        row = self._db.execute(query, (at_most, with_state)).fetchone()
        return _decode(row[0]) if row else None

    def close(self) -> None:
        self._db.close()
