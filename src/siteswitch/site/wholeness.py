"""Whether a site holds what a row names: its body, and the keys that it lists."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import Literal, TypeVar

from siteswitch.payload import Payload
from siteswitch.protocol.findings import by_key, is_gone
from siteswitch.protocol.journal import Intent, Lane, Store
from siteswitch.protocol.keys import Body, Head, Key, Link, Revision
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.tasks import each, together
from siteswitch.site.lost_keys import lost_links
from siteswitch.stores.base import NEAREST_BYTES, Bodies, Busy, ObjectId, StoreError, Unreadable
from siteswitch.stores.sharded import Stores

Flaw = Literal["absent", "corrupt", "unreadable"]
Look = Callable[[Sequence[Head]], Awaitable[set[Version]]]
"""Stands in for `unservable`."""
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


async def broken_links(
    stores: Stores, links: Iterable[Link], vouched: Version = 0, look: Look | None = None
) -> dict[Link, Store]:
    """Those that keep a row from being served."""
    unmet = await unmet_links(stores, links, vouched, look)
    dead = await dead_links(stores, [link for link, store in unmet.items() if store == "rows"])
    return {link: store for link, store in unmet.items() if link not in dead}


async def dead_links(stores: Stores, links: Sequence[Link]) -> set[Link]:
    """Those to a lost creation that no repair will bring back. Like a link to a deleted key, each does no harm."""
    heads = await stores.heads(link.key for link in links)
    absent = {link.key: None for link in links if link.key not in heads or heads[link.key].deleted}
    findings = await stores.findings_of(list(absent))
    lost = by_key(f for f in findings if f.is_loss and (f.key not in heads or f.version > heads[f.key].version))
    ended = {key: max(f.version for f in of_key) for key, of_key in lost.items() if is_gone(of_key)}
    return {link for link in links if link.version <= ended.get(link.key, 0)}


async def links_given_up(stores: Stores, keys: Sequence[Key]) -> dict[Key, list[Key]]:
    """What each key lists that a give-up has left absent."""
    heads = await stores.heads(keys)
    listed = {link.key for head in heads.values() for link in head.links}
    absent = listed - {key for key, head in (await stores.heads(listed)).items() if not head.deleted}
    gone = {finding.key for finding in await stores.findings_of(sorted(absent), "given_up")}
    return {key: [link.key for link in head.links if link.key in gone] for key, head in heads.items()}


async def links_to_losses(stores: Stores, absent: Iterable[Link]) -> list[Link]:
    """For keys that are absent or deleted at these versions, links to their lost creations that may yet come back."""
    since = {link.key: link.version for link in absent}
    found = await stores.by_shard(since, lambda key: key, lambda rows, part: rows.newest_losses(part))
    links = [Link(key, version) for part in found for key, version in part.items() if version > since[key]]
    dead = await dead_links(stores, links)
    dead -= await lost_links(stores, filter(dead.__contains__, links))
    return [link for link in links if link not in dead]


async def unmet_links(
    stores: Stores, links: Iterable[Link], vouched: Version = 0, look: Look | None = None
) -> dict[Link, Store]:
    """The links whose key is not deleted and has no whole revision here that is new enough, with the store at fault.

    Of the bodies up to the version that every cell's watermarks have `vouched` for, it reads a sample.
    """
    listed = dict.fromkeys(link for link in links if link.version)
    heads = await stores.heads(link.key for link in listed)

    async def has_older(link: Link) -> bool:
        if link.version < heads[link.key].version:
            for older in (await stores.shard(link.key).history(link.key, data=False))[1:]:
                if older.version >= link.version and await is_whole(stores, (link.key, older.version), older.body):
                    return True
        return False

    async def check(some: Sequence[Link]) -> dict[Link, Store]:
        lacking = await (look or partial(unservable, stores))(list({heads[link.key]: None for link in some}))
        doubted = [link for link in some if heads[link.key].version in lacking]
        met = await each(doubted, has_older, at_once=64) if doubted else []
        unmet = (link for link, is_met in zip(doubted, met, strict=True) if not is_met)
        return {link: body.store if (body := heads[link.key].body) else "rows" for link in unmet}

    broken: dict[Link, Store] = {k: "rows" for k in listed if k.key not in heads or heads[k.key].version < k.version}
    live = [link for link in listed if link not in broken and heads[link.key].last_delete < link.version]
    old, new = ([k for k in live if (heads[k.key].version <= vouched) == is_old] for is_old in (True, False))
    for found in await together([by_sample(check, old), check(new)]) if old else [await check(new)]:
        broken |= found
    return broken


async def unservable(stores: Stores, heads: Sequence[Head]) -> set[Version]:
    served = await each(heads, partial(_can_be_served, stores), at_once=64)
    return {head.version for head, is_served in zip(heads, served, strict=True) if not is_served}


async def _can_be_served(stores: Stores, head: Head) -> bool:
    object_, body = (head.key, head.version), head.body
    return bool(body and await load_nearest(stores, object_, body)) or await is_whole(stores, object_, body)


async def with_broken_links(
    stores: Stores, heads: Iterable[Head], vouched: Version = 0, look: Look | None = None
) -> dict[Key, set[Store]]:
    """The heads that cannot be served for want of something that they list. A conflict's line stands for those that
    wait only for it."""
    listing = [head for head in heads if head.links]
    links = [link for head in listing for link in head.links]
    broken = await broken_links(stores, links, vouched, look)
    for link in await lost_links(stores, (link for link in links if link not in broken), in_conflict=False):
        broken[link] = "rows"
    faults = {head.key: {broken[link] for link in head.links if link in broken} for head in listing}
    return {key: at_fault for key, at_fault in faults.items() if at_fault}
