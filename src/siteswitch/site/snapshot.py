"""The one way to ask whether a database has restarted while it was being looked at.

A database that goes backwards also restarts. So what was read in one of its lives may be acted on only once a later
look has found it in that same life. `Trust.continues` says the same of a cell's stores as a whole.
"""

from collections.abc import Awaitable, Callable, Iterable
from typing import Self

from siteswitch.protocol.trust import Record
from siteswitch.stores.base import StoreError

Look = Callable[[], Awaitable[Record]]


class Snapshot:
    def __init__(self, *seen: tuple[Look, Record]) -> None:
        """For each database, how to read its record, and the record that it had before the work began."""
        self._seen = seen

    @classmethod
    async def take(cls, looks: Iterable[Look]) -> Self:
        return cls(*[(look, await look()) for look in looks])

    async def holds(self) -> bool:
        return await self._look_again() is not None

    async def confirm(self, whose: str = "a") -> list[Record]:
        """Returns the records as they are now."""
        if (records := await self._look_again()) is None:
            raise StoreError(f"{whose} database has restarted, and may have lost rows that had been checked")
        return records

    async def _look_again(self) -> list[Record] | None:
        records = [await look() for look, _ in self._seen]
        return records if [now.life for now in records] == [before.life for _, before in self._seen] else None
