"""Which of the adopted rows that a site missed belong together."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

from siteswitch.protocol.file_notes import changed_files
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Head, Key, Revision
from siteswitch.protocol.versions import Version


@dataclass(frozen=True)
class Missed:
    """A row's last missed write that nobody has settled. It stands for the row's earlier ones."""

    key: Key
    version: Version
    revision: Revision | None
    """None if it is not at hand."""
    head: Head | None
    last_delete: Version
    """Among the missed writes, or 0. A row that its transaction deleted and inserted again counts too."""
    deletes: bool
    is_conflict: bool

    @property
    def over(self) -> Version:
        return self.head.version if self.head else 0

    @property
    def is_served(self) -> bool:
        return bool(self.head and not self.head.deleted)

    @property
    def is_undead(self) -> bool:
        """This site serves a version that was deleted."""
        return self.is_served and self.over < self.last_delete

    @property
    def deletes_a_file(self) -> bool:
        """Its transaction does, as it does to replace one. The file's own key stands from the rejoin on."""
        return bool(self.revision and not self.deletes and changed_files(self.revision.data))

    def can_be_replayed(self, *, may_add: bool) -> bool:
        if self.deletes and not self.is_served:
            return True
        return bool(self.revision) and self.over < self.version and (may_add or self.is_served)


def wholes(
    missed: Sequence[Missed], transactions: Sequence[Sequence[Intent]], void_ends: Iterable[Version]
) -> Iterator[list[Missed]]:
    """Each failover's apart, so that the conflicts which an earlier one has left hold nothing back."""
    for start, end in pairwise([0, *sorted(void_ends)]):
        own = [rows for rows in transactions if start <= rows[0].version < end]
        if some := [one for one in missed if start <= one.version < end]:
            yield from _wholes(some, own)


def _wholes(missed: Sequence[Missed], transactions: Iterable[Sequence[Intent]]) -> list[list[Missed]]:
    """The smallest sets that split no transaction, oldest first. One that lacks a part is left out.

    Transactions that share a row go together, since the later one's values build on the earlier one's. If any row's
    transaction is unknown, all go together.
    """
    rows = {one.key: one for one in missed}
    sets: dict[Key, set[Key]] = {}
    named, last = set[Version](), dict[Key, Version]()
    for transaction in transactions:
        *smaller, joined = sorted((sets.setdefault(row.key, {row.key}) for row in transaction), key=len)
        for key in {key for other in smaller if other is not joined for key in other}:
            joined.add(key)
            sets[key] = joined
        named.update(row.version for row in transaction)
        last |= {row.key: max(row.version, last.get(row.key, 0)) for row in transaction}
    touched = list({id(sets[key]): sets[key] for key in rows if key in sets}.values())
    if any(one.version not in named for one in missed):
        touched = [set(rows).union(*touched)]
    complete = (keys for keys in touched if all(key in rows and rows[key].version >= last.get(key, 0) for key in keys))
    found = (sorted((rows[key] for key in keys), key=lambda one: one.version) for keys in complete)
    return sorted(found, key=lambda whole: whole[0].version)
