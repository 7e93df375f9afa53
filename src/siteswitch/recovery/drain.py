"""One cell's proof, during a switch, that its stores hold everything the old site has committed.

It does the followers' work again from their watermarks, since it must not wait for their next step or depend on their
being alive. It reads entries before they are safe: an outcome is a fact about the old site's database either way.
An auditor runs it, or the new site's scribe if no auditor answers.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial

from siteswitch.adoption.following.transactions import apply_transactions
from siteswitch.protocol.journal import Intent, Lane, Store, whole_through
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.messages.moves import Amount, Reach, Reached
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.trust import Trust
from siteswitch.protocol.versions import Version
from siteswitch.replication.backlog import Backlogs
from siteswitch.replication.one_life import Restarted
from siteswitch.replication.tombstones import apply_tombstones, evictions_of, objects_of, undo_deletes
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist, repeat
from siteswitch.runtime.tasks import Signal, Tasks, together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.sharded import cache_name

log = logging.getLogger(__name__)
ANSWER_S = 0.25
"""`Reach` is answered in this time, whether or not the version has been reached."""
_UNASKED_S = 4 * ANSWER_S
_POLL_S = 0.004
_GATHER_S = 0.025
"""Checking each entry by itself would take a whole core, so they are gathered while nobody waits for one."""
_MAX_BEHIND = 10_000
_MAX_BATCHES = 64
_PREFETCH_BEHIND = 1_000
_SILENT_STORE_S = 20.0


class Drains:
    """Those that one process runs. Each is dropped once nobody asks about it."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._running: dict[tuple[str, Share], Drain] = {}

    async def handle(self, call: Reach) -> Reached:
        name = call.operation, call.share
        if name not in self._running:
            self._running[name] = Drain(self._site, call.share)
            self._site.tasks.spawn(self._drop_once_unasked(name))
        drain = self._running[name]
        reached = await drain.reach(call.version, final=call.final)
        if reached.doubt and not call.final and self._running.get(name) is drain:
            log.warning("draining again: %s", reached.doubt)
            drain.tasks.cancel()
            self._running[name] = Drain(self._site, call.share)
        return reached

    async def _drop_once_unasked(self, name: tuple[str, Share]) -> None:
        try:
            while (left_s := self._running[name].asked_at + _UNASKED_S - clock.now()) > 0:
                await asyncio.sleep(left_s + _POLL_S)
        finally:
            self._running.pop(name).tasks.cancel()


