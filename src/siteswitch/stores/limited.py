"""A body store as background work sees it: each call waits for its turn at the store's limiter."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any

from siteswitch.config import BodyStore
from siteswitch.payload import Payload
from siteswitch.runtime.batcher import batches, runs_of
from siteswitch.runtime.limiter import Limiter, Priority
from siteswitch.runtime.tasks import each, together
from siteswitch.stores.base import Bodies, ObjectId

NARROWEST = {"rows": 1, "content": 50, "blobs": 16}
"""The fewest bodies that a window holds, which is also how many are checked or removed in one call."""
_PUT_BYTES: dict[BodyStore, int] = {"content": 16 << 10, "blobs": 256 << 10}
"""A put counts once more for each so many bytes, up to half of the narrowest window."""
_CHECKS_AT_ONCE = 16
_REMOVALS_AT_ONCE: dict[BodyStore, int] = {"content": 2, "blobs": 1}
_REMOVAL_WEIGHT: dict[BodyStore, int] = {"content": 8, "blobs": 1}
"""How many checks one removal counts as. In Cassandra it is a read and a synced write."""


def share_of(store: str, cells: int) -> float:
    """Of the work that one process may usually have in flight. Every cell's auditor works on the one content store,
    where each request waits for the slowest of its bodies' replicas. So many cells together get no more than four."""
    return min(1, max(4 / cells, 0.1)) if store == "content" else 1


def narrowest(store: str, cells: int, *, serving: bool = True) -> int:
    """A site that is not `serving` has no client to give way to, and its readers wait for it to catch up."""
    return round(NARROWEST[store] * max(share_of(store, cells), 0.2 if serving else 0.6))


class Limited:
    """Calls that touch no body, such as those for beacons, go straight through."""

    def __init__(self, name: BodyStore, bodies: Bodies, limiter: Limiter, priority: Priority) -> None:
        self._name, self._bodies, self._limiter = name, bodies, limiter
        self._in_turn = partial(limiter.in_turn, priority)

    @property
    def _narrowest(self) -> int:
        return self._limiter.narrowest

    def __getattr__(self, name: str) -> Any:
        return getattr(self._bodies, name)

    async def digests(self, objects: Sequence[ObjectId]) -> list[bytes | None]:
        async def check(part: Sequence[ObjectId]) -> list[bytes | None]:
            return await self._in_turn(partial(self._bodies.digests, part), len(part), lambda _: 0)

        found = await each(batches(objects, self._narrowest), check, _CHECKS_AT_ONCE)
        return [digest for part in found for digest in part]

    async def get(self, object_: ObjectId) -> Payload | None:
        return await self._in_turn(partial(self._bodies.get, object_), 1, lambda found: found.size if found else 0)

    async def put(self, object_: ObjectId, payload: Payload, *, replace: bool = False) -> None:
        put = partial(self._bodies.put, object_, payload, replace=replace)
        await self._in_turn(put, self._weight(payload), lambda _: payload.size)

    @property
    def put_all(self) -> Callable[[Sequence[tuple[ObjectId, Payload]]], Awaitable[None]] | None:
        return self._put_all if getattr(self._bodies, "put_all", None) else None

    async def _put_all(self, bodies: Sequence[tuple[ObjectId, Payload]]) -> None:
        async def put(part: list[tuple[ObjectId, Payload]]) -> None:
            weight, size = sum(self._weight(payload) for _, payload in part), sum(payload.size for _, payload in part)
            await self._in_turn(partial(self._bodies.put_all, part), weight, lambda _: size)  # type: ignore[attr-defined]

        await together(map(put, runs_of(bodies, lambda body: self._weight(body[1]), self._narrowest // 2 - 1)))

    def _weight(self, payload: Payload) -> int:
        return min(1 + payload.size // _PUT_BYTES[self._name], self._narrowest // 2)

    async def remove(self, objects: Sequence[ObjectId]) -> None:
        async def remove(part: Sequence[ObjectId]) -> None:
            weight = _REMOVAL_WEIGHT[self._name] * len(part)
            await self._in_turn(partial(self._bodies.remove, part), weight, lambda _: 0)

        await each(batches(objects, self._narrowest), remove, _REMOVALS_AT_ONCE[self._name])
