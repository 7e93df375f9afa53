"""Keeps a process's held copies in step with its keys while nobody reads them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

from siteswitch.guard import counting
from siteswitch.guard.errors import GuardError, Missing, NotFound
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.collected import in_doubt
from siteswitch.guard.read.freshness import Pointer
from siteswitch.guard.read.held import Form
from siteswitch.guard.read.loading import Parts
from siteswitch.guard.read.reads import MOST_HELD_BYTES, Reader
from siteswitch.guard.read.recorded import RecordedLinks
from siteswitch.guard.read.renewing import Renewer
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Head, Key, Link
from siteswitch.protocol.shares import Share
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches, runs_of
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.retry import persist, repeat
from siteswitch.runtime.tasks import each, each_streamed, together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.cell import Cell

_FIRST_PAGE, _FIRST_PAGES_AT_ONCE = 2400, 2
_PAGE = 200
"""Clients are being served by then, and each key in hand lengthens a turn of the event loop."""
_RUN_BYTES = 16 << 20
_FETCHED_FIRST, _MANY = 1000, 20
"""Once it has fetched so many bodies, it renders the others, unless they come a few at a time."""
_STRIPE_BITS, _REVISIONS_AT_ONCE = 14, 500
_SINGLY_AT_ONCE = 50
_PATIENCE_S = 30.0
"""How long the first pass waits for a store that brings it no further."""
_INSIST_S = 24.0
"""It passes over that store's keys somewhat sooner, to go on with the others before its patience ends."""
_COLD_SHARE = 0.25
_AGAIN_S = 0.25
_KEYS_PER_S = 1000
_GATHERED_S = 5.0
_BETWEEN_PASSES_S = 10.0
_BETWEEN_SWEEPS_S = 60.0
_FIRST_LINKS, _FIRST_LINKS_S = 1000, 3.0
_LINKS_PER_S, _LINK_BYTES_PER_S = 5, 256 << 10
"""So two processes that share half a million small listed files read each about as often as the cache forgets it."""


