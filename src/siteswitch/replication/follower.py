"""The lanes: each follows the journal from its own watermark, does its work, and moves the watermark up.

A lane keeps nothing that matters in memory, so two auditors may run the same one, and one may die at any point. A mark
is stored beside the data that it speaks for, and moves only from where the lane found it, and in the same incarnation
of the store. So a store that may have gone backwards stops its lane, which starts again from the stored mark.

So that a failure costs little, a backlog is done in steps, oldest first, and the mark is stored after each. Steps
shrink after a failure, which brings the mark right up to a write that always fails.
"""

import asyncio
import contextlib
import math
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from siteswitch.journal.client import Collected
from siteswitch.journal.feed import PACE_S, Feed
from siteswitch.protocol.journal import Intent, Lane
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.protocol.versions import Version, epoch_of, show
from siteswitch.replication import watch
from siteswitch.replication.ensure import BACKLOG, ensure, rest_s
from siteswitch.replication.tombstones import apply_tombstones, evictions_of, objects_of
from siteswitch.replication.transactions import apply_transactions
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import ObjectId, StoreError
from siteswitch.stores.sharded import cache_name

_STUCK_S = 5.0
_OVERDUE_S = 5.0
_FIRST_STEP, _SLOW_STEP, _MOST_STEP = 250, 50, 2_000
_STEP_S = 3.0
"""Steps grow for as long as they take less than this. Only a failure shrinks them below `_SLOW_STEP`."""
_SHRINKING = 4
_MOST_PUT_OFF = 10_000
_MOST_REST_S = 1.0
_REREAD_S = 10.0


FullCopy = Callable[[Site, Lane, int, int], Awaitable[None]]
"""Of one lane, shard and slice."""


