"""A row's data and body, from the stores. Neither ever changes, so all who want one at the same time share one load."""

import asyncio
from collections.abc import Sequence
from contextlib import nullcontext, suppress
from functools import partial
from typing import cast

from msgspec import Struct

from siteswitch.guard.lease import Lease
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Body, Head, Key, Revision
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.stores.base import ObjectId, Rows, StoreError, Unreadable
from siteswitch.stores.wholeness import is_whole, load_body

_LARGE_BYTES = 1 << 20
_LARGE_AT_ONCE = 4
"""Content is loaded into memory, so only a few large bodies are at once."""


class Parts(Struct, gc=False):
    data: bytes
    body: Payload | None


async def _revisions(rows: Rows, versions: list[Version]) -> Sequence[Revision | None]:
    found = {revision.version: revision for revision in await rows.revisions(list(dict.fromkeys(versions)))}
    return [found.get(version) for version in versions]


class Loader:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._stores, self._holder = site, site.stores, lease.holder
        self._data = [Batcher(site.tasks, partial(_revisions, rows), at_once=2, size=50) for rows in site.stores.rows]
        self._findings = [Batcher(site.tasks, self._have_findings, at_once=2) for _ in site.stores.rows]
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

    async def has_body(self, head: Head, *, ask_store: bool = True) -> bool:
        """Whether the body is whole. One that was verified stays so until it has a finding, so it is not read again.

        Its store is still asked whether it is there, unless the caller checks so many that it leaves that to the
        scrubber.
        """
        if not (body := head.body):
            return True
        object_, state = (head.key, head.version), self._holder.state
        if state and head.version <= state.sites[self._site.name].marks.get(body.store, 0):
            doubted = True
            with suppress(StoreError):
                doubted = await self._findings[self._stores.shard_index(head.key)].submit(head.key)
            if not doubted:
                return not ask_store or await self._stores.bodies[body.store].size(object_) == body.size
        return await is_whole(self._stores, object_, body)

    async def _load(self, head: Head, data: bytes | None) -> Parts | None:
        object_, body = (head.key, head.version), head.body
        try:
            async with self._large if body and body.store == "content" and body.size > _LARGE_BYTES else nullcontext():
                if data is None and (data := await self.data(head)) is None:
                    return None
                if not body:
                    return Parts(data, None)
                payload = await self._body(object_, body)
                return Parts(data, payload) if payload else None
        finally:
            del self._loading[object_]

    async def _body(self, object_: ObjectId, body: Body) -> Payload | None:
        """The digest vouches for any one replica's copy. Only a quorum can say that there is none."""
        get_nearest = getattr(self._stores.bodies[body.store], "get_nearest", None)
        if get_nearest and (payload := await get_nearest(object_)) and payload.matches(body):
            return cast(Payload, payload)
        try:
            return await load_body(self._stores, object_, body)
        except Unreadable:
            return None

    async def _have_findings(self, keys: list[Key]) -> list[bool]:
        doubted = {finding.key for finding in await self._stores.findings_of(list(dict.fromkeys(keys)), "open")}
        return [key in doubted for key in keys]
