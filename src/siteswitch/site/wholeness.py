"""Whether a site holds what a row names as its body. `links` has the keys that it lists."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import Literal, TypeVar

from siteswitch.payload import Payload
from siteswitch.protocol.journal import Intent, Lane
from siteswitch.protocol.keys import Body, Head, Revision
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.tasks import each
from siteswitch.stores.base import NEAREST_BYTES, Bodies, Busy, ObjectId, StoreError, Unreadable
from siteswitch.stores.sharded import Stores

Flaw = Literal["absent", "corrupt", "unreadable"]
T = TypeVar("T")
K = TypeVar("K")
V = TypeVar("V")

SAMPLE = 30
_SHARED_ABOVE_BYTES = 1 << 20
_RUN_BYTES = 8 << 20
_FETCHED_AT_ONCE_BYTES = 256 << 10
_TRIES = 3
_AGAIN_S = 0.3


async def load_body(stores: Stores, object_: ObjectId, body: Body) -> Payload | None:
    """None if it is absent or corrupt."""
    payload = await stores.bodies[body.store].get(object_)
    return payload if payload and payload.matches(body) else None


async def load_nearest(stores: Stores, object_: ObjectId, body: Body) -> Payload | None:
    """The digest vouches for any one replica's copy. None proves nothing."""
    get_nearest = getattr(stores.cell(object_[0]).bodies[body.store], "get_nearest", None)
    payload: Payload | None = (await get_nearest([object_]))[0] if get_nearest and body.size <= NEAREST_BYTES else None
    return payload if payload and payload.matches(body) else None


async def in_runs(
    digests: Callable[[list[ObjectId]], Awaitable[list[bytes | None]]], bodies: Iterable[tuple[ObjectId, Body | None]]
) -> list[bytes | None]:
    """Ask for the digests a few megabytes at a time. A store is not told the sizes, and may fetch all at once."""
    runs = runs_of(bodies, lambda item: min(item[1].size, _FETCHED_AT_ONCE_BYTES) if item[1] else 0, _RUN_BYTES)
    return [digest for run in runs for digest in await digests([object_ for object_, _ in run])]


async def flaws(bodies: Bodies, writes: Sequence[Intent | Head | Revision]) -> dict[Version, Flaw]:
    """What is wrong with each of these writes' bodies, if anything. Only the first two flaws are definite answers."""
    found: dict[Version, Flaw] = {}

    async def digests(objects: list[ObjectId]) -> list[bytes | None]:
        try:
            return await bodies.digests(objects)
        except Unreadable as error:
            if not error.objects:
                raise
            found.update(dict.fromkeys((version for _, version in error.objects), "unreadable"))
            rest = [object_ for object_ in objects if object_[1] not in found]
            read = dict(zip(rest, await digests(rest), strict=True))
            return [read.get(object_) for object_ in objects]

    stored = await in_runs(digests, (((write.key, write.version), write.body) for write in writes))
    for write, digest in zip(writes, stored, strict=True):
        if write.body and digest != write.body.digest:
            found.setdefault(write.version, "corrupt" if digest else "absent")
    return found


async def flaws_of_each(bodies: Bodies, writes: Sequence[Intent | Head], tries: int = _TRIES) -> dict[Version, Flaw]:
    """As `flaws`, but it raises only if the whole store fails. A batch that fails is halved, and a body whose every
    read fails is unreadable, so that it cannot hold up the others."""
    try:
        return await flaws(bodies, writes)
    except Busy:
        raise
    except StoreError:
        await bodies.beacon()
    if half := len(writes) // 2:
        return await flaws_of_each(bodies, writes[:half]) | await flaws_of_each(bodies, writes[half:])
    if tries == 1:
        return {write.version: "unreadable" for write in writes}
    await asyncio.sleep(_AGAIN_S)
    return await flaws_of_each(bodies, writes, tries - 1)


async def by_sample(check: Callable[[Sequence[T]], Awaitable[dict[K, V]]], items: Sequence[T]) -> dict[K, V]:
    """What is wrong with things that a watermark vouches for. All are checked only if one of a sample fails."""
    stride = max(len(items) // SAMPLE, 1)
    if found := await check(items[::stride]):
        found |= await check([item for number, item in enumerate(items) if number % stride])
    return found


def verified(heads: Iterable[Head], marks: dict[Lane, Version]) -> list[Head]:
    """Those whose bodies their store's watermark vouches for."""
    return [head for head in heads if head.body and head.version <= marks[head.body.store]]


async def is_whole(stores: Stores, object_: ObjectId, body: Body | None) -> bool:
    """Whether it can be served from here."""
    try:
        return body is None or await _matches(stores, object_, body)
    except Unreadable:
        return False


async def _matches(stores: Stores, object_: ObjectId, body: Body) -> bool:
    """A large body takes seconds to hash, so those who ask about it meanwhile share the answer."""
    if body.size <= _SHARED_ABOVE_BYTES:
        return await load_body(stores, object_, body) is not None
    bodies = stores.bodies[body.store]
    if await bodies.size(object_) != body.size:
        return False
    if object_ not in stores.hashing:
        stores.hashing[object_] = asyncio.create_task(bodies.digests([object_]))
        stores.hashing[object_].add_done_callback(lambda _: stores.hashing.pop(object_))
    return await asyncio.shield(stores.hashing[object_]) == [body.digest]


async def unservable(stores: Stores, heads: Sequence[Head]) -> set[Version]:
    served = await each(heads, partial(_can_be_served, stores), at_once=64)
    return {head.version for head, is_served in zip(heads, served, strict=True) if not is_served}


async def _can_be_served(stores: Stores, head: Head) -> bool:
    object_, body = (head.key, head.version), head.body
    return bool(body and await load_nearest(stores, object_, body)) or await is_whole(stores, object_, body)
