"""Which of a cell's bodies a store lists.

Cells may share a store, whose listing is then in no order of cells. If the store can be divided, each cell's auditor
lists one part, once, and hands every cell the tokens of its own names. So the work for each stays that of one cell.
A part that is late is listed by others too.
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass

from msgspec.structs import replace

from siteswitch.config import BodyStore
from siteswitch.protocol.messages.scrubbing import Listing
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import Signal, together
from siteswitch.scrub.compare import Inventory, Tally
from siteswitch.scrub.pace import AFTER_FAILOVER, AT_ONCE, SHARED_AFTER_FAILOVER, Pace, sharing_the_loop
from siteswitch.scrub.walk import Job
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor
from siteswitch.stores.base import ObjectId, pages_by_node
from siteswitch.stores.cell import Cell
from siteswitch.stores.tokens import NAME_BYTES, STAMPED_BYTES, key_hash_in, name_token

log = logging.getLogger(__name__)
Page = tuple[str, list[ObjectId | str]]
Part = tuple[int, list[bytearray]]
"""As `Tally.of` gives it."""

_MOST_TOKENS, _MOST_SHARED_BYTES = 14_000_000, 112_000_000
"""Half of those bytes, which is the most that one of several cells is sent, fit in a message."""
_LISTING_S = 24 * 3600.0
"""The network itself notices an auditor that has died."""
_HELD_S = 300.0
"""A cell whose auditor dies asks for every part again."""
_PER_NODE = 3
"""A hurried listing's requests. A part has three replicas, so two can make up for one that is starved."""
_PIECES = 4
_LATE_TIMES, _LEAST_LATE_S = 1.25, 5.0
"""A part is late once it has taken so many times as long as three quarters of them, and so much longer."""
_SPREAD_LATE_TIMES = 2.0
"""If it already has a request at each replica. Should they be the slow ones, its pieces would only hold it up."""


def sharing(site: Site, cell: Cell, store: BodyStore) -> list[int]:
    """The cells whose bodies are in the same store as this one's."""
    own = site.stores.cells[cell.index].bodies[store]
    return [other.index for other in site.stores.cells if other.bodies[store] is own]


def has_stamps(cell: Cell, store: BodyStore) -> bool:
    return hasattr(cell.bodies[store], "list_tokens") and not hasattr(cell.bodies[store], "scan_part")


def can_follow_rows(site: Site, cell: Cell, store: BodyStore) -> bool:
    """In a store that cells share, each would list all the others' names with its own."""
    return bool(getattr(cell.bodies[store], "listed", None)) and len(sharing(site, cell, store)) == 1


def _width(cell: Cell, store: BodyStore) -> int:
    return STAMPED_BYTES if has_stamps(cell, store) else NAME_BYTES


def _nodes(cell: Cell, store: BodyStore) -> int:
    return getattr(cell.bodies[store], "nodes", 1)


def _listers(site: Site, cell: Cell, store: BodyStore) -> list[int]:
    cells = sharing(site, cell, store)
    return cells if hasattr(cell.bodies[store], "scan_part") else cells[:1]


async def own_part(
    site: Site, cell: Cell, store: BodyStore, after: str, piece: int = 0, pieces: int = 1, *, skim: bool = False
) -> AsyncIterator[Page]:
    """The part of the store's listing that falls to this cell, or a piece of that. It has other cells' names too."""
    bodies, listers = cell.bodies[store], _listers(site, cell, store)
    scan_part = (skim and getattr(bodies, "skim_part", None)) or getattr(bodies, "scan_part", None)

    async def next_page() -> Page | None:
        if scan_part:
            part = listers.index(cell.index) * pieces + piece
            return await anext(scan_part(part, len(listers) * pieces, after), None)
        return await anext(bodies.scan(after), None)

    headway = Headway()
    while cell.index in listers and (page := await headway.step(next_page)):
        yield page
        after = page[0]