class Filler:
    """Reads every key of a kind in its share: once at full speed, and then slowly for ever.

    The later passes bring in what has been edited and renew the cache's pointers. So a standby that gets no reads can
    take them all at any moment. It works on a page of keys at a time, and leaves whatever is unusual to the reader.

    To read all that the keys list would swamp the stores. So it believes the records of those, and reads them slowly.
    """

    def __init__(self, site: Site, lease: Lease, reader: Reader, kind: str, form: Form[Any], share: Share) -> None:
        self._stores, self._lease, self._reader = site.stores, lease, reader
        self._kind, self._form, self._share = kind, form, share
        self._stuck_since, self._advanced_at = 0.0, clock.now()
        self._breakers = [Breaker(_PATIENCE_S, _PATIENCE_S) for _ in site.stores.rows]
        self._renders, self._fetched = bool(site.config.kinds[kind].render), 0
        self._first_links_read = asyncio.Event()
        self.filled = False
        self.is_warm = False
        """It holds most of its share. One that has only lost patience would send its reads on to a failing store."""
        self._scanned = self._passed_over = 0
        reader.giving_way.cells.add(share.cell)
        self._recorded = RecordedLinks(site.stores, lease.holder, reader.freshness, reader.loader)
        renewer = Renewer(site, lease, reader.freshness, reader.loader, self._recorded, share.cell)
        reader.freshness.favour(share.cell, renewer.confirm)
        site.tasks.spawn(self._watch())
        site.tasks.spawn(repeat(f"filling with keys of kind {kind}", self._pass, _BETWEEN_PASSES_S))
        site.tasks.spawn(repeat(f"reading what keys of kind {kind} list", self._read_links, _BETWEEN_PASSES_S))

    async def _pass(self) -> None:
        if self.filled:
            await self._renew()
            self.is_warm = True
            return
        await each_streamed(self._pages(_FIRST_PAGE), lambda page: self._insist(*page), _FIRST_PAGES_AT_ONCE)
        self._advanced_at = clock.now()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._first_links_read.wait(), _FIRST_LINKS_S)
        self.filled, self.is_warm = True, self._passed_over <= _COLD_SHARE * self._scanned

    async def _renew(self) -> None:
        """Edited keys are gathered, since each load asks every shard that has a key which they list."""
        stale, first_drops, due_at = list[Head](), 0, 0.0
        async for drops, heads in self._pages(_PAGE, _KEYS_PER_S):
            if not stale:
                first_drops, due_at = drops, clock.now() + _GATHERED_S
            stale += await self._stale(heads)
            if len(stale) >= _PAGE or clock.now() > due_at:
                await self._bring(first_drops, stale)
                stale = []
        await self._bring(first_drops, stale)

    async def _stale(self, heads: list[Head]) -> list[Head]:
        held, form = self._reader.held, self._form
        copies = [copy for head in heads if (copy := held.peek(head.key, form)) and copy.version == head.version]
        current = await self._reader.freshness.confirm_all(copies)
        return [head for head in heads if head.key not in current]

    async def _watch(self) -> None:
        """Whichever store is silent, and wherever the first pass waits for it, the process serves in the end."""
        while not self.filled:
            await asyncio.sleep(min(_AGAIN_S, max(self._advanced_at + _PATIENCE_S - clock.now(), 0.001)))
            if not self._lease.valid:
                self._advanced_at = clock.now()
            self.filled |= clock.now() - self._advanced_at >= _PATIENCE_S

    async def _pages(self, size: int, keys_per_s: float = 0) -> AsyncIterator[tuple[int, list[Head]]]:
        """The heads to hold, with the count of drops from before they were read. Unpaced, it stops when full."""
        rows, after = self._stores.rows[self._share.cell], (self._kind, "")
        while after[0] == self._kind and (keys_per_s or self._reader.held.has_room(self._form)):
            while not await self._lease.changed.until(lambda: self._lease.valid, 60):
                pass
            began, drops = clock.now(), self._reader.held.drops
            if not (heads := await persist(lambda after=after: rows.scan(after, size), float("inf"))):  # type: ignore[misc]
                return
            after = heads[-1].key
            yield drops, [head for head in heads if self._is_to_hold(head)]
            if keys_per_s:
                await asyncio.sleep(len(heads) / keys_per_s - (clock.now() - began))
                while self.filled and self._reader.giving_way.is_due():
                    await asyncio.sleep(_AGAIN_S)

    def _is_to_hold(self, head: Head) -> bool:
        mine = head.key[0] == self._kind and self._share.has(head.key, len(self._stores.rows))
        return mine and not head.deleted and _size(head) <= MOST_HELD_BYTES

    async def _insist(self, drops: int, heads: list[Head]) -> None:
        """Stores that start with this process need a moment. One that stays down must not keep it from serving."""
        await self._reader.freshness.hear_all([head.key for head in heads[:_MANY]])  # Or old notices would seem new.
        again, self._scanned = False, self._scanned + len(heads)
        while left := await self._bring(drops, await self._stale(heads)):
            if not self._stuck_since or (again and len(left) < len(heads)):
                self._stuck_since = clock.now()
            if not self._is_patient():
                counting.UNFILLED.inc(len(left))
                self._passed_over += len(left)
                return
            heads, again = [head for head in heads if head.key in left], True
            await asyncio.sleep(_AGAIN_S)
        self._stuck_since = 0.0
        self._advanced_at = clock.now()

    def _is_patient(self) -> bool:
        return not self.filled and not 0 < self._stuck_since < clock.now() - _INSIST_S

    async def _bring(self, drops: int, heads: list[Head]) -> set[Key]:
        """Returns the keys for which a store did not answer. One that cannot be read is left to the next pass."""
        held, form, left = self._reader.held, self._form, set[Key]()
        for run in runs_of(heads, _size, _RUN_BYTES):
            if wanted := [head for head in run if held.has_room(form) or held.peek(head.key, form)]:
                try:
                    left |= await self._load(drops, wanted)
                except (StoreError, GuardError):
                    left.update(head.key for head in wanted)
        return left

    async def _load(self, drops: int, scanned: list[Head]) -> set[Key]:
        keys = [head.key for head in scanned]
        reader, form, judge = self._reader, self._form, self._lease.holder.judge
        cell, checked = self._stores.cells[self._share.cell], reader.freshness.doubts.now
        rendering = self._renders and len(keys) >= _MANY and self._fetched >= _FETCHED_FIRST
        pointers = await self._look_up(cell, scanned, rendering=rendering)
        doubted = await in_doubt(self._stores, self._lease.holder, cell.index, [one.row.head for one in pointers])

        def is_usual(pointer: Pointer) -> bool:
            head, has_data = pointer.row.head, pointer.row.data is not None or not form.uses_data
            small, served = _size(head) <= MOST_HELD_BYTES, not (head.deleted or pointer.lost)
            return has_data and small and served and judge(head.key, head.version) == "live"

        usual = [pointer for pointer in pointers if is_usual(pointer) and pointer.row.head.key not in doubted]
        heads = [pointer.row.head for pointer in usual]
        found: list[Any] = await together([self._bodies(cell, usual, rendering=rendering), self._whole_links(heads)])
        (bodies, whole), done, rest, left = found, list[Pointer](), dict.fromkeys(keys), set[Key]()
        for part in batches(usual, _PAGE):
            for pointer in part:
                head = pointer.row.head
                verdicts = [whole.get(link) for link in head.links]
                if None in verdicts:
                    left.add(head.key)
                elif all(verdicts) and (head.key in bodies or not head.body):
                    if not reader.held.peek(head.key, form):
                        self._advanced_at = clock.now()
                    reader.keep(head, Parts(pointer.row.data or b"", bodies.get(head.key)), form, checked, drops)
                    done.append(pointer)
                else:
                    continue
                del rest[head.key]
            await asyncio.sleep(0)  # The cache's answers to other calls must be taken within half a second.
        await reader.freshness.fill_all(done)
        answered = await each(rest, self._read, _SINGLY_AT_ONCE)
        return left | {key for key, yes in zip(rest, answered, strict=True) if not yes}

    async def _look_up(self, cell: Cell, scanned: list[Head], *, rendering: bool) -> list[Pointer]:
        """The data to render comes half from the replica. Every process takes the same half from there, in long runs
        of versions, which lie together on disk. So each database reads half of its table, and that only once."""
        look_up = partial(self._reader.freshness.look_up_all, cell.index, insist=self._is_patient())
        if not rendering:
            return await look_up([head.key for head in scanned], with_data=self._form.uses_data)

        async def half(odd: int) -> list[Pointer]:
            keys = [head.key for head in scanned if head.version >> _STRIPE_BITS & 1 == odd]
            pointers = await look_up(keys, with_data=not odd) if keys else []
            for part in batches(pointers, _REVISIONS_AT_ONCE) if odd else ():
                rows = {pointer.row.head.version: pointer.row for pointer in part}
                for revision in await cell.rows.revisions(list(rows)):
                    rows[revision.version].data = revision.data
            return pointers

        return [pointer for pointers in await together(map(half, (0, 1))) for pointer in pointers]

    async def _bodies(self, cell: Cell, pointers: list[Pointer], *, rendering: bool) -> dict[Key, Payload]:
        loader, bodies = self._reader.loader, dict[Key, Payload]()
        if rendering:
            rows = [(pointer.row.head, pointer.row.data) for pointer in pointers if pointer.row.data is not None]
            bodies = await loader.render_all(cell, rows)
        rest = [pointer.row.head for pointer in pointers if pointer.row.head.key not in bodies]
        self._fetched += len(rest)
        return bodies | await loader.load_all(cell, rest)

    async def _whole_links(self, heads: list[Head]) -> dict[Link, bool]:
        """Whether the records show each to be whole. It leaves out those whose database does not answer."""
        by_shard: dict[int, list[Link]] = {}
        for link in {link: None for head in heads for link in head.links}:
            by_shard.setdefault(self._stores.shard_index(link.key), []).append(link)
        whole: dict[Link, bool] = {}

        async def ask(shard: int, links: list[Link]) -> None:
            try:
                whole.update(zip(links, await self._recorded.are_met(links), strict=True))
            except (StoreError, GuardError):
                self._breakers[shard].failed()
                return
            self._breakers[shard].succeeded()

        await together(
            ask(*part) for part in by_shard.items() if self._is_patient() or self._breakers[part[0]].allows()
        )
        return whole

    async def _read(self, key: Key) -> bool:
        """False if a store did not answer."""
        try:
            await self._reader.read(key, self._form, filling=True)
        except GuardError as error:
            return isinstance(error, Missing | NotFound)
        return True

    async def _read_links(self) -> None:
        """A miss is told to every process. The first few are read at once, so a small site begins with all checked."""
        count = 0
        async for _, heads in self._pages(_PAGE, _KEYS_PER_S if self._first_links_read.is_set() else float("inf")):
            links = list(dict.fromkeys(link for head in heads for link in head.links if link.version))
            if not self._first_links_read.is_set():
                await each(links, self._read_link, _SINGLY_AT_ONCE)
                if (count := count + len(heads)) >= _FIRST_LINKS:
                    self._first_links_read.set()
                continue
            for link in links:
                await asyncio.sleep(max(1 / _LINKS_PER_S, await self._read_link(link) / _LINK_BYTES_PER_S))
        self._first_links_read.set()

    async def _read_link(self, link: Link) -> int:
        try:
            return await self._reader.check_link(link, seen=False, wait=False)
        except (StoreError, GuardError):
            return 0


def _size(head: Head) -> int:
    return head.body.size if head.body else 0


async def drop_unheard_deletes(site: Site, lease: Lease, reader: Reader) -> None:
    """A process that was paused or cut off may never hear of some deletes. It could not serve those keys, since the
    stores have applied the deletes by then, but their bytes must leave it too."""
    swept = 0
    while True:
        if await lease.changed.until(lambda swept=swept: lease.holder.gaps > swept, 3600):  # type: ignore[misc]
            swept = lease.holder.gaps
            for keys in batches(reader.held.keys(), _PAGE):
                heads = await persist(lambda keys=keys: site.stores.heads(keys), float("inf"))  # type: ignore[misc]
                for key in keys:
                    reader.held.drop_others(key, heads[key].version if key in heads else 0)
                await asyncio.sleep(len(keys) / _KEYS_PER_S)
            if reader.held:
                await asyncio.sleep(_BETWEEN_SWEEPS_S)
