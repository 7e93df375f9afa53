"""The new site's own proof, during a switch, that its stores hold everything the old site has committed.

It does the auditors' work again from their watermarks, since it must not wait for their next round or depend on their
being alive. It reads entries before they are safe: a fate is a fact about the old site's database either way.
"""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable
from functools import partial

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Intent, Lane, Store
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.messages.auditors import StandAside
from siteswitch.protocol.trust import Trust
from siteswitch.protocol.versions import Version
from siteswitch.replication import watch
from siteswitch.replication.backlog import Backlogs
from siteswitch.replication.tombstones import apply_tombstones, evictions_of, objects_of
from siteswitch.replication.transactions import apply_transactions
from siteswitch.runtime import clock
from siteswitch.runtime.retry import persist, repeat
from siteswitch.runtime.tasks import Signal, Tasks, together
from siteswitch.site import Site
from siteswitch.stores.sharded import cache_name

_POLL_S = 0.004
_GATHER_S = 0.025
"""Checking each entry by itself would take a whole core, so they are gathered while nobody waits for one."""
_MAX_BEHIND = 10_000
_MAX_BATCHES = 64
_PREFETCH_BEHIND = 1_000
_ASIDE_S = 0.3
_ASIDE_TIMES = 120


async def clear_the_way(site: Site, tasks: Tasks, *, keep_copying: bool) -> None:
    """The auditors leave the copying to a drain for as long as it runs, so that nothing is copied twice."""
    for _ in range(_ASIDE_TIMES) if keep_copying else itertools.count():
        for auditor in (name for place in site.config.places.values() for name in place.auditors):
            tasks.spawn(site.network.call(auditor, StandAside(2 * _ASIDE_S, keep_copying), 1.0))
        await asyncio.sleep(_ASIDE_S)


def _amount(writes: list[Intent]) -> tuple[int, int]:
    return len(writes), sum(write.body.size for write in writes if write.body)


class Drain:
    def __init__(self, site: Site, looks: list[dict[Store, Trust]], marks: dict[Lane, Version], tasks: Tasks) -> None:
        self._site, self._marks, self._tasks = site, marks, tasks
        self.looks = looks
        """At each cell's stores, before the drain began. The proof holds only for those incarnations."""
        self._changed = Signal()
        self._in_order = asyncio.Lock()
        self._pending: dict[int, Batch] = {}
        self._ledger = Ledger(0)
        self._wanted: Version = 0
        self._backlogs = Backlogs(site, tasks, _POLL_S)
        self._slowest_s: dict[str, float] = {}
        self.verified = 0, 0
        """The keys so far, and their bodies' bytes."""
        self.failed_caches: set[str] = set()
        self.waiting_for: dict[str, int] = {}
        """How many batches each store is holding up."""
        if marks["cache"] < site.journal.tip.start:
            self.failed_caches = {cache_name(index) for index in range(len(site.stores.caches))}
        tasks.spawn(clear_the_way(site, tasks, keep_copying=False))
        tasks.spawn(repeat("draining", self._follow, 0))

    @property
    def behind(self) -> int:
        return sum(len(batch.committed) + len(batch.transactions) for batch in self._pending.values())

    def left(self) -> tuple[int, int]:
        """The keys that are not known to be here, open writes included, and their bodies' bytes."""
        return _amount([*self._ledger.open.values(), *(i for b in self._pending.values() for i in b.committed)])

    async def reach(self, version: Version, timeout_s: float) -> bool:
        """Wait until every write that was known to be committed at this entry is here."""

        def reached() -> bool:
            return self._ledger.read >= version and all(batch.since >= version for batch in self._pending.values())

        self._wanted = version
        self._changed.notify()
        return await self._changed.until(reached, timeout_s)

    async def doubt(self, timeout_s: float) -> str:
        """Why what has been checked may not be here any more."""
        for before, now in zip(self.looks, await watch.look_at_all(self._site, timeout_s), strict=True):
            for store, trust in now.items():
                if not trust.continues(before[store]):
                    name = "database" if store == "rows" else f"store for {store}"
                    return f"{self._site.name}'s {name} has restarted, and may have lost writes that had been checked"
        return ""

    def take_slowest(self) -> dict[str, float]:
        slowest, self._slowest_s = self._slowest_s, {}
        return slowest

    def whole_at(self, final: Version) -> bool:
        return self._ledger.read == final and not self._ledger.open and not self._pending

    async def _follow(self) -> None:
        self._ledger = Ledger(max(self._site.journal.tip.start, min(self._marks.values())))
        async for batch in self._site.journal.follow(self._ledger, pace_s=_POLL_S, unsafe=True):
            if batch.committed or batch.losses or batch.transactions:
                self._pending[id(batch)] = batch
                self._tasks.spawn(self._verify(batch))
            self._backlogs.forget(batch.refused)
            if self._ledger.read >= self._site.journal.tip.last and self.behind < _PREFETCH_BEHIND:
                self._backlogs.expect(self._ledger.open.values())
            self._changed.notify()
            await self._changed.until(lambda: self.behind < _MAX_BEHIND and len(self._pending) < _MAX_BATCHES, 3600)
            await self._changed.until(lambda: self._ledger.read < self._wanted, _GATHER_S)

    async def _verify(self, batch: Batch) -> None:
        if batch.transactions:
            async with self._in_order:
                await self._wait_for("rows", partial(self._transactions, batch))
        await together(
            [
                self._wait_for("rows", partial(self._rows, batch)),
                *(self._wait_for(store, partial(self._bodies, store, batch)) for store in self._site.stores.bodies),
            ]
        )
        del self._pending[id(batch)]
        keys, size = _amount(batch.committed)
        self.verified = self.verified[0] + keys, self.verified[1] + size
        self._changed.notify()

    async def _wait_for(self, store: str, work: Callable[[], Awaitable[None]]) -> None:
        self.waiting_for[store] = self.waiting_for.get(store, 0) + 1
        started = clock.now()
        await persist(work, math.inf)
        self._slowest_s[store] = max(self._slowest_s.get(store, 0), round(clock.now() - started, 3))
        self.waiting_for[store] -= 1

    def _above(self, lane: Lane, batch: Batch) -> list[Intent]:
        return [intent for intent in batch.committed if intent.version > self._marks[lane]]

    async def _bodies(self, store: BodyStore, batch: Batch) -> None:
        await self._backlogs.ensure(store, self._above(store, batch), self._site.journal.age_s(batch))

    async def _transactions(self, batch: Batch) -> None:
        lacking = await apply_transactions(self._site, batch.transactions, self._marks["rows"])
        await self._backlogs.ensure("rows", lacking, math.inf)

    async def _rows(self, batch: Batch) -> None:
        stores = self._site.stores
        await apply_tombstones(stores, Batch(self._above("tombstones", batch), losses=batch.losses))
        await self._backlogs.ensure("rows", self._above("rows", batch), self._site.journal.age_s(batch))
        await stores.evict(objects_of(self._above("cache", batch)) + evictions_of(batch), self.failed_caches)
