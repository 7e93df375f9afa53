"""A row's data and body, from the stores. Neither ever changes, so all who want one at the same time share one load."""

import asyncio
from collections.abc import Awaitable, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from typing import cast

from msgspec import Struct

from siteswitch.guard.lease import Lease
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Head, Key, Revision
from siteswitch.protocol.versions import Version
from siteswitch.replication.rendering import render
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import each
from siteswitch.site import Site
from siteswitch.site.wholeness import load_body
from siteswitch.stores.base import NEAREST_BYTES, ObjectId, Rows, Unreadable
from siteswitch.stores.cell import Cell

_GETS_AT_ONCE = 64
_RENDERING_TURN_S = 0.01
_LARGE_BYTES = 1 << 20
_LARGE_AT_ONCE = 4
"""Content is loaded into memory, so only a few large bodies are at once."""


class Parts(Struct, gc=False):
    data: bytes
    body: Payload | None
    stored: bool = True
    """False if the body was rendered because its store lacks it. Then nothing may keep it."""


async def _revisions(rows: Rows, versions: list[Version]) -> Sequence[Revision | None]:
    found = {revision.version: revision for revision in await rows.revisions(list(dict.fromkeys(versions)))}
    return [found.get(version) for version in versions]


class Loader:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._stores, self._holder = site, site.stores, lease.holder
        self._data = [
            Batcher(site.tasks, partial(_revisions, rows), at_once=2, size=50, sheds=True) for rows in site.stores.rows
        ]
        self._records = [
            Batcher(site.tasks, partial(self.on_record, cell), at_once=2, sheds=True) for cell in site.stores.cells
        ]
        self._loading: dict[tuple[Key, Version], asyncio.Task[Parts | None]] = {}
        self._large = asyncio.Semaphore(_LARGE_AT_ONCE)

    async def load(self, head: Head, data: bytes | None) -> Parts | None:
        """None if a part is absent or corrupt. `data` is the row's, if the caller has it."""
        if (object_ := (head.key, head.version)) not in self._loading:
            self._loading[object_] = self._site.tasks.spawn(self._load(head, data))
        return await asyncio.shield(self._loading[object_])

    async def data(self, head: Head) -> bytes | None:
        revision = await self._data[self._stores.shard_index(head.key)].submit(head.version)
        return revision.data if revision else None

    async def load_all(self, cell: Cell, heads: Sequence[Head]) -> dict[Key, Payload]:
        """The small bodies that one replica gives at the first try. Only `load` can say more of the others."""
        found: dict[Key, Payload] = {}
        small = [(head, head.body) for head in heads if head.body and head.body.size <= NEAREST_BYTES]
        for store, bodies in cell.bodies.items():
            if wanted := [(head, body) for head, body in small if body.store == store]:
                objects, get_nearest = [(h.key, h.version) for h, _ in wanted], getattr(bodies, "get_nearest", None)
                payloads = await (get_nearest(objects) if get_nearest else each(objects, bodies.get, _GETS_AT_ONCE))
                for (head, body), payload in zip(wanted, payloads, strict=True):
                    if payload and payload.matches(body):
                        found[head.key] = payload
        return found

    async def render_all(self, cell: Cell, rows: Sequence[tuple[Head, bytes]]) -> dict[Key, Payload]:
        """The bodies that are on record as whole, and that come out of their rows' data the same again.

        To render one costs about as much as to receive it, and spares its store a read from a cold disk.
        """
        made: dict[Key, Payload] = {}
        recorded, turn_ends = await self.on_record(cell, [head for head, _ in rows]), 0.0
        for (head, data), is_recorded in zip(rows, recorded, strict=True):
            if clock.now() > turn_ends:
                await asyncio.sleep(0)
                turn_ends = clock.now() + _RENDERING_TURN_S
            if is_recorded and (body := self.render(head, data)):
                made[head.key] = body
        return made

    def render(self, head: Head, data: bytes) -> Payload | None:
        """None unless it comes out the same again."""
        with suppress(Exception):  # It is the application's code, and this process may not even have it.
            body = render(self._site.config, Revision(head.key, 0, data=data)) if head.body else None
            if body and head.body and body.matches(head.body):
                return body
        return None

    def is_on_record(self, head: Head) -> Awaitable[bool]:
        return self._records[self._stores.shard_index(head.key)].submit(head)

    async def on_record(self, cell: Cell, heads: list[Head]) -> list[bool]:
        """Whether each one's body has been verified and has had no finding since. The bytes are not looked at."""

        def verified() -> list[bool]:
            return [not head.body or head.version <= marks.get(head.body.store, 0) for head in heads]

        marks = self._holder.state.sites[self._site.name].marks if self._holder.state else {}
        if not all(verified()):  # The site's marks are those of its slowest cell, and trail.
            marks = {lane: min(slices) for lane, slices in (await cell.rows.marks()).items()}
        damaged = await self.with_findings([head.key for head in heads])
        return [yes and head.key not in damaged for head, yes in zip(heads, verified(), strict=True)]

    async def with_findings(self, keys: list[Key]) -> set[Key]:
        return {finding.key for finding in await self._stores.findings_of(list(dict.fromkeys(keys)), "open")}

    async def _load(self, head: Head, data: bytes | None) -> Parts | None:
        object_, body = (head.key, head.version), head.body
        try:
            async with self._large if body and body.store == "content" and body.size > _LARGE_BYTES else nullcontext():
                if data is None and (data := await self.data(head)) is None:
                    return None
                if not body:
                    return Parts(data, None)
                payload = await self.body(object_, body)
                return Parts(data, payload) if payload else None
        finally:
            del self._loading[object_]

    async def body(self, object_: ObjectId, body: Body) -> Payload | None:
        """The digest vouches for any one replica's copy. Only a quorum can say that there is none."""
        bodies = self._stores.cell(object_[0]).bodies[body.store]
        get_nearest = getattr(bodies, "get_nearest", None) if body.size <= NEAREST_BYTES else None
        if get_nearest and (payload := (await get_nearest([object_]))[0]) and payload.matches(body):
            return cast(Payload, payload)
        try:
            return await load_body(self._stores, object_, body)
        except Unreadable:
            return None