class Follower:
    def __init__(self, site: Site, feed: Feed, full_copy: FullCopy, lane: Lane, shard: int, slice_: int) -> None:
        self._full_copy = full_copy
        self.name = f"{lane} lane {shard}.{slice_}"
        self._site, self._feed, self.lane, self._shard, self._slice = site, feed, lane, shard, slice_
        self._rows, self._part = site.stores.rows[shard], slice_ * len(site.stores.rows) + shard
        self._mark: Version = 0
        self._step, self._rest_s = _FIRST_STEP, 0.0
        self._failed_through: Version = 0
        """The end of the last step that failed, until the lane is past it."""
        self._moved_at = math.inf
        self._doing = self._failure = ""
        self._collected: tuple[Version, float] = (0, -math.inf)
        """A mark that the journal did not reach back to, and when."""
        self._ahead: asyncio.Task[None] | None = None

    def trouble(self) -> str:
        """Why its mark stands still, if it does."""
        if (still_s := clock.now() - self._moved_at) < _STUCK_S:
            return ""
        failure = self._failure and f", and last failed with: {self._failure}"
        return f"{self.name} has stood at {show(self._mark)} for {still_s:.0f} s. It is {self._doing}{failure}"

    async def run(self) -> None:
        self._moved_at, self._doing, self._failure = clock.now(), "reading its mark", ""
        try:
            await repeat(self.name, self._attempt, 0.1)
        finally:
            self._moved_at = math.inf
            self._stop_going_ahead()

    async def _attempt(self) -> None:
        """Returns when the lane must start again from its stored mark."""
        site, rows, lane = self._site, self._rows, self.lane
        await asyncio.sleep(self._rest_s)
        try:
            record = await watch.admitted(site, site.stores.cells[self._shard])
            self._mark = record.marks[lane][self._slice]
            if self._mark != self._collected[0] or clock.now() - self._collected[1] > _REREAD_S:
                try:
                    return await self._follow(record.incarnation(lane))
                except Collected:
                    self._collected = self._mark, clock.now()
            self._stop_going_ahead()
            self._doing = "making or waiting for a full copy"
            if self._slice == 0 or (await rows.marks())[lane][0] >= site.journal.tip.start:
                await self._full_copy(site, lane, self._shard, self._slice)
        except FAULTS as error:
            self._failure, self._rest_s = str(error) or repr(error), min(2 * self._rest_s + PACE_S, _MOST_REST_S)
            raise

    async def _follow(self, incarnation: str) -> None:
        site, lane = self._site, self.lane
        began, skipped_to = site.journal.tip.last, 0
        waiting: list[Intent] = []
        async for batch in self._feed.follow(self._mark, self._part):
            required = batch.state.sites[site.name].required.get(lane, 0) if batch.state else 0
            if self._mark < required and lane in site.stores.bodies:
                await self._rows.rewind(lane, 0)  # Findings that stood for what it lacks were ended without it.
                return
            waiting = sorted({i.version: i for i in waiting + self._concerns(batch, began)}.values(), key=_version)
            # What lies above an open intent cannot be stored as done. In a backlog, the fate is on the next pages.
            overdue = batch.elapsed_ms and _age_s(site, batch) > _OVERDUE_S and len(waiting) < _MOST_PUT_OFF
            due = bisect_right(waiting, batch.through, key=_version) if overdue else len(waiting)
            while True:
                if _yields_to_failover(site, lane):
                    self._doing = "leaving its work to the failover"
                    await site.journal.changed.until(lambda: not _yields_to_failover(site, lane), 3600)
                    return
                size = min(due, self._step)
                step, waiting, due = waiting[:size], waiting[size:], due - size
                late = await self._take_step(batch, step) > BACKLOG and _age_s(site, batch) > _OVERDUE_S
                if late and lane == "rows" and self._slice == 0 and batch.since >= skipped_to:
                    # Copying is several times quicker. The stream would stay behind, bringing rows that are here.
                    skipped_to = site.journal.tip.last
                    site.tasks.spawn(self._rows.follow(site.peer.rows[self._shard], from_now=True))
                done = waiting[0].version - 1 if waiting else batch.through
                if not await self._advance(min(batch.through, done), incarnation):
                    return
                if not due:
                    break
            self._doing = "waiting for the journal to say how the next write ended"

    def _concerns(self, batch: Batch, began: Version) -> list[Intent]:
        """The writes that this lane does in steps."""
        if self.lane in ("tombstones", "cache"):
            return []
        if self.lane == "rows":
            return batch.committed
        intents = [intent for intent in batch.committed if intent.body and intent.body.store == self.lane]
        if (state := self._site.journal.state).writer != self._site.name:
            return intents
        # The guard stored these here before it committed. If the store goes back, the lane begins again.
        # The state may be older than the batch, so it speaks only for its own epoch.
        return [intent for intent in intents if intent.version < began or epoch_of(intent.version) != state.epoch]

    async def _advance(self, to: Version, incarnation: str) -> bool:
        if to > self._mark:
            if not await self._rows.advance(self.lane, self._slice, self._mark, to, incarnation):
                return False
            self._mark, self._moved_at, self._failure, self._rest_s = to, clock.now(), "", self._rest_s / 2
        return True

    async def _take_step(self, batch: Batch, step: list[Intent]) -> int:
        """Returns how many writes it had to copy."""
        site = self._site
        if batch.transactions and self.lane in ("tombstones", "rows"):  # Either mark vouches for them.
            self._doing = "applying transactions of adopted tables"
            await ensure(site, "rows", await apply_transactions(site, batch.transactions), PACE_S)
            batch.transactions = []
        if self.lane == "tombstones":
            self._doing = "applying deletes and losses"
            await apply_tombstones(site.stores, batch)
        elif self.lane == "cache":
            self._doing = "evicting keys as their rows arrive"
            await _evict_on_arrival(site, batch.committed if site.stores.caches else [])
        if not step:
            return 0
        first = f"{step[0].key[0]} {step[0].key[1]!r} at {show(step[0].version)}"
        self._doing = f"checking or copying {first}" + (f" and {len(step) - 1:,} more" if step[1:] else "")
        began = clock.now()
        try:
            copied = await self._ensure(batch, step)
        except FAULTS:
            self._step, self._failed_through = max(1, len(step) // _SHRINKING), step[-1].version
            if len(step) == 1 and not self._ahead and clock.now() - self._moved_at > _STUCK_S:
                work = partial(self._go_ahead, step[0].version)
                self._ahead = site.tasks.spawn(repeat(f"copying ahead of {self.name}", work, _MOST_REST_S))
            raise
        if 0 < self._failed_through <= step[-1].version:
            self._step, self._failed_through = max(self._step, _FIRST_STEP), 0
        elif len(step) == self._step:
            timely = int(len(step) * _STEP_S / max(clock.now() - began, PACE_S))
            self._step = min(max(timely, _SLOW_STEP), 2 * self._step, _MOST_STEP)
        self._stop_going_ahead()
        return copied

    async def _ensure(self, batch: Batch, intents: Sequence[Intent]) -> int:
        assert self.lane in ("rows", "content", "blobs")
        overdue_at = clock.now() + _OVERDUE_S - _age_s(self._site, batch)
        return await ensure(self._site, self.lane, intents, PACE_S, overdue_at=overdue_at)

    async def _go_ahead(self, past: Version) -> None:
        """Copy what comes after a write that keeps failing. The mark cannot follow, so the lane checks it all later."""
        site = self._site

        async def copy(batch: Batch, intents: Sequence[Intent], size: int) -> None:
            for part in batches(intents, size):
                if site.journal.state.writer == site.name:
                    return
                try:
                    await self._ensure(batch, part)
                except FAULTS:
                    await asyncio.sleep(_MOST_REST_S)
                    if len(part) > 1:
                        await copy(batch, part, math.ceil(len(part) / _SHRINKING))

        async for batch in site.journal.follow(ledger := Ledger(past), pace_s=10 * PACE_S):
            await copy(batch, self._concerns(self._feed.split(batch, ledger)[self._part], 0), _MOST_STEP)

    def _stop_going_ahead(self) -> None:
        if self._ahead:
            self._ahead.cancel()
            self._ahead = None


def _version(intent: Intent) -> Version:
    return intent.version


def _yields_to_failover(site: Site, lane: Lane) -> bool:
    """The promotion and the report do this work and move the marks. Doing it beside them would only slow them."""
    state = site.journal.state
    return bool(
        state.writer == site.name and state.failover and (lane in site.stores.bodies or not state.failover.promoted)
    )


def _age_s(site: Site, batch: Batch) -> float:
    return (site.journal.tip.elapsed_ms - batch.elapsed_ms) / 1000


async def _evict_on_arrival(site: Site, waiting: list[Intent]) -> None:
    """An entry evicted before its new row is here would only be filled again from the old one."""
    while waiting:
        began, handled = clock.now(), site.journal.state.sites[site.name].marks.get("rows", 0)
        held = await site.stores.holds(objects_of(waiting)) | {i.version for i in waiting if i.version <= handled}
        await _evict(site, objects_of([intent for intent in waiting if intent.version in held]))
        if waiting := [intent for intent in waiting if intent.version not in held]:
            await asyncio.sleep(rest_s(len(waiting), began, 4 * PACE_S))


async def _evict(site: Site, objects: list[ObjectId]) -> None:
    """One dead node must not hold up the others' evictions, so readers are told to pass it over until it is emptied."""
    failed: set[str] = set()
    await site.stores.evict(objects, failed)
    if failed:
        others = [cache for index, cache in enumerate(site.stores.caches) if cache_name(index) not in failed]
        answers = await asyncio.gather(*(cache.get([]) for cache in others), return_exceptions=True)
        if all(isinstance(answer, BaseException) for answer in answers):
            raise StoreError("no cache node answers")
        versions = await together(site.journal.amend(Distrust(site.name, name)) for name in sorted(failed))
        await site.journal.await_cleared(max(versions), site.journal.state.voters, 5.0)


async def run_cache_node(site: Site, index: int) -> None:
    """Keep one cache node's own mark moving: readers trust the node only while it has caught up with the deletes."""
    cache, journal = site.stores.caches[index], site.journal

    def applied() -> Version:
        return journal.state.sites[site.name].marks.get("tombstones", 0)

    def void_before() -> Version:
        required = journal.state.sites[site.name].required.get(cache_name(index), 0)
        return max(required, journal.tip.start, *(below for _, below in journal.state.voids))

    mark, _ = await cache.get([])
    began = journal.tip.last
    if mark >= void_before():
        with contextlib.suppress(Collected):
            async for batch in journal.follow(ledger := Ledger(mark), pace_s=PACE_S):
                # Evicting before the tombstone is in the database would let a reader put the old row back.
                await journal.changed.until(lambda: applied() >= ledger.read, 3600)
                required = batch.state.sites[site.name].required if batch.state else {}
                if mark < max(void_before(), required.get(cache_name(index), 0)) or applied() < ledger.read:
                    return
                # A node that was out of the configuration has missed edits too.
                objects = evictions_of(batch) + objects_of([i for i in batch.committed if i.version <= began])
                await cache.evict([o for o in objects if index in site.stores.cache_homes(o[0])])
                if not await cache.advance(mark, batch.through):
                    return
                mark = max(mark, batch.through)
    elif (now_applied := applied()) >= void_before():
        await cache.reset(now_applied)
