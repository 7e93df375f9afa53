"""Asks a cell's primary about held copies for which the cache has no entry, many at a time, and puts the entries back.

When a cache node is lost or emptied, that is every read of the cell. One by one they would swamp the process.
"""

import asyncio
from functools import partial
from typing import Any

from siteswitch.guard import counting
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.freshness import Freshness, Pointer, Then
from siteswitch.guard.read.held import Copy
from siteswitch.guard.read.loading import Loader
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site

_EDITS_PER_S = 50
"""So few are most likely of edited keys, which have to be loaded anyway."""


class Renewer:
    def __init__(self, site: Site, lease: Lease, freshness: Freshness, loader: Loader, cell: int) -> None:
        self._tasks, self._cell, self._holder = site.tasks, site.stores.cells[cell], lease.holder
        self._freshness, self._loader = freshness, loader
        self._asks = Batcher(site.tasks, self._ask, at_once=2, size=1000, sheds=True)
        self._second_ends, self._count = 0.0, 0

    def confirm(self, copy: Copy[Any], then: Then) -> None:
        if (now := clock.now()) > self._second_ends:
            self._second_ends, self._count = now + 1, 0
        self._count += 1
        if self._count <= _EDITS_PER_S:
            return then(copy, False)
        return self._asks.submit(copy).add_done_callback(partial(_tell, copy, then))

    async def _ask(self, copies: list[Copy[Any]]) -> list[bool]:
        freshness, keys = self._freshness, list({copy.key: None for copy in copies})
        since = await freshness.hear_all(keys)
        pointers = await freshness.look_up_all(self._cell.index, keys, with_data=False, insist=False)
        found = {pointer.row.head.key: pointer for pointer in pointers}

        def is_current(copy: Copy[Any]) -> bool:
            head = found[copy.key].row.head
            live = self._holder.judge(head.key, head.version) == "live" and not found[copy.key].lost
            whole = not copy.links or (since is not None and freshness.doubts.clears(copy, since))
            return live and whole and head.version == copy.version

        answers = [is_current(copy) for copy in copies]
        if current := {copy.key: found[copy.key] for copy, yes in zip(copies, answers, strict=True) if yes}:
            counting.misses(keys[0][0], "renewed").inc(sum(answers))
            self._tasks.spawn(self._put_back([pointer for pointer in current.values() if pointer.ticket]))
        return answers

    async def _put_back(self, pointers: list[Pointer]) -> None:
        """An entry also says that its key's own body is whole."""
        if pointers := [pointer for pointer in pointers if not self._freshness.doubts.is_open(pointer.row.head.key)]:
            recorded = await self._loader.on_record(self._cell, [pointer.row.head for pointer in pointers])
            await self._freshness.fill_all([pointer for pointer, yes in zip(pointers, recorded, strict=True) if yes])


def _tell(copy: Copy[Any], then: Then, answer: asyncio.Future[bool]) -> None:
    then(copy, not answer.exception() and answer.result())
