"""Joins many guards' calls to one shard into a few statements."""

import asyncio
from collections import OrderedDict
from typing import Any

from siteswitch.protocol.keys import Head, Revision, Verdict
from siteswitch.protocol.messages.relays import Commit, ReadHeads, ReadRevisions, StoreFailure
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import Tasks
from siteswitch.stores.base import Floors, NotSent, Rows, StoreError

_LINGER_S = 0.002
_COMMITS_KEPT = 5_000


class Pool:
    def __init__(self, rows: Rows, tasks: Tasks) -> None:
        self._rows = rows
        self._heads = Batcher(tasks, self._read_heads, at_once=2, size=200, linger_s=_LINGER_S)
        self._revisions = Batcher(tasks, self._read_revisions, at_once=3, size=50, linger_s=_LINGER_S)
        self._commits = Batcher(tasks, self._commit, at_once=3, size=50, linger_s=_LINGER_S)
        self._committing: OrderedDict[Version, asyncio.Future[list[Verdict]]] = OrderedDict()

    async def answer(self, call: ReadHeads | ReadRevisions | Commit) -> Any:
        try:
            match call:
                case ReadHeads():
                    return await self._heads.submit(call)
                case ReadRevisions():
                    return await self._revisions.submit(call)
                case Commit(_, [write], floors, preview=True):
                    return [await self._rows.preview(write, Floors(*floors))]
                case Commit():
                    return await self._commit_once(call)
        except StoreError as error:
            return StoreFailure(str(error), isinstance(error, NotSent))

    async def _commit_once(self, call: Commit) -> list[Verdict]:
        """A copy of a call gets the same answer. Judged again, a write that had committed could be called refused."""
        version = call.writes[0].revision.version
        if version not in self._committing:
            self._committing[version] = self._commits.submit(call)
            if len(self._committing) > _COMMITS_KEPT:
                self._committing.popitem(last=False)
        return await asyncio.shield(self._committing[version])

    async def _read_heads(self, calls: list[ReadHeads]) -> list[tuple[Version, Version, list[Head]]]:
        floors, heads = await self._rows.heads(list(dict.fromkeys(key for call in calls for key in call.keys)))
        return [(floors.tombstones, floors.rows, [heads[key] for key in call.keys if key in heads]) for call in calls]

    async def _read_revisions(self, calls: list[ReadRevisions]) -> list[list[Revision]]:
        wanted = list(dict.fromkeys(version for call in calls for version in call.versions))
        found = {revision.version: revision for revision in await self._rows.revisions(wanted)}
        return [[found[version] for version in call.versions if version in found] for call in calls]

    async def _commit(self, calls: list[Commit]) -> list[list[Verdict]]:
        floors = Floors(max(call.floors[0] for call in calls), max(call.floors[1] for call in calls))
        verdicts = iter(await self._rows.commit([write for call in calls for write in call.writes], floors))
        return [[next(verdicts) for _ in call.writes] for call in calls]
