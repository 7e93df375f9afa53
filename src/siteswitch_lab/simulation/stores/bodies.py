"""A blob store, and a last-write-wins content store that passes its writes on to the other site."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence

from siteswitch.payload import Payload
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import ObjectId
from siteswitch.stores.cassandra.timestamps import PLAIN, removal_above
from siteswitch.stores.object_names import name_of

_PAGE = 200
_SPREAD = 0x9E3779B1
"""It spreads versions evenly over a range, which parts then divide."""


def _true_time() -> float:
    return asyncio.get_running_loop().time()  # Faults run outside every process, so no clock is skewed.


class MemoryBlobs:
    def __init__(self) -> None:
        self.objects: dict[ObjectId, Payload] = {}
        self._beacons: dict[str, Version] = {}
        self.garbled: set[ObjectId] = set()
        self.vanished: dict[ObjectId, float] = {}
        """When a fault last took each."""
        self.wiped_at: set[float] = set()

    async def install(self) -> None:
        pass

    async def try_write(self, name: str) -> None:
        pass

    async def problems(self) -> list[Problem]:
        return []

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        self.objects[object_] = payload

    async def get(self, object_: ObjectId) -> Payload | None:
        return self.objects.get(object_)

    async def size(self, object_: ObjectId) -> int | None:
        return self.objects[object_].size if object_ in self.objects else None

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        return [self.objects[object_].digest if object_ in self.objects else None for object_ in objects]

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        for object_ in objects:
            self.objects.pop(object_, None)

    def scan(self, after: str = "") -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        return self.scan_part(0, 1, after)

    async def scan_part(self, part: int, parts: int, after: str) -> AsyncIterator[tuple[str, list[ObjectId | str]]]:
        def is_next(object_: ObjectId) -> bool:
            return (object_[1] * _SPREAD % 2**32 * parts) >> 32 == part and name_of(object_) > after

        while page := sorted(filter(is_next, self.objects), key=name_of)[:_PAGE]:
            after = name_of(page[-1])
            yield after, [*page]

    async def beacon(self, name: str = "") -> Version:
        return self._beacons.get(name, 0)

    async def set_beacon(self, version: Version, name: str = "") -> None:
        self._beacons[name] = version

    async def close(self) -> None:
        pass

    def wipe(self) -> None:
        self.lose(list(self.objects))
        self._beacons = {}
        self.wiped_at.add(_true_time())

    def garble(self, object_: ObjectId) -> None:
        self.objects[object_] = Payload(b"garbled")
        self.garbled.add(object_)

    def lose(self, objects: Sequence[ObjectId]) -> None:
        """Without a trace, as when all their nodes are wiped. The beacons live on."""
        for object_ in objects:
            del self.objects[object_]
            self.vanished[object_] = _true_time()


class MemoryContent(MemoryBlobs):
    """One datacenter. `on_write` is given each write, to hand to the other's `receive` late, twice or never."""

    def __init__(self) -> None:
        super().__init__()
        self.on_write: Callable[[ObjectId, int, Payload | None], None] = lambda *_: None
        self._timestamps: dict[ObjectId, int] = {}

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        self._write(object_, self._timestamps.get(object_, PLAIN) + 1 if replace else PLAIN, payload)

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        for object_ in objects:
            self._write(object_, removal_above(self._timestamps[object_] if object_ in self.objects else 0), None)

    def receive(self, object_: ObjectId, timestamp: int, payload: Payload | None) -> None:
        """On a tie a removal wins."""
        if (timestamp, payload is None) > (self._timestamps.get(object_, 0), object_ not in self.objects):
            self._timestamps[object_] = timestamp
            if payload is None:
                self.objects.pop(object_, None)
            else:
                self.objects[object_] = payload

    def wipe(self) -> None:
        super().wipe()
        self._timestamps = {}

    def lose(self, objects: Sequence[ObjectId]) -> None:
        super().lose(objects)
        for object_ in objects:
            self._timestamps.pop(object_, None)

    def _write(self, object_: ObjectId, timestamp: int, payload: Payload | None) -> None:
        self.receive(object_, timestamp, payload)
        self.on_write(object_, timestamp, payload)
