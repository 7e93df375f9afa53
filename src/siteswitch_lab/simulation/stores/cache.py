import itertools
from collections.abc import Sequence

from siteswitch.protocol.cases import Problem
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import NOTICE_ID_BYTES, NOTICES_KEPT, ObjectId


class MemoryCache:
    def __init__(self) -> None:
        self.mark = 0
        self.entries: dict[Key, tuple[Version, bytes]] = {}
        self._tickets: dict[Key, bytes] = {}
        self._notices: list[bytes] = []
        self._serials = itertools.count()
        self._resets = 0
        self._from_a_snapshot = False

    async def problems(self) -> list[Problem]:
        return []

    async def get(self, keys: Sequence[Key]) -> tuple[Version, list[bytes | None]]:
        if self._from_a_snapshot:
            return 0, [None] * len(keys)
        return self.mark, [self.entries[key][1] if key in self.entries else None for key in keys]

    async def versions(self, keys: Sequence[Key], heard: bytes) -> tuple[Version, list[Version | None], list[bytes]]:
        if self._from_a_snapshot:
            return 0, [None] * len(keys), []
        news = list(itertools.takewhile(lambda notice: notice[:NOTICE_ID_BYTES] != heard, self._notices))
        return self.mark, [self.entries[key][0] if key in self.entries else None for key in keys], news

    async def post(self, notice: bytes) -> None:
        if notice not in self._notices:
            self._notices = [notice, *self._notices][:NOTICES_KEPT]

    async def keys(self, cursor: str) -> tuple[str, list[Key]]:
        return "", list(self.entries)

    async def tickets(self, keys: Sequence[Key]) -> list[bytes]:
        return [self._tickets.setdefault(key, b"%d" % next(self._serials)) for key in keys]

    async def fill(self, entries: Sequence[tuple[Key, bytes, Version, bytes]]) -> None:
        for key, ticket, version, value in entries:
            if self._tickets.get(key) == ticket and self.entries.get(key, (0,))[0] <= version:
                self.entries[key] = version, value

    async def evict(self, objects: Sequence[ObjectId]) -> list[Key]:
        dropped = []
        for key, version in objects:
            self._tickets.pop(key, None)
            if key in self.entries and self.entries[key][0] < version:
                del self.entries[key]
                dropped.append(key)
        return dropped

    async def advance(self, since: Version, to: Version) -> bool:
        if self._from_a_snapshot:
            self.mark = 0
            return False
        if self.mark < since:
            return False
        self.mark = max(self.mark, to)
        return True

    async def reset(self, mark: Version) -> None:
        self.restart()
        self._resets += 1
        self.mark, self._notices = mark, [self._resets.to_bytes(NOTICE_ID_BYTES, "little")]

    async def close(self) -> None:
        pass

    def restart(self) -> None:
        self.mark, self.entries, self._tickets, self._notices = 0, {}, {}, []
        self._from_a_snapshot = False

    def restore(self, mark: Version, entries: dict[Key, tuple[Version, bytes]]) -> None:
        """The real adapter sees that an earlier run of the server stored these, and serves none until a `reset`."""
        self.mark, self.entries, self._from_a_snapshot = mark, entries, bool(mark)
