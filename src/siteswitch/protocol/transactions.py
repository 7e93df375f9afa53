"""Rows of the application's own tables, and the transactions that change them.

A transaction's intents have consecutive versions, lie in one entry and get their fates in one entry. Unlike a lone
delete, one that deletes is acknowledged only once its fate is safe. So a failover need not apply an undecided one,
which would remove the rows that it deleted without bringing the rows that it added.
"""

from collections.abc import Collection, Hashable, Iterable, Sequence
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version

T = TypeVar("T", bound=Hashable)

TABLE = "table:"
MAX_ROWS = 10_000
"""In one transaction. Its revisions must be added before the scribe takes its intents for abandoned."""


class Change(NamedTuple):
    """A row to write again, if its key has no revision at or above `below`. `first` and `size` name its transaction."""

    kind: str
    name: str
    image: str | None
    version: Version | None
    first: Version | None
    size: int | None
    below: Version
    request: bytes
    origin: Version


def is_row(key: Key) -> bool:
    return key[0].startswith(TABLE)


def table_of(kind: str) -> str:
    return kind.removeprefix(TABLE)


def in_transaction(intents: Sequence[Intent]) -> list[Intent]:
    return [replace(intent, part=part, parts=len(intents)) for part, intent in enumerate(intents, 1)]


def transaction_of(intent: Intent) -> Version:
    """Its first version."""
    return intent.version - max(intent.part - 1, 0)


def cut_off(arrived: Iterable[Intent], losses: Collection[Loss]) -> list[Loss]:
    """The writes that must be lost too, so that the tables are left as they once were, less the deleted rows.

    Auditors copy rows in any order. Versions are drawn while the rows are locked, so a transaction can only have built
    on those below it: everything from the first that is lost must go, even if that one may never have committed.
    """
    first = min((transaction_of(loss.intent) for loss in losses if loss.intent.part), default=None)
    lost = {loss.intent.version for loss in losses}
    later = [] if first is None else [i for i in arrived if i.part and not i.deleted and i.version >= first]
    return [Loss(intent, certain=True) for intent in later if intent.version not in lost]


def connected(groups: Iterable[Iterable[T]]) -> list[set[T]]:
    """Merges the groups that share a member."""
    home: dict[T, set[T]] = {}
    for group in groups:
        parts = sorted((home.setdefault(member, {member}) for member in group), key=len, reverse=True)
        for part in {id(part): part for part in parts if part is not parts[0]}.values():
            parts[0] |= part
            home.update(dict.fromkeys(part, parts[0]))
    return list({id(part): part for part in home.values()}.values())
