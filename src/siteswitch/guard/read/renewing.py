"""Asks a cell's primary about held copies that the cache cannot vouch for, many at a time, and puts the entries back.

When a cache node is lost or emptied, that is every read of the cell. One by one they would swamp the process.
If its notices have gone too, the keys that those copies list are checked in the same way.
"""

import asyncio
import contextlib
from functools import partial
from typing import Any, NamedTuple

from siteswitch.guard import counting
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.doubts import Moment
from siteswitch.guard.read.freshness import Freshness, Pointer, Then
from siteswitch.guard.read.held import Copy
from siteswitch.guard.read.loading import Loader
from siteswitch.guard.read.recorded import RecordedLinks
from siteswitch.protocol import paces
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.stores.base import StoreError

_BATCH = 1000
_EDITS_PER_S = 50
"""So few are most likely of edited keys, which have to be loaded anyway."""


class _Row(NamedTuple):
    """The primary's, for a copy whose version is current."""

    pointer: Pointer
    links_from: Moment | None
    """If its links must be checked again, a moment from before that."""


class Renewer:
    def __init__(
        self, site: Site, lease: Lease, freshness: Freshness, loader: Loader, recorded: RecordedLinks, cell: int
    ) -> None:
        self._tasks, self._stores, self._holder = site.tasks, site.stores, lease.holder
        self._cell, self._freshness, self._loader = site.stores.cells[cell], freshness, loader
        self._asks = Batcher(site.tasks, self._ask, at_once=2, size=_BATCH, sheds=True)
        # Each shard has its own, so that a silent one holds up only the rows that list its keys.
        apart_s = paces.check_links_every_s(len(site.stores.cells))
        self._links = [
            Batcher(site.tasks, recorded.are_met, at_once=2, size=_BATCH, apart_s=apart_s, sheds=True)
            for _ in site.stores.cells
        ]
        self._entries = Batcher(site.tasks, self._put_back, at_once=2, size=_BATCH, sheds=True)
        self._second_ends, self._count = 0.0, 0

    def confirm(self, copy: Copy[Any], then: Then) -> None:
        if (now := clock.now()) > self._second_ends:
            self._second_ends, self._count = now + 1, 0
        self._count += 1
        if self._count <= _EDITS_PER_S:
            return then(copy, False)
        return self._asks.submit(copy).add_done_callback(partial(self._have_row, copy, then))

    async def _ask(self, copies: list[Copy[Any]]) -> list[_Row | None]:
        freshness, keys = self._freshness, list({copy.key: None for copy in copies})
        since, began = await freshness.hear_all(keys), freshness.doubts.now
        pointers = await freshness.look_up_all(self._cell.index, keys, with_data=False, insist=False)
        found = {pointer.row.head.key: pointer for pointer in pointers}

        def row_of(copy: Copy[Any]) -> _Row | None:
            head = (pointer := found[copy.key]).row.head
            if pointer.lost or head.version != copy.version or self._holder.judge(head.key, head.version) != "live":
                return None
            if not copy.links or (since is not None and freshness.doubts.clears(copy, since)):
                return _Row(pointer, None)
            return _Row(pointer, began) if self._stores.caches else None  # With no cache, only a read finds a loss.

        return list(map(row_of, copies))

    def _have_row(self, copy: Copy[Any], then: Then, answer: asyncio.Future[_Row | None]) -> None:
        if answer.cancelled() or answer.exception() or not (row := answer.result()):
            return then(copy, False)
        if (began := row.links_from) is None:
            return self._renew(copy, then, row.pointer)

        def have_links(answers: asyncio.Future[list[bool | BaseException]]) -> None:
            if answers.cancelled() or not all(is_met is True for is_met in answers.result()):
                return then(copy, False)
            copy.checked = max(copy.checked, began)
            return self._renew(copy, then, row.pointer)

        asked = (self._links[self._stores.shard_index(link.key)].submit(link) for link in row.pointer.row.head.links)
        return asyncio.gather(*asked, return_exceptions=True).add_done_callback(have_links)

    def _renew(self, copy: Copy[Any], then: Then, pointer: Pointer) -> None:
        counting.misses(copy.key[0], "renewed").inc()
        if pointer.ticket:
            self._entries.submit(pointer)
        then(copy, True)

    async def _put_back(self, asked: list[Pointer]) -> list[None]:
        """An entry also says that its key's own body is whole."""
        distinct = {pointer.row.head.key: pointer for pointer in asked}
        if pointers := [pointer for key, pointer in distinct.items() if not self._freshness.doubts.is_open(key)]:
            with contextlib.suppress(StoreError):
                recorded = await self._loader.on_record(self._cell, [pointer.row.head for pointer in pointers])
                await self._freshness.fill_all([one for one, yes in zip(pointers, recorded, strict=True) if yes])
        return [None] * len(asked)
