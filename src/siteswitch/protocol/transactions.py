"""Rows of the application's own tables, and the transactions that change them.

A transaction is one intent, which draws a version for each of its rows and carries their sealed values. It takes its
place with the last of those, before it may commit. The journal records its commit only after the fates of all that were
placed before it, and it is acknowledged once that record is safe. So the committed ones, in the journal's order, always
make a state that the writer could have had, and a failover leaves out all that are still open.
"""

import zlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from siteswitch.protocol.journal import UNCONFIRMED, Fate, Intent, Loss
from siteswitch.protocol.keys import MAX_NAME_BYTES, Key, Revision
from siteswitch.protocol.versions import Version

TABLE = "table:"
MAX_ROWS = 250_000
MAX_BYTES = 256 << 20
"""In one transaction. The guard and the auditors hold it in memory, and it is applied in one statement."""
MAX_ROW_NAME_BYTES = 1024
"""A row has no body, so its name need not fit in an object's. PostgreSQL can index about 2,700 bytes."""
MAX_NAMES_BYTES = MAX_ROWS * MAX_NAME_BYTES
"""Of one transaction's rows, which travel in one message."""
WRITING_LEVELS = ("read committed",)
"""The isolation levels at which a transaction may change an adopted table."""
LEFT_OUT = "its transaction was never acknowledged, and is left out at both sites"
DELETED_SINCE = "rows deleted since {}"
"""The name of a bookmark. Since the void that ends at this version, a DELETE may have been meant for a row that only
the other site has. It names no key, so it has left no tombstone."""
_ANEW = b', "anew": true}'
_decode_names = msgspec.msgpack.Decoder(list[tuple[str, str, bool]]).decode


class Carried(NamedTuple):
    """A committed transaction, as the journal holds it."""

    intent: Intent
    sealed: bytes
    """Its values. They are lacking, or cut short, once both sites have verified them."""


def intent_for(rows: Sequence[tuple[str, str, bool]], sealed_actor: bytes = b"") -> Intent:
    """Each row is a kind, a name and whether it is deleted. If any is, the first must be: readers hear only of that."""
    kind, name, deleted = rows[0]
    names = zlib.compress(msgspec.msgpack.encode(rows), 1)
    return Intent((kind, name), deleted=deleted, part=1, parts=len(rows), names=names, sealed_actor=sealed_actor)


def rows_of(intent: Intent) -> list[Intent]:
    first, parts, at, actor = intent.version, intent.parts, intent.at, intent.sealed_actor
    return [
        Intent((kind, name), first + offset, deleted, part=offset + 1, parts=parts, at=at, sealed_actor=actor)
        for offset, (kind, name, deleted) in enumerate(_decode_names(zlib.decompress(intent.names)))
    ]


def left_out(intent: Intent, fate: Fate) -> list[Loss]:
    """The fate is UNKNOWN at a failover, and PRESUMED if the writer's database went backwards."""
    rows = (replace(row, origin=UNCONFIRMED) for row in rows_of(intent))
    return [Loss(row, certain=False, at_restart=fate == Fate.PRESUMED) for row in rows]


def is_left_out(loss: Loss) -> bool:
    return bool(loss.intent.part) and loss.intent.origin == UNCONFIRMED and not loss.certain


class Order:
    """The order in which a scribe lets the open transactions' commits into the journal."""

    def __init__(self) -> None:
        self._placed: dict[Version, bool] = {}
        """In the order of their places, and whether each is known to have committed."""
        self._inherited = False
        self.left_out_through: Version = 0
        """No transaction above this has been left out."""

    def __contains__(self, version: Version) -> bool:
        return version in self._placed

    def has_committed(self, version: Version) -> bool:
        return self._placed.get(version, False)

    def place(self, version: Version) -> None:
        """From here on it may commit, so any that is placed later may build on it."""
        self._placed.setdefault(version, False)

    def inherit(self, versions: Iterable[Version]) -> None:
        """Those of earlier epochs. One that built on another drew its versions after that one had committed."""
        self._placed, self._inherited = dict.fromkeys(sorted(versions), False) | self._placed, True

    def decide(self, fates: Iterable[tuple[Version, Fate]], all_open: Iterable[Version]) -> dict[Version, Fate]:
        """Takes what has become known of some open transactions, and returns the fates to record now, in order."""
        decided: dict[Version, Fate] = {}
        for version, fate in fates:
            if fate == Fate.COMMITTED:
                self._placed[version] = True
            elif fate == Fate.REFUSED and not self._placed.get(version):
                self._placed.pop(version, None)
                decided[version] = fate
            else:  # Nobody can say how it ended, nor which of the others built on it.
                self._placed.clear()
                decided = dict.fromkeys(all_open, Fate.PRESUMED if fate == Fate.REFUSED else fate) | decided
                self.left_out_through = max(self.left_out_through, *decided)
                break
        while self._inherited and self._placed and self._placed[first := next(iter(self._placed))]:
            del self._placed[first]
            decided[first] = Fate.COMMITTED
        return decided


def is_row(key: Key) -> bool:
    return key[0].startswith(TABLE)


def follows_a_delete(row: Revision) -> bool:
    """Its transaction deleted the key, and then used it again. See `with_delete` in the tables' carrying.sql."""
    return is_row(row.key) and row.data.endswith(_ANEW)


def plain_data(row: Revision) -> bytes:
    """As an edit to the same values would have left it."""
    return row.data.removesuffix(_ANEW) + b"}" if follows_a_delete(row) else row.data


def values_of(row: Revision) -> object:
    """An adopted row's columns, without the numbers, notes and settings that travel with them. None if deleted."""
    return msgspec.json.decode(row.data)["row"] if row.data else None


def table_of(kind: str) -> str:
    return kind.removeprefix(TABLE)


def transaction_of(intent: Intent) -> Version:
    """Its first version."""
    return intent.version - max(intent.part - 1, 0)
