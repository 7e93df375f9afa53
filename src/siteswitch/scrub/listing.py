"""Which of a cell's bodies a store lists.

Cells may share a store, whose listing is then in no order of cells. If the store can be divided, each cell's auditor
lists one part, once, and hands every cell the hashes of its own names. So the work for each stays that of one cell.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator

from siteswitch.config import BodyStore
from siteswitch.protocol.messages.scrubbing import Listing
from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import together
from siteswitch.scrub.compare import Inventory, Tally, hash_of
from siteswitch.scrub.walk import Job, retried
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor
from siteswitch.stores.base import ObjectId
from siteswitch.stores.cell import Cell

Page = tuple[str, list[ObjectId | str]]

_MOST_HASHES = 14_000_000
"""112 MB. Half of that, which is the most that one of several cells is sent, fits in a message."""
_LISTING_S = 24 * 3600.0
"""The network itself notices an auditor that has died."""
_HELD_S = 120.0
_PIECES = 4


def sharing(site: Site, cell: Cell, store: BodyStore) -> list[int]:
    """The cells whose bodies are in the same store as this one's."""
    own = site.stores.cells[cell.index].bodies[store]
    return [other.index for other in site.stores.cells if other.bodies[store] is own]


def _listers(site: Site, cell: Cell, store: BodyStore) -> list[int]:
    cells = sharing(site, cell, store)
    return cells if hasattr(cell.bodies[store], "scan_part") else cells[:1]


async def own_part(
    site: Site, cell: Cell, store: BodyStore, after: str, piece: int = 0, pieces: int = 1
) -> AsyncIterator[Page]:
    """The part of the store's listing that falls to this cell, or a piece of that. It has other cells' names too."""
    bodies, listers = cell.bodies[store], _listers(site, cell, store)

    async def next_page() -> Page | None:
        if hasattr(bodies, "scan_part"):
            part = listers.index(cell.index) * pieces + piece
            return await anext(bodies.scan_part(part, len(listers) * pieces, after), None)
        return await anext(bodies.scan(after), None)

    while cell.index in listers and (page := await retried(next_page)):
        yield page
        after = page[0]


async def _tally(site: Site, cell: Cell, store: BodyStore, low: int) -> Tally:
    """Several requests are under way at once, so that the store works while this process does."""
    tally, cell_of, bodies = Tally(low, _MOST_HASHES), site.stores.shard_index, cell.bodies[store]

    def take(page: list[ObjectId | str]) -> None:
        for item in page:
            if not isinstance(item, str):
                tally.add(cell_of(item[0]), hash_of(*item))

    async def take_piece(piece: int, pieces: int) -> None:
        async for _, page in own_part(site, cell, store, "", piece, pieces):
            take(page)

    if hasattr(bodies, "scan_part"):
        await together(take_piece(piece, _PIECES) for piece in range(_PIECES))
    elif hasattr(bodies, "list_quickly"):
        await bodies.list_quickly(take)
    else:
        await take_piece(0, 1)
    return tally


async def take_inventory(job: Job, store: BodyStore, low: int) -> Inventory:
    """For as many ranges of hashes from `low` on as fit in memory."""
    site, cell = job.site, job.cell
    if len(sharing(site, cell, store)) == 1:
        parts = [(await _tally(site, cell, store, low)).of(cell.index)]
    else:
        calls = [Listing(store, lister, cell.index, low, job.listed_after) for lister in _listers(site, cell, store)]
        parts = await together(ask_auditor(site, site.name, call.lister, call, _LISTING_S) for call in calls)
    inventory = Inventory(low, min(high for high, _ in parts))
    for _, ranges in parts:
        while ranges:
            inventory.add(ranges.pop())
            await asyncio.sleep(0)  # The auditor's other duties cannot wait for seconds.
    return inventory


class Listings:
    """Answers `Listing`. Cells that ask at about the same time share one."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._turns = defaultdict[tuple[BodyStore, int], asyncio.Lock](asyncio.Lock)
        self._held: dict[tuple[BodyStore, int], tuple[Version, Tally, asyncio.TimerHandle]] = {}

    async def answer(self, call: Listing) -> tuple[int, list[bytearray]]:
        site, part = self._site, (call.store, call.lister)
        async with self._turns[part]:
            if part in self._held and (self._held[part][0] < call.after or self._held[part][1].low != call.low):
                self._held.pop(part)[2].cancel()
            if part not in self._held:
                began = max(site.journal.tip.last, call.after)
                tally = await _tally(site, site.stores.cells[call.lister], call.store, call.low)
                self._held[part] = began, tally, asyncio.get_running_loop().call_later(_HELD_S, self._held.pop, part)
            return self._held[part][1].of(call.cell)
