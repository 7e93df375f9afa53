"""Keeps an adapter from using a store until it has compared the store's record of its owner with what it expects."""

import math
from collections.abc import Awaitable, Callable
from typing import Protocol

import msgspec
from msgspec.structs import replace

from siteswitch.protocol.journal import Incarnation
from siteswitch.protocol.owners import Owner, is_given_up, mismatch
from siteswitch.runtime import clock
from siteswitch.stores.base import NotSent

VETTED_S = 5.0
"""A store can be replaced under a running process, so what it has shown counts for this long."""


class Foreign(NotSent):
    """The store belongs to another deployment, site or shard."""


class Ownership:
    def __init__(self, name: str, removal: str, *, address: str = "") -> None:
        """`removal` tells an operator how to remove the record. A store that may be synced from the other site's has
        an `address`. A sync brings the other's record too, which does not make a store that has passed another one."""
        self.address, self.has_passed = address, False
        self._name, self._removal = name, removal
        self.others: list[Ownership] = []
        """Those of other ways to the same store, such as its replica, which can be wrong by themselves."""
        self._expected: Callable[[], Awaitable[Owner]] | None = None
        self.announced: Callable[[], Incarnation | None] = lambda: None
        """Of the other site's database, the latest incarnation that the journal is known to have."""
        self._due_at = -math.inf
        self.recorded: Owner | None = None
        """What the store said when it was last vetted."""

    def expect(self, expected: Callable[[], Awaitable[Owner]]) -> None:
        """Whoever connects a whole site calls this. A tool that opens one store by itself expects nothing."""
        for ownership in (self, *self.others):
            ownership._expected = expected

    async def vet(self, read: Callable[[], Awaitable[str]], *, afresh: bool = False) -> None:
        """Raises `Foreign` if the record that it reads names another owner. After one that passes, it reads nothing
        for `VETTED_S`, unless asked to look `afresh`. A store with no record passes: it is new, or 0.3.0 made it."""
        if not self._expected or (clock.now() < self._due_at and not afresh):
            return
        if self._due_at > -math.inf:  # It has passed before, so the other calls go on while this one looks.
            self._due_at = clock.now() + VETTED_S
        try:
            certain = await self._compare(self.decode(await read()), self._expected)
        except BaseException:
            self._due_at = -math.inf
            raise
        self._due_at = clock.now() + VETTED_S if certain else -math.inf

    async def _compare(self, recorded: Owner | None, ask: Callable[[], Awaitable[Owner]]) -> bool:
        """False while the journal cannot say which deployment this is."""
        self.recorded = recorded
        if not recorded:
            return True
        expected = await ask()
        if not self.is_overwritten(recorded, expected) and (why := mismatch(recorded, expected)):
            fix = f"Correct the configuration. Only if the store is really meant for this use now, {self._removal}"
            if is_given_up(recorded.deployment, expected.deployment):
                fix = "Empty it, or restore a backup that was taken since the last `failover --accept-backup`"
            raise Foreign(f"{self._name} is refused: {why}. {fix}")
        self.has_passed |= bool(expected.deployment)
        return bool(expected.deployment)

    def is_overwritten(self, recorded: Owner, expected: Owner) -> bool:
        differs_in_site = recorded.site != expected.site and not mismatch(
            replace(recorded, site=expected.site), expected
        )
        return bool(self.address) and self.has_passed and differs_in_site

    def decode(self, record: str) -> Owner | None:
        try:
            return msgspec.json.decode(record, type=Owner) if record else None
        except msgspec.DecodeError as error:
            raise Foreign(f"{self._name} has a record of its owner that cannot be read: {self._removal}") from error


class Owned(Protocol):
    """An adapter that keeps such a record, and awaits `ownership.vet` before each other call to its store."""

    ownership: Ownership

    async def owner(self) -> str:
        """The record, or an empty string. It is read whoever owns the store."""

    async def set_owner(self, record: str) -> None: ...
