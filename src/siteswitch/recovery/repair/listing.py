"""Ends the findings of rows that list other keys, once those are whole.

A page and its files are repaired side by side, often by different auditors. So a page whose own body is back waits here
while a key that it lists has an open finding, and nothing is read meanwhile.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from itertools import chain
from typing import NamedTuple

from siteswitch.protocol import paces
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Key, Link
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import Signal, each, together
from siteswitch.stores.base import Rows
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import Stores
from siteswitch.stores.wholeness import unmet_links, verified

_MOST_WAITING = 100_000
_PAGE, _PAGES_AT_ONCE = 2_000, 3


class Listing(NamedTuple):
    finding: Finding
    """As it ends if the links are whole."""
    links: tuple[Link, ...]


async def with_whole_links(stores: Stores, listings: Sequence[Listing]) -> list[Finding]:
    """Below its watermark a body is whole unless a finding is open, so only the others are read."""
    broken: set[Link] = set()

    async def check(cell: Cell, links: list[Link]) -> None:
        try:
            keys = list(dict.fromkeys(link.key for link in links))
            marks = await stores.marks(keys[:1])  # First, since a finding is recorded before a mark passes it.
            unsettled = {finding.key for finding in await stores.findings_of(keys, "open")}
            _, heads = await cell.rows.heads([key for key in keys if key not in unsettled])
            sound = {head.key: head.version for head in verified(heads.values(), marks)}
            broken.update(await unmet_links(stores, (k for k in links if k.version > sound.get(k.key, 0))))
        except FAULTS:
            broken.update(links)

    await together(check(stores.cells[index], links) for index, links in _by_cell(stores, listings).items())
    return [listing.finding for listing in listings if broken.isdisjoint(listing.links)]


def _by_cell(stores: Stores, listings: Iterable[Listing]) -> dict[int, list[Link]]:
    parts: dict[int, list[Link]] = {}
    for link in dict.fromkeys(link for listing in listings for link in listing.links if link.version):
        parts.setdefault(stores.shard_index(link.key), []).append(link)
    return parts


class WaitingRoom:
    def __init__(self, stores: Stores, conclude: Callable[[Sequence[Finding], int], Awaitable[None]]) -> None:
        """`conclude` is given the findings that have ended, and the number of those that have been dealt with."""
        self._stores, self._conclude = stores, conclude
        self._new: list[Listing] = []
        self._waiting: dict[Key, list[Listing]] = {}
        """Each under one key that it waits for."""
        self._silent: set[int] = set()
        """The cells that have failed to answer. A row that lists a key there is left for a later pass."""
        self._patience_s: float | None = None
        self._changed = Signal()

    def add(self, listings: Iterable[Listing]) -> None:
        self._new += listings

    def close(self, patience_s: float) -> None:
        """No more will come. Those that are left are checked once none of their keys has been repaired for so long."""
        self._patience_s = patience_s
        self._changed.notify()

    async def run(self) -> None:
        moved_at, round_s = clock.now(), paces.ask_all_cells_every_s(len(self._stores.cells))
        while self._patience_s is None or self._new or self._waiting:
            closed = self._patience_s is not None
            await self._changed.until(
                lambda: self._patience_s is not None and (self._new or not self._waiting), round_s
            )
            listings, self._new = self._new, []
            awaited = await self._still_open(self._waiting)
            for key in [key for key in self._waiting if key not in awaited]:
                listings += self._waiting.pop(key)
            if listings or not closed:
                moved_at = clock.now()
            ready = await self._park(listings)
            too_many = sum(map(len, self._waiting.values())) > _MOST_WAITING
            if too_many or clock.now() - moved_at > (self._patience_s or math.inf):
                ready += chain.from_iterable(self._waiting.values())
                self._waiting = {}
            await each(batches(ready, _PAGE), self._end, _PAGES_AT_ONCE)

    async def _park(self, listings: list[Listing]) -> list[Listing]:
        """Returns those that wait for nothing."""
        keys = dict.fromkeys(link.key for one in listings for link in one.links if link.version)
        awaited, ready = await self._still_open(key for key in keys if key not in self._waiting), []
        for listing in listings:
            if key := next((k.key for k in listing.links if k.key in awaited or k.key in self._waiting), None):
                self._waiting.setdefault(key, []).append(listing)
            else:
                ready.append(listing)
        return ready

    async def _still_open(self, keys: Iterable[Key]) -> set[Key]:
        async def in_cell(_: Rows, some: list[Key]) -> set[Key]:
            index = self._stores.shard_index(some[0])
            with contextlib.suppress(*FAULTS):
                if index not in self._silent:
                    return {finding.key for finding in await self._stores.findings_of(some, "open")}
            self._silent.add(index)
            return set()

        return set[Key]().union(*await self._stores.by_shard(keys, lambda key: key, in_cell))

    async def _end(self, listings: Sequence[Listing]) -> None:
        stores, count = self._stores, len(listings)
        if self._silent:
            listings = [one for one in listings if self._silent.isdisjoint(_by_cell(stores, [one]))]
        await self._conclude(await with_whole_links(stores, listings), count)
