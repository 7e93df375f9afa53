"""Finds the unanswered deletes that cannot have committed.

A failover or a restore applies any other, since readers may have seen it. To apply one of these would remove a write
that its author never saw.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from siteswitch.protocol.basis import basis_of_delete, rules_out
from siteswitch.protocol.journal import Intent, State
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import Rows


class Guesses:
    def __init__(self, unanswered: Iterable[Intent], state: State) -> None:
        doubtful = (i for i in unanswered if i.deleted and not i.part and (i.expected or i.request))
        self.deletes = [replace(delete, basis=basis_of_delete(delete, state)) for delete in doubtful]
        self.by_key: dict[Key, list[Intent]] = {}
        for delete in self.deletes:
            self.by_key.setdefault(delete.key, []).append(delete)
        self.refused: set[Version] = set()

    async def ask(self, rows: Rows) -> None:
        """Holds them against the commits that this database knows of."""
        if self.deletes:
            self.refused |= await rows.ruled_out(self.deletes)

    def note(self, committed: Sequence[Intent]) -> None:
        """Holds them against commits that only the journal may know of."""
        for write in committed:
            self.refused.update(one.version for one in self.by_key.get(write.key, ()) if rules_out(write, one))
