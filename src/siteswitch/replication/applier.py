"""Applies the journal to one cell's stores. The followers, a switch's drain and a failover's promotion all use it.

Each batch goes through these steps, and this is the only place that orders them:

1. Deletes that have been undone are set aside, since a put beneath such a tombstone would pass for deleted.
2. Transactions of adopted tables are applied. Steps 1 and 2 follow the journal's order, and the rest may overlap.
3. Writes that will never come are taken out, before a delete of the same batch can hide that they were missing.
4. Deletes, requests, void ranges and losses are recorded, and only then evicted: a reader could put the old row back.
5. Beside step 4, each store is given its part of the writes. A delete never waits for a store that lags.
6. The cache entries of those writes are evicted, only once their rows are here, for the same reason as in step 4.

Every step is safe to repeat. The users differ in where their batches come from, and in how they meet a missing write.
"""

from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial

from siteswitch.adoption.following.transactions import apply_transactions
from siteswitch.protocol.checked import vouched
from siteswitch.protocol.journal import Intent, Lane, State
from siteswitch.protocol.ledger import Batch
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.versions import Version
from siteswitch.replication.tombstones import apply_tombstones, evictions_of, objects_of, undo_deletes
from siteswitch.runtime.tasks import Signal, each_streamed, together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.cell import Cell
from siteswitch.stores.sharded import cache_name


class Applier(ABC):
    def __init__(self, site: Site, cell: Cell, life: str, marks: Mapping[Lane, Version]) -> None:
        """It does the work of the lanes that `marks` names, above each one's mark, in that life of the database."""
        self._site, self._cell, self._life, self.marks = site, cell, life, marks
        self._checked = dict[Lane, set[Version]]()
        self._read: Version = 0
        self.pending: dict[int, Batch] = {}
        """The batches that `run` has begun and not finished."""
        self.changed = Signal()
        self.failed_caches: set[str] = set()
        """The cache nodes that have missed an eviction. Readers must be told to pass them over."""
        if marks.get("cache", site.journal.tip.start) < site.journal.tip.start:
            self.failed_caches = {cache_name(index) for index in range(len(site.stores.caches))}

    def skip_checked(self, marks: Mapping[Lane, Sequence[Version]], state: State) -> None:
        """Leaves out what this process's followers have done above these stored marks, which are by slice."""
        for lane in self.marks:
            slices = [self._site.checked.get((self._cell.index, lane, n)) for n in range(len(marks[lane]))]
            self._checked[lane] = vouched(slices, self._life, marks[lane], state)

    async def apply(self, batch: Batch) -> None:
        """One batch, which has only this applier's keys."""
        await self._apply_in_order(batch)
        await self._apply_the_rest(batch)

    async def run(self, batches: AsyncIterator[Batch], share: Share, since: Version, at_once: int) -> None:
        """This share of every batch, several at a time. They go on from `since`, and an earlier run is forgotten."""

        async def begun() -> AsyncIterator[Batch]:
            async for whole in batches:
                batch = whole.of_keys(share.has)
                batch.transactions = batch.transactions if share.cell == share.part == 0 else []
                self._read = batch.read
                if not batch.is_empty:
                    self.pending[id(batch)] = batch
                    await self._apply_in_order(batch)
                    yield batch
                self.changed.notify()

        async def finish(batch: Batch) -> None:
            await self._apply_the_rest(batch)
            del self.pending[id(batch)]
            self._note_applied(batch)
            self.changed.notify()

        self._read, self.pending = since, {}
        self.changed.notify()
        await each_streamed(begun(), finish, at_once)

    def has_reached(self, version: Version) -> bool:
        """Whether `run` has applied every write that was known to be committed at this entry."""
        return self._read >= version and all(batch.since >= version for batch in self.pending.values())

    async def _apply_in_order(self, batch: Batch) -> None:
        await self._step("tombstones", partial(undo_deletes, self._site, batch))
        if batch.transactions and ("rows" in self.marks or "tombstones" in self.marks):  # Either mark vouches for them.
            await self._step("rows", partial(self._apply_transactions, batch))

    async def _apply_the_rest(self, batch: Batch) -> None:
        await self._take_out_lost(batch)
        needed = dict.fromkeys(intent.body.store for intent in batch.committed if intent.body)
        bodies = (self._fill(store, batch) for store in needed if store in self.marks)
        await together([self._rows_and_cache(batch), *bodies])

    async def _rows_and_cache(self, batch: Batch) -> None:
        removals = [self._remove(batch)] if "tombstones" in self.marks else []
        await together(removals + ([self._fill("rows", batch)] if "rows" in self.marks else []))
        if "cache" in self.marks and batch.read > self.marks["cache"]:
            await self._step("cache", partial(self._evict, self._unchecked("cache", batch)))

    async def _remove(self, batch: Batch) -> None:
        await self._step("tombstones", partial(self._apply_tombstones, batch))
        if "cache" in self.marks:  # A follower leaves this to each cache node's own, which has a mark for it.
            await self._step("cache", partial(self._site.stores.evict, evictions_of(batch), self.failed_caches))

    async def _fill(self, store: Copied, batch: Batch) -> None:
        writes = [i for i in self._unverified(store, batch) if store == "rows" or (i.body and i.body.store == store)]

        async def supply() -> None:
            # A process that has yet to be given this store must not vouch for it.
            if writes and store != "rows" and store not in self._cell.bodies:
                raise StoreError(f"this process is not configured with a store for {store}")
            await self._supply(store, writes, batch)

        await self._step(store, supply)

    def _unverified(self, store: Copied, batch: Batch) -> list[Intent]:
        """A write below a store's mark did arrive, and may have been collected since."""
        return [intent for intent in self._unchecked(store, batch) if intent.version > self.marks[store]]

    def _unchecked(self, lane: Lane, batch: Batch) -> list[Intent]:
        checked = self._checked.get(lane)
        return [intent for intent in batch.committed if intent.version not in checked] if checked else batch.committed

    async def _apply_transactions(self, batch: Batch) -> None:
        above = self.marks["rows" if "rows" in self.marks else "tombstones"]
        if lacking := await apply_transactions(self._site, batch.transactions, self._life, above):
            await self._supply_adopted(lacking, batch)

    async def _apply_tombstones(self, batch: Batch) -> None:
        """Step 3 may have added losses to a batch that a follower has already applied."""
        if batch.read > self.marks["tombstones"]:
            left = replace(batch, committed=self._unchecked("tombstones", batch))
        else:
            left = Batch(losses=batch.losses)
        await apply_tombstones(self._site, left, [self._cell])

    async def _step(self, lane: Lane, work: Callable[[], Awaitable[object]]) -> None:
        """All work on the stores but step 3 passes through here, with the lane that it belongs to."""
        await work()

    async def _take_out_lost(self, batch: Batch) -> None:  # noqa: B027
        """Step 3. Only a failover gives up on a write."""

    @abstractmethod
    async def _supply(self, store: Copied, writes: list[Intent], batch: Batch) -> None:
        """Step 5."""

    @abstractmethod
    async def _supply_adopted(self, rows: list[Intent], batch: Batch) -> None:
        """Step 2 could not apply these rows, since their values have left the journal."""

    async def _evict(self, writes: list[Intent]) -> None:
        """Step 6."""
        await self._site.stores.evict(objects_of(writes), self.failed_caches)

    def _note_applied(self, batch: Batch) -> None:  # noqa: B027
        """`run` has finished this batch."""
