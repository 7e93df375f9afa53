"""A transaction in a simulated database."""

import asyncio
from dataclasses import dataclass, field
from typing import Any, Literal

from siteswitch.adoption.connections import carrying
from siteswitch.guard import OutcomeUnknown, Refused
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.stores.base import Floors


@dataclass
class Transaction:
    """The database's side, as `carrying.Pending`. In place of row locks, it fails if its rows have changed."""

    database: Any
    rows: list[carrying.Row]
    built_on: dict[Key, Version]
    undone: int
    tells: bool = True
    """If not, its connection fails as it commits."""
    revisions: list[Revision] = field(default_factory=list)
    """Those of its last try."""
    outcome: Literal["unknown", "acknowledged", "refused"] = "unknown"
    decided_by: Version = NEWER_THAN_ANY
    """If it was acknowledged, the journal had its outcome by this entry."""
    _in_doubt: bool = False

    async def add(self, first: Version) -> bool:
        await asyncio.sleep(0.5)
        return True

    async def seal(self, first: Version, floors: Floors, *, added: bool) -> bool:
        self.revisions = [Revision((k, name), v, not data, data) for v, (k, name, data) in enumerate(self.rows, first)]
        self._in_doubt = True
        sealed: bool | None = await self.database.commit_whole(self.revisions, self.built_on, self.undone, floors)
        self._in_doubt = False
        if sealed is None:
            raise Refused("Another transaction has changed its rows.")
        return sealed

    async def commit(self) -> None:
        if not self.tells:
            raise OutcomeUnknown("The connection was lost.")

    async def roll_back(self) -> bool:
        return not self._in_doubt