class Drain:
    def __init__(self, site: Site, share: Share) -> None:
        self._site, self._share, self._cell = site, share, site.stores.cells[share.cell]
        self._leads = share.cell == share.part == 0
        """It also answers for the adopted tables."""
        self.tasks, self.asked_at = Tasks(), clock.now()
        self._first_look: dict[Store, Trust] = {}
        """At the cell's stores, before anything was checked. The proof holds only for those incarnations."""
        self._marks: dict[Lane, Version] = {}
        self._refused = False
        """The database has refused a transaction. No later one may be applied then, and no proof holds."""
        self._changed = Signal()
        self._in_order = asyncio.Lock()
        self._pending: dict[int, Batch] = {}
        self._ledger = Ledger(0)
        self._wanted: tuple[Version, bool] = 0, False
        self._proof: asyncio.Task[str] | None = None
        self._backlogs = Backlogs(site, self.tasks, _POLL_S)
        self._verified = Amount()
        self._failed_caches: set[str] = set()
        self._waiting_for: Counter[str] = Counter()
        """How many batches each store is holding up."""
        self._slowest_s: dict[str, float] = {}
        self._reading = self.tasks.spawn(repeat("draining", self._follow, 0))

    async def reach(self, version: Version, *, final: bool) -> Reached:
        """A final proof is checked again at each call, since it may have to wait long for another cell's."""
        self.asked_at = clock.now()
        if not self._proof or self._wanted != (version, final):
            self._wanted, self._slowest_s = (version, final), {}
            self._proof = self.tasks.spawn(self._prove(version, final))
            self._changed.notify()
        await asyncio.wait([proof := self._proof], timeout=ANSWER_S)
        ended = proof.done() and not proof.cancelled()
        if proof.done() and (final or not ended) and proof is self._proof:
            self._proof = None
        doubt = proof.result() if ended else ""
        return Reached(
            ended and not doubt,
            doubt,
            self._verified,
            Amount.of(intent for batch in self._pending.values() for intent in batch.committed),
            list(+self._waiting_for),
            self._slowest_s,
            self._failed_caches,
        )

    async def _prove(self, version: Version, final: bool) -> str:
        """Waits until every write that was known to be committed at this entry is here. Returns any doubt of that."""

        def reached() -> bool:
            read = self._first_look and self._ledger.read >= version
            return bool(read) and all(batch.since >= version for batch in self._pending.values())

        while not await self._changed.until(reached, math.inf):
            pass
        if final:
            self._reading.cancel()
            if self._ledger.read != version or self._ledger.open or self._pending:
                return f"{self._site.peer_name} opened a later epoch first"
        try:
            doubt, flaw = await together([self._doubt(), self._flaw()])
        except FAULTS as error:
            return str(error) or f"{self._site.name}'s stores did not answer"
        return doubt or (flaw if final else "")

    async def _doubt(self) -> str:
        """Why what has been checked may not be here any more."""
        for store, trust in (await watch.look(self._site, self._cell, _SILENT_STORE_S)).items():
            if (store == "rows" and self._refused) or not trust.continues(self._first_look[store]):
                # A body store gives no sign of a restart, so its silence counts as one.
                what = "database has restarted" if store == "rows" else f"store for {store} fell silent or went back"
                return f"{self._site.name}'s {what}, and may have lost writes that had been checked"
        return ""

    async def _flaw(self) -> str:
        flaw = await self._site.stores.flaw() if self._leads else ""
        return flaw and f"at {self._site.name}, {flaw}"

    async def _begin(self) -> None:
        """From as far as the cell's stores can be trusted."""
        site = self._site
        look = await watch.look(site, self._cell)
        marks = {lane: min(slices) for lane, slices in (await self._cell.rows.marks()).items()}
        marks |= {store: look[store].through or 0 for store in self._cell.bodies}
        if look["rows"].through is None or whole_through(marks) < site.journal.tip.start:
            raise StoreError(f"the stores of {shard_name(self._cell.index)} are silent, or are being copied in full")
        if marks["cache"] < site.journal.tip.start:
            self._failed_caches = {cache_name(index) for index in range(len(site.stores.caches))}
        self._first_look, self._marks = look, marks

    async def _follow(self) -> None:
        journal = self._site.journal
        if not self._first_look:
            await self._begin()
        self._ledger = Ledger(max(journal.tip.start, min(self._marks.values())))
        self._changed.notify()
        async for whole in journal.follow(self._ledger, pace_s=_POLL_S, unsafe=True):
            batch = self._own_part(whole)
            if batch.committed or batch.losses or batch.transactions or batch.upheld or batch.state:
                self._pending[id(batch)] = batch
                await persist(partial(undo_deletes, self._site, batch), math.inf)
                self.tasks.spawn(self._verify(batch))
            self._backlogs.forget(batch.refused)
            if self._ledger.read >= journal.tip.last and self._behind < _PREFETCH_BEHIND:
                files = (i for i in self._ledger.open.values() if i.body and i.body.store == "blobs")
                self._backlogs.expect(intent for intent in files if self._share.has(intent.key))
            self._changed.notify()
            await self._changed.until(lambda: self._behind < _MAX_BEHIND and len(self._pending) < _MAX_BATCHES, 3600)
            await self._changed.until(lambda: self._ledger.read < self._wanted[0], _GATHER_S)

    def _own_part(self, batch: Batch) -> Batch:
        """No range is voided on the word of an opening that is not safe."""
        voids = batch.state and batch.state.voids and batch.state.opened <= self._site.journal.tip.safe
        transactions = batch.transactions if self._leads else []
        return replace(batch.of_keys(self._share.has), transactions=transactions, state=batch.state if voids else None)

    @property
    def _behind(self) -> int:
        return sum(len(batch.committed) + len(batch.transactions) for batch in self._pending.values())

    async def _verify(self, batch: Batch) -> None:
        if batch.transactions:
            async with self._in_order:
                await self._wait_for("rows", partial(self._transactions, batch))
        bodies = (self._wait_for(store, partial(self._ensure, store, batch)) for store in self._cell.bodies)
        await together([self._rows_and_cache(batch), *bodies])
        del self._pending[id(batch)]
        self._verified += Amount.of(batch.committed)
        self._changed.notify()

    async def _wait_for(self, store: str, work: Callable[[], Awaitable[object]]) -> None:
        self._waiting_for[store] += 1
        started = clock.now()
        await persist(work, math.inf)
        self._slowest_s[store] = max(self._slowest_s.get(store, 0), round(clock.now() - started, 3))
        self._waiting_for[store] -= 1

    def _above(self, lane: Lane, batch: Batch) -> list[Intent]:
        return [intent for intent in batch.committed if intent.version > self._marks[lane]]

    async def _ensure(self, store: Copied, batch: Batch) -> None:
        await self._backlogs.ensure(store, self._above(store, batch), self._site.journal.age_s(batch))

    async def _transactions(self, batch: Batch) -> None:
        if self._refused:
            return
        life = self._first_look["rows"].state.incarnation
        try:
            lacking = await apply_transactions(self._site, batch.transactions, life, self._marks["rows"])
            await self._backlogs.ensure_adopted(lacking, life)
        except Restarted:
            self._refused = True

    async def _rows_and_cache(self, batch: Batch) -> None:
        stores, deletes = self._site.stores, replace(batch, committed=self._above("tombstones", batch), refused=[])
        tombstones = self._wait_for("tombstones", partial(apply_tombstones, self._site, deletes, [self._cell]))
        await together([tombstones, self._wait_for("rows", partial(self._ensure, "rows", batch))])
        stale = objects_of(self._above("cache", batch)) + evictions_of(batch)
        await self._wait_for("cache", partial(stores.evict, stale, self._failed_caches))
