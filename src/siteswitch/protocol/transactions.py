"""Rows of the application's own tables, and the transactions that change them.

A transaction is one intent, which draws a version for each of its rows and carries their sealed values. It then takes
its *place*, while it holds its locks, and commits in the database only once that place is safe.

A safe place is the decision: a recovery applies each placed transaction that the journal has not refused. So whatever
the database shows is safe, and a commit waits for nothing else. model/tables.pml checks the rules that make this sound:

1. Before it places one, the scribe takes a `Census` of the database. It records the outcomes of those that have ended,
   and places only those that are still running. So all the open ones held their locks at one moment, and cannot
   conflict, and all that they built on comes before them in the journal.
2. An error must not free a transaction's locks and leave it running, so its guard first sets a savepoint of its own.
3. One that may have been placed is refused to its client only once both sites hold the refusal.
4. A database that has restarted cannot say how one ended, so it is given those that it lacks before it serves. But it
   would get only half of a `partial` one, which is therefore acknowledged only once its outcome is safe.

One with no place is left out, as was every open one up to release 0.6.1.
"""

import zlib
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from siteswitch.protocol.journal import UNCONFIRMED, Fate, Intent, Loss, Placement, SiteState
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
WRITING_LEVELS = ("read uncommitted", "read committed", "repeatable read")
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


def intent_for(rows: Sequence[tuple[str, str, bool]], sealed_actor: bytes = b"", *, reuses: bool = False) -> Intent:
    """Each row is a kind, a name and whether it is deleted. If any is, the first must be: readers hear only of that.

    They hear in the same way of one that `reuses` a key which it has deleted, and wait for its first row.
    """
    kind, name, deleted = rows[0]
    deleted = deleted or reuses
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


class Census(NamedTuple):
    """What the writer's database says of some transactions."""

    running: frozenset[str]
    """The backends that have not ended, and so still hold their locks."""
    committed: frozenset[Version]
    """Of the versions that were asked about. They were looked for after the backends."""
    floor: Version
    """As `Floors.rows`, or 0 if the tables take no commits."""
    placings: int

    def is_of_the_primary(self, writer: SiteState) -> bool:
        """Otherwise the database has been deposed, has gone backwards or is yet to be checked, and proves nothing."""
        news = writer.incarnations.get(0)
        return self.floor >= max(1, writer.marks.get("rows", 0), writer.owed(0), news.announced if news else 0)

    def outcomes(self, placed: Iterable[Intent]) -> dict[Version, Fate]:
        """Of those that have ended. One that an earlier life of the database may have committed is `UNKNOWN`."""
        fates = {}
        for intent in placed:
            if intent.version in self.committed:
                fates[intent.version] = Fate.COMMITTED
            elif intent.placement and intent.placement.backend not in self.running:
                fates[intent.version] = Fate.REFUSED if intent.version > self.floor else Fate.UNKNOWN
        return fates

    def admits(self, placement: Placement) -> bool:
        """A failover may apply it from now on, so it must be as fit as if it committed at this moment."""
        return placement.backend in self.running and placement.placings == self.placings


def fate_if_absent(transaction: Intent, *, restarted: bool, gone_back: bool) -> Fate:
    """For one that the database lacks and has barred. Since its intent, that may have `restarted` or `gone_back`."""
    if not transaction.placement:
        return Fate.PRESUMED if gone_back else Fate.REFUSED
    return Fate.COMMITTED if gone_back or (restarted and not transaction.placement.partial) else Fate.REFUSED


def in_doubt_together(fates: Mapping[Version, Fate]) -> dict[Version, Fate]:
    """For the transactions with no place that earlier epochs left open. Those of release 0.6.1 may have built on each
    other, so they are recorded in the order of their versions, and are all left out if one may have been lost."""
    lost = Fate.PRESUMED in fates.values()
    return {version: Fate.PRESUMED if lost else fates[version] for version in sorted(fates)}


def is_row(key: Key) -> bool:
    return key[0].startswith(TABLE)


def follows_a_delete(row: Revision) -> bool:
    """Its transaction deleted the key, and then used it again. See `with_delete` in the tables' carrying.sql."""
    return is_row(row.key) and is_anew(row.data)


def is_anew(data: bytes) -> bool:
    return data.endswith(_ANEW)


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
