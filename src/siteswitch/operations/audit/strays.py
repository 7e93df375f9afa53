"""Finds the bytes in one site's body store that no row at either site needs, and removes them."""

from collections.abc import Sequence

from siteswitch.auditor.strays import sift, unclaimed
from siteswitch.config import BodyStore
from siteswitch.operations.audit.scope import Scope
from siteswitch.operations.run import Ended
from siteswitch.protocol.cases import Finding, FindingName
from siteswitch.protocol.keys import MAX_NAME_BYTES
from siteswitch.protocol.messages.scrubbing import Sift
from siteswitch.runtime.tasks import each, together
from siteswitch.stores.base import Garbage, ObjectId

_SIFT_S = 60


class StraysAudit:
    def __init__(self, scope: Scope, site: str, store: BodyStore) -> None:
        self._scope, self._site, self._store = scope, site, store
        self._stores, self._other = scope.sites[site], scope.sites[scope.site.config.peer_of(site)]
        self._bodies = self._stores.bodies[store]
        self._id = scope.run.operation.id

    async def run(self) -> None:
        await self._scope.walker.walk(f"{self._store} {self._site}", self._read, self._check)

    async def _read(self, cursor: str) -> tuple[str, int, Sequence[ObjectId | str]]:
        scope = self._scope
        if self._site == scope.site.name:
            return await sift(self._stores, self._store, cursor, scope.walker.page_size)
        return await scope.ask_peer(Sift(self._store, cursor, scope.walker.page_size), _SIFT_S)

    async def _check(self, page: Sequence[ObjectId | str]) -> None:
        scope = self._scope
        objects = [item for item in page if not isinstance(item, str)]
        await self._leave([((self._store, name[:MAX_NAME_BYTES]), 0) for name in page if isinstance(name, str)])
        if unborn := [object_ for object_ in objects if object_[1] > scope.site.journal.tip.last]:
            # A body is stored only after its intent is safe, so a quorum knows of every true one.
            await scope.run.state()
            await self._leave([object_ for object_ in unborn if object_[1] > scope.site.journal.tip.last])

        settled = [object_ for object_ in objects if object_[1] <= scope.horizon]
        strays = await unclaimed(self._stores, self._other, self._store, settled, acting=scope.acting)
        present: list[ObjectId] = []

        async def look_again(object_: ObjectId) -> None:
            if await self._bodies.size(object_) is not None:
                present.append(object_)

        await each(strays, look_again, at_once=64)
        if present:
            await self._remove(sorted(present))

    async def _leave(self, objects: list[ObjectId]) -> None:
        note = f"left in place at {self._site}: the harness did not write it"
        await self._scope.report([Finding(self._id, *o, "orphan", (self._store,), "given_up", note) for o in objects])

    async def _remove(self, objects: list[ObjectId]) -> None:
        scope = self._scope
        # Rows that had gone back or been emptied would name nothing.
        for site, stores in scope.sites.items():
            marks = await stores.marks()
            populated = any(await together(rows.scan(None, 1) for rows in stores.rows))
            if min(marks["rows"], marks["tombstones"]) < scope.horizon or not populated:
                happened = f"{site}'s rows are empty or behind, so the audit removes no more bodies."
                raise Ended("needs_attention", happened, "Run it again once `status` shows both sites caught up.")
        heads = await self._stores.heads(key for key, _ in objects)

        def finding(object_: ObjectId) -> Finding:
            key, version = object_
            last_delete = heads[key].last_delete if key in heads else 0
            name: FindingName = "resurrected" if version < last_delete else "orphan"
            return Finding(self._id, key, version, name, (self._store,), "removed", f"removed from {self._site}")

        await scope.report([finding(object_) for object_ in objects])
        if scope.acting:
            await self._stores.discard(Garbage(self._store, object_) for object_ in objects)
            await self._bodies.remove(objects)