async def _tally(
    site: Site, cell: Cell, store: BodyStore, low: int, busy: float, piece: int = 0, pieces: int = 1
) -> Tally:
    """Several requests are under way at once, so that the store works while this process does. Cells that share a
    store have those between them, or their requests would only queue there, ahead of the application's."""
    width, shared, bodies = _width(cell, store), len(sharing(site, cell, store)) > 1, cell.bodies[store]
    tally = Tally(low, min(_MOST_TOKENS, _MOST_SHARED_BYTES // width) if shared else _MOST_TOKENS, width)
    listers, began, names = len(_listers(site, cell, store)), clock.now(), 0
    room = _PER_NODE * _nodes(cell, store) if busy == AFTER_FAILOVER else 0
    streams = max(min(max(room, AT_ONCE) // listers, AT_ONCE) // pieces, 1)
    # A cell that lists a shared store for all the others may take their turns too.
    turns = len(sharing(site, cell, store)) // listers
    if 0 < room < listers:
        busy = SHARED_AFTER_FAILOVER
    pace = Pace(busy, len(site.stores.cells) // turns, streams, site)

    async def take(tokens: list[bytes]) -> None:
        nonlocal names
        names += len(tokens)
        by_cell = defaultdict[int, list[bytes]](list, {} if shared else {cell.index: tokens})
        for token in tokens if shared else ():
            by_cell[key_hash_in(token) % len(site.stores.cells)].append(token)
        for index, own in by_cell.items():
            tally.add(index, own)
        await pace.rest(len(tokens))

    async def take_piece(piece: int, pieces: int) -> None:
        async for _, page in own_part(site, cell, store, "", piece, pieces, skim=True):
            await take([name_token(*item) for item in page if not isinstance(item, str)])

    if hasattr(bodies, "scan_part"):
        await together(take_piece(piece * streams + stream, pieces * streams) for stream in range(streams))
    elif has_stamps(cell, store):
        await bodies.list_tokens(take)  # type: ignore[attr-defined]
    else:
        await take_piece(0, 1)
    if room:
        seconds, part = max(clock.now() - began, 1e-3), "a piece of its part" if pieces > 1 else "its part"
        terms = cell.index, part, store, seconds, names, names / seconds, streams, pages_by_node(bodies)
        log.info("cell %d: listing %s of the %s took %.1f s: %d names, %.0f a second, %d at once%s", *terms)
    return tally


async def _gather(job: Job, calls: list[Listing]) -> list[Part]:
    """Each part whole, or else all of its pieces, whichever comes first. Every cell asks the same auditors for them."""
    site, began, pieces = job.site, clock.now(), min(_PIECES, len(calls) - 1)
    is_spread = _nodes(job.cell, calls[0].store) >= len(calls)
    late_times = _SPREAD_LATE_TIMES if is_spread else _LATE_TIMES
    answers, answered, late_at = 0, Signal(), math.inf

    async def ask(call: Listing, turn: int) -> Part:
        # One lister's failure must not cost the cell what the others have sent.
        return await Headway().step(ask_auditor, site, site.name, turn, call, _LISTING_S)

    async def in_pieces(call: Listing) -> list[Part]:
        await answered.until(lambda: late_at < math.inf, _LISTING_S)
        await asyncio.sleep(min(late_at - clock.now(), _LISTING_S))
        return await together(ask(replace(call, piece=n, pieces=pieces), call.lister + 1 + n) for n in range(pieces))

    async def either(call: Listing) -> list[Part]:
        nonlocal answers, late_at
        whole, pieced = site.tasks.spawn(ask(call, call.lister)), site.tasks.spawn(in_pieces(call))
        try:
            await asyncio.wait([whole, pieced], return_when=asyncio.FIRST_COMPLETED)
            parts = pieced.result() if pieced.done() and not pieced.exception() else [await whole]
        finally:
            whole.cancel()
            pieced.cancel()
        if (answers := answers + 1) == len(calls) - len(calls) // _PIECES:
            late_at = max(began + late_times * (clock.now() - began), clock.now() + _LEAST_LATE_S)
            answered.notify()
        return parts

    if not job.is_hurried or len(calls) < _PIECES:
        return await together(ask(call, call.lister) for call in calls)
    return [part for parts in await together(map(either, calls)) for part in parts]


async def take_inventory(job: Job, store: BodyStore, low: int) -> Inventory:
    """For as many ranges of tokens from `low` on as fit in memory."""
    site, cell = job.site, job.cell
    if len(sharing(site, cell, store)) == 1:
        parts = [(await _tally(site, cell, store, low, job.busy)).of(cell.index)]
    else:
        listers = _listers(site, cell, store)
        calls = [Listing(store, lister, cell.index, low, job.listed_after, job.busy) for lister in listers]
        parts = await _gather(job, calls)
    inventory = Inventory(low, min(high for high, _ in parts), _width(cell, store))
    for _, ranges in parts:
        while ranges:
            async with sharing_the_loop():
                inventory.add(ranges.pop())
    return inventory


@dataclass
class _Shared:
    call: Listing
    began: Version
    tallying: asyncio.Task[Tally]


_PartName = tuple[BodyStore, int, int, int, bool]


def _part_of(call: Listing) -> _PartName:
    """A failover's listing is kept apart, or a gentle comparison that wants a later one would displace it."""
    return call.store, call.lister, call.piece, call.pieces, call.busy == AFTER_FAILOVER


class Listings:
    """Answers `Listing`. Cells that ask at about the same time share one."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._shared: dict[_PartName, _Shared] = {}

    async def answer(self, call: Listing) -> Part:
        """A listing that is under way is waited for, unless it is slower than this call asks."""
        part = _part_of(call)
        while True:
            shared = self._shared.get(part)
            if shared and not shared.tallying.done() and shared.call.busy < call.busy:
                shared.tallying.cancel()
                shared = None
            shared = shared or self._begin(call)
            await asyncio.wait([shared.tallying])
            ended_well = not shared.tallying.cancelled() and not shared.tallying.exception()
            if ended_well and shared.began >= call.after and shared.call.low == call.low:
                return shared.tallying.result().of(call.cell)
            if self._shared.get(part) is shared:
                del self._shared[part]
            if not shared.tallying.cancelled():
                shared.tallying.result()

    def _begin(self, call: Listing) -> _Shared:
        site, part, cell = self._site, _part_of(call), self._site.stores.cells[call.lister]
        tallying = site.tasks.spawn(_tally(site, cell, call.store, call.low, call.busy, call.piece, call.pieces))
        shared = self._shared[part] = _Shared(call, max(site.journal.tip.last, call.after), tallying)

        def let_go() -> None:
            if self._shared.get(part) is shared:
                del self._shared[part]

        tallying.add_done_callback(lambda _: asyncio.get_running_loop().call_later(_HELD_S, let_go))
        return shared
