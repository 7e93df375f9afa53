"""Finds the version that each key which a put lists has just now."""

import asyncio
from collections.abc import Sequence
from functools import partial

from siteswitch.guard.write.checks import Checks, Look
from siteswitch.protocol.keys import Key, Link
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.links import links_to_losses
from siteswitch.stores.base import ObjectId, Rows, StoreError


async def _holds(rows: Rows, objects: list[ObjectId]) -> list[bool]:
    durable = await rows.holds(list(dict.fromkeys(objects)))
    return [version in durable for _, version in objects]


class Pins:
    def __init__(self, site: Site, checks: Checks) -> None:
        self._stores, self._checks = site.stores, checks
        self._holds = [Batcher(site.tasks, partial(_holds, rows), at_once=2) for rows in site.stores.rows]

    def look(self, keys: Sequence[Key]) -> list[asyncio.Future[Look]]:
        return list(map(self._checks.head, keys))

    async def pin(self, keys: Sequence[Key], looks: Sequence[asyncio.Future[Look]]) -> tuple[Link, ...]:
        """A head above its shard's mark may be a commit that the replica lacks. Were a takeover to undo it, the row
        would ask for a version that no site will ever have."""
        found, shard_of = [await look for look in looks], self._stores.shard_index
        if not all(floors.reach(self._checks.floors(shard_of(k))) for k, (floors, _) in zip(keys, found, strict=True)):
            found = await together(map(self._whole_head, keys))  # The floors may only have risen since the first look.
        recent = [(head.key, head.version) for floors, head in found if head and head.version > floors.rows]
        if not all(await together(self._holds[shard_of(one[0])].submit(one) for one in recent)):
            raise StoreError("a write to a key that it lists has been undone")
        heads = {key: head for key, (_, head) in zip(keys, found, strict=True)}
        versions = {key: head.version for key, head in heads.items() if head and not head.deleted}
        absent = [Link(key, head.version if head else 0) for key, head in heads.items() if key not in versions]
        versions |= {link.key: link.version for link in await links_to_losses(self._stores, absent)}
        return tuple(Link(key, versions.get(key, 0)) for key in keys)

    async def _whole_head(self, key: Key) -> Look:
        known = self._checks.floors(self._stores.shard_index(key))
        reached, head = await self._checks.head(key)
        if not reached.reach(known):
            raise StoreError("the database of a key that it lists is not whole")
        return reached, head
