"""A transaction in a simulated database."""

import asyncio
import contextlib
from dataclasses import dataclass, field
from typing import Any, Literal

from siteswitch.adoption.connections import carrying
from siteswitch.guard import OutcomeUnknown, Unavailable
from siteswitch.protocol.journal import Placement
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime.faults import FAULTS, StoreError
from siteswitch.stores.base import Floors


class Backends:
    """One database's open transactions, and the rows that each has locked."""

    def __init__(self) -> None:
        self.running: dict[str, set[Key]] = {}
        self.placings = 0

    def begin(self, backend: str, keys: set[Key]) -> bool:
        """False if it must wait for a lock."""
        if free := all(keys.isdisjoint(locked) for locked in self.running.values()):
            self.running[backend] = keys
        return free

    def end(self, backend: str) -> None:
        self.running.pop(backend, None)

    def expect_running(self, backend: str) -> None:
        if backend not in self.running:
            raise StoreError("the connection was lost")

    def note_placing(self, key: Key) -> None:
        """The harness itself has changed the row, and has ended whoever was in its way."""
        self.placings += 1
        self.running = {backend: locked for backend, locked in self.running.items() if key not in locked}


@dataclass
class Transaction:
    """The database's side, as `carrying.Pending`."""

    database: Any
    rows: list[carrying.Row]
    built_on: dict[Key, Version]
    placement: Placement
    tells: bool = True
    """If not, its guard says no more to anybody once the transaction has ended."""
    has_ended: bool = False
    revisions: list[Revision] = field(default_factory=list)
    """Those of its last try."""
    outcome: Literal["unknown", "acknowledged", "refused"] = "unknown"
    decided_by: Version = NEWER_THAN_ANY
    """Once a database has shown it, the journal had decided it by this entry."""

    @property
    def must_last(self) -> bool:
        """Any reader may have seen it. Only a partial one may still be lost to a restart until it is acknowledged."""
        shown = self.decided_by != NEWER_THAN_ANY
        return self.outcome == "acknowledged" or (shown and not self.placement.partial)

    def numbered(self, first: Version) -> list[Revision]:
        return [Revision((kind, name), v, not data, data) for v, (kind, name, data) in enumerate(self.rows, first)]

    async def vet(self) -> Placement | None:
        return self.placement if await self.database.is_fit(self.placement) else None

    async def expect_in_time(self) -> None:
        if not await self.database.began_in_time(self.placement):
            raise Unavailable("The transaction began before this site had all the writer's rows.")

    async def add(self, first: Version) -> bool:
        await asyncio.sleep(0.5)
        return True

    async def seal(self, first: Version, floors: Floors, *, added: bool) -> bool:
        self.revisions, self._floors = self.numbered(first), floors
        return bool(await self.database.may_commit(self.placement, self.revisions, floors))

    async def commit(self) -> None:
        """The real one holds the gate from its seal on. Here, whoever closes that meanwhile ends the connection."""
        committed = False
        with contextlib.suppress(*FAULTS):
            committed = await self.database.commit_whole(self.placement, self.revisions, self._floors)
        self.has_ended = True
        if not (committed and self.tells):
            raise OutcomeUnknown("The connection was lost.")

    async def roll_back(self) -> bool:
        self.has_ended = True
        with contextlib.suppress(*FAULTS):
            await self.database.roll_back(self.placement)
            return True
        return False
