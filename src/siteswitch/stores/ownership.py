"""Keeps an adapter from using a store until it has compared the store's record of its owner with what it expects."""

import math
from collections.abc import Awaitable, Callable
from typing import Protocol

import msgspec

from siteswitch.protocol.owners import Owner, mismatch
from siteswitch.runtime import clock
from siteswitch.stores.base import NotSent

_UNRECORDED_S = 5.0


class Foreign(NotSent):
    """The store belongs to another deployment, site or shard."""


class Ownership:
    def __init__(self, name: str, removal: str) -> None:
        """`removal` tells an operator how to remove the record."""
        self._name, self._removal = name, removal
        self.others: list[Ownership] = []
        """Those of other ways to the same store, such as its replica, which can be wrong by themselves."""
        self._expected: Callable[[], Awaitable[Owner]] | None = None
        self._due_at = -math.inf

    def expect(self, expected: Callable[[], Awaitable[Owner]]) -> None:
        """Whoever connects a whole site calls this. A tool that opens one store by itself expects nothing."""
        for ownership in (self, *self.others):
            ownership._expected = expected

    async def vet(self, read: Callable[[], Awaitable[str]]) -> None:
        """Raises `Foreign` if the record that it reads names another owner. Once one has matched, it reads nothing.

        A store with no record passes, since it is new or 0.3.0 made it. It is looked at again until it has one.
        """
        if not self._expected or clock.now() < self._due_at:
            return
        if not (recorded := self.decode(await read())):
            self._due_at = clock.now() + _UNRECORDED_S
            return
        if why := mismatch(recorded, expected := await self._expected()):
            fix = f"Correct the configuration. Only if the store is really meant for this use now, {self._removal}"
            raise Foreign(f"{self._name} is refused: {why}. {fix}")
        if expected.deployment:
            self._due_at = math.inf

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
