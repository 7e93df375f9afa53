"""The write path: the intent is made safe; then the body; then the row; then the cache; then the acknowledgement."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

from msgspec import Struct
from msgspec.structs import replace
from prometheus_client import Histogram

from siteswitch.guard.admission import Admission
from siteswitch.guard.errors import ConditionFailed, NotFound, OutcomeUnknown, Overtaken, Refused, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.resends import complete_first_try, expect_no_replay
from siteswitch.network.calls import Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.journal import STORES, UNCONFIRMED, Fate, Intent
from siteswitch.protocol.keys import TRIAL, Condition, Head, Key, Link, Result, Verdict, Write
from siteswitch.protocol.messages.scribes import Confirm, Distrust
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Floors, NodeSilent, NotSent, ObjectId, Rows, StoreError
from siteswitch.stores.sharded import cache_name
from siteswitch.stores.wholeness import links_to_losses

_MAX_IN_FLIGHT = 5_000
FENCED_S = 2.0
_CLEARED_S = 8.0
_CONFIRMED_S = 10.0
"""Long enough for a site's only scribe to be restarted."""
_SAFE_REFUSAL_S = 4.0
_CACHE_REST_S = 1.0
_REFUSALS: dict[Result, tuple[type[Refused], str]] = {
    Result.CONDITION_FAILED: (ConditionFailed, "The condition does not hold."),
    Result.NOT_FOUND: (NotFound, "There is nothing to delete."),
    Result.OVERTAKEN: (Overtaken, "Another write to this key came first. Try again."),
    Result.FENCED: (Unavailable, "This site's database takes no writes just now."),
}

_STAGE_SECONDS = Histogram(
    "siteswitch_write_stage_seconds",
    "How long each stage of a write takes.",
    ["stage"],
    buckets=(0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.3, 0.5, 1, 5),
)
_STAGES = {stage: _STAGE_SECONDS.labels(stage) for stage in ("intent", *STORES, "readers")}


def _time(stage: str, since: float) -> float:
    _STAGES[stage].observe((now := clock.now()) - since)
    return now


class Receipt(Struct, frozen=True):
    version: Version
    created: bool = False


def _row_bytes(write: Write) -> int:
    return len(write.revision.data)


async def _heads(rows: Rows, keys: list[Key]) -> list[tuple[Floors, Head | None]]:
    floors, heads = await rows.heads(list(dict.fromkeys(keys)))
    return [(floors, heads.get(key)) for key in keys]


async def _holds(rows: Rows, objects: list[ObjectId]) -> list[bool]:
    durable = await rows.holds(list(dict.fromkeys(objects)))
    return [version in durable for _, version in objects]


def _refusal(result: Result) -> Refused:
    kind, message = _REFUSALS[result]
    return kind(message)


class Writer:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._stores, self.lease, self._holder = site, site.stores, lease, lease.holder
        self.admission = Admission(site, lease)
        self._in_flight = 0
        self._commits = [
            Batcher(site.tasks, partial(self._commit, rows), at_once=3, size=100, apart_s=0.004, weigh=_row_bytes)
            for rows in site.stores.rows
        ]
        self._looks = [Batcher(site.tasks, partial(_heads, rows), at_once=2) for rows in site.stores.rows]
        self._holds = [Batcher(site.tasks, partial(_holds, rows), at_once=2) for rows in site.stores.rows]
        caches = range(len(site.stores.caches))
        self._evictions = [Batcher(site.tasks, partial(self._evict, index), at_once=64) for index in caches]
        self._cache_breakers = [Breaker(_CACHE_REST_S, _CACHE_REST_S) for _ in caches]

    async def write(self, write: Write, body: Payload | None = None, links: Sequence[Key] = ()) -> Receipt:
        """The revision's version is filled in here, and so are its links if their keys are given."""
        if self._in_flight >= _MAX_IN_FLIGHT:
            raise Unavailable("Too many writes are waiting.")
        self._in_flight += 1
        try:
            retry_until = None
            while (outcome := await self._attempt(write, body, links)) is None:
                retry_until = retry_until or clock.now() + FENCED_S
                while True:
                    if clock.now() > retry_until:
                        raise _refusal(Result.FENCED)
                    await asyncio.sleep(0.02)
                    if await self._is_worth_a_try(write.revision.key):
                        break
            return outcome
        finally:
            self._in_flight -= 1

    async def _is_worth_a_try(self, key: Key) -> bool:
        """Each try stores the body again, which would swamp its store while the database is being checked."""
        if not (state := self._holder.state) or state.writer != self._site.name:
            return True
        try:
            return self._is_current(key, (await self._head(key))[0])
        except StoreError:
            return False

    async def _attempt(self, write: Write, body: Payload | None, links: Sequence[Key]) -> Receipt | None:
        """None if the database was fenced or a node froze: the write is refused so far, and may be tried again."""
        key, deleted = write.revision.key, write.revision.deleted
        intent = Intent(
            key, 0, deleted, write.revision.body, write.request, origin=write.origin, passed_over=write.passed_over
        )
        limiters = self._stores.cell(key).limiters
        for store in (intent.body.store, "rows") if intent.body else ("rows",):
            if limiters[store].is_jammed:
                raise Unavailable(f"This site's {store} store is overloaded or does not answer.")
        if deleted:
            # A failover applies a delete that is not known to be refused, so a hopeless one stays out of the journal.
            verdict = await self._preview(write)
            if verdict.result == Result.DUPLICATE:
                return await self._acknowledge(write, verdict.version, Receipt(verdict.version))
            intent = replace(intent, expected=max(write.condition.one_of or [0]) if write.condition else 0)
        began = clock.now()
        version = await self.admission.intend(intent)
        began = _time("intent", began)
        try:
            stored = await self._store_parts(write, version, body, links)
        except BaseException as error:
            self.admission.settle(version, Fate.REFUSED)
            if isinstance(error, NodeSilent):
                return None  # Under a new version, the body has a name that the frozen node cannot touch.
            if isinstance(error, StoreError):
                raise Unavailable("A store at this site does not answer.") from error
            raise
        began = _time(intent.body.store, began) if intent.body else began
        try:
            with limiters["rows"].live():
                verdict = await self._commits[self._stores.shard_index(key)].submit(stored)
        except NotSent as error:
            await self._refuse(version, deleted)
            raise _refusal(Result.FENCED) from error
        except StoreError as error:
            self.admission.settle(version, Fate.UNKNOWN)
            raise OutcomeUnknown("The database did not say whether the write was committed.") from error
        if verdict.committed:
            self.admission.settle(version, Fate.COMMITTED)
            began = _time("rows", began)
            receipt = await self._acknowledge(write, version, Receipt(version, verdict.result == Result.CREATED))
            _time("readers" if deleted else "cache", began)
            return receipt
        await self._refuse(version, deleted)
        if verdict.result == Result.DUPLICATE:
            if not deleted:  # Its first try may have been given up as unanswered, and is acknowledged now.
                self.admission.settle(verdict.version, Fate.COMMITTED)
            if again := await self._complete(write, body):
                return await self._attempt(again, body, links)
            first = await self._earlier_replay(write) if verdict.version == UNCONFIRMED else verdict.version
            return await self._acknowledge(write, max(version, first), Receipt(first))
        if verdict.result == Result.CONDITION_FAILED:
            await expect_no_replay(self._stores, write, verdict.version)
        if verdict.result != Result.FENCED:
            raise _refusal(verdict.result)
        return None

    async def _earlier_replay(self, write: Write) -> Version:
        """A presumed write is confirmed to no client. But its repair must learn that it has been replayed already."""
        if write.origin and write.request:
            key = write.revision.key
            with contextlib.suppress(StoreError):
                made = (await self._stores.shard(key).remembered([write.request])).get(write.request)
                if made and (head := (await self._stores.heads([key])).get(key)) and head.version >= made:
                    return made
        return UNCONFIRMED

    async def _complete(self, resend: Write, body: Payload | None) -> Write | None:
        """A replay that finds its write there already leaves the body to the rest of its repair."""
        if body is None or not resend.revision.body or resend.origin:
            return None
        try:
            return await complete_first_try(self._site, resend, body)
        except StoreError as error:
            raise OutcomeUnknown("An earlier try was committed, but its body could not be checked.") from error

    def floors(self, shard: int = 0) -> Floors:
        return Floors(self._holder.floor, self._holder.rows_floor(shard))

    async def _preview(self, write: Write) -> Verdict:
        await self.admission.expect()
        try:
            cell = self._stores.cell(write.revision.key)
            verdict = await cell.rows.preview(write, self.floors(cell.index))
        except StoreError as error:
            raise _refusal(Result.FENCED) from error
        if verdict.result in _REFUSALS:
            raise _refusal(verdict.result)
        return verdict

    async def _store_parts(self, write: Write, version: Version, body: Payload | None, links: Sequence[Key]) -> Write:
        revision = replace(write.revision, version=version, conditional=write.condition is not None)
        looks = [self._head(key) for key in links]  # They are answered while the body is being stored.
        try:
            if body is not None and await self._is_bound_to_fail(write):
                # Nothing is stored for it. The database still gives the verdict, but can no longer let it commit.
                return replace(write, revision=replace(revision, data=b""), condition=Condition(one_of=()))
            if body is not None and revision.body:
                cell = self._stores.cell(revision.key)
                with cell.limiters[revision.body.store].live(body.size), self.admission.storing(version, body.size):
                    await cell.bodies[revision.body.store].put((revision.key, version), body)
            if links:
                revision = replace(revision, links=await self._pin(links, [await look for look in looks]))
        finally:
            for look in looks:
                look.cancel()
        return replace(write, revision=revision)

    async def _pin(self, keys: Sequence[Key], found: list[tuple[Floors, Head | None]]) -> tuple[Link, ...]:
        """A head above its shard's mark may be a commit that the replica lacks. Were a takeover to undo it, the row
        would ask for a version that no site will ever have."""
        if not all(self._is_current(key, floors) for key, (floors, _) in zip(keys, found, strict=True)):
            found = await together(map(self._whole_head, keys))  # The floors may only have risen since the first look.
        recent = [(head.key, head.version) for floors, head in found if head and head.version > floors.rows]
        if not all(await together(self._holds[self._stores.shard_index(one[0])].submit(one) for one in recent)):
            raise StoreError("a write to a key that it lists has been undone")
        heads = {key: head for key, (_, head) in zip(keys, found, strict=True)}
        versions = {key: head.version for key, head in heads.items() if head and not head.deleted}
        absent = [Link(key, head.version if head else 0) for key, head in heads.items() if key not in versions]
        versions |= {link.key: link.version for link in await links_to_losses(self._stores, absent)}
        return tuple(Link(key, versions.get(key, 0)) for key in keys)

    async def _whole_head(self, key: Key) -> tuple[Floors, Head | None]:
        known = self.floors(self._stores.shard_index(key))
        reached, head = await self._head(key)
        if not self._is_current(key, reached, known):
            raise StoreError("the database of a key that it lists is not whole")
        return reached, head

    def _is_current(self, key: Key, reached: Floors, known: Floors | None = None) -> bool:
        floors = known or self.floors(self._stores.shard_index(key))
        return reached.rows >= floors.rows and reached.tombstones >= floors.tombstones

    def _head(self, key: Key) -> asyncio.Future[tuple[Floors, Head | None]]:
        return self._looks[self._stores.shard_index(key)].submit(key)

    async def _is_bound_to_fail(self, write: Write) -> bool:
        """A repair's writes are not asked about, since they come by the thousand and seldom fail. Nor is a trial,
        which must go the whole way."""
        if write.condition is None or write.origin or write.request == TRIAL:
            return False
        cell = self._stores.cell(write.revision.key)
        with cell.limiters["rows"].live():
            reached, head = await self._head(write.revision.key)
        return self._is_current(write.revision.key, reached) and not write.condition.holds(head)

    async def _commit(self, rows: Rows, writes: list[Write]) -> list[Verdict]:
        if self._holder.state is None:  # Without the floors, a database that has gone backwards would pass.
            return [Verdict(Result.FENCED)] * len(writes)
        return await rows.commit(writes, self.floors(self._stores.shard_index(writes[0].revision.key)))

    async def _refuse(self, version: Version, deleted: bool) -> None:
        self.admission.settle(version, Fate.REFUSED)
        if deleted:
            await self.lease.changed.until(lambda: version in self._holder.fates, _SAFE_REFUSAL_S)
            state = self._holder.state
            # What a site has recorded alone, the other two places do not know.
            shared = state and not state.alone and self._holder.safe >= state.opened
            if not shared or self._holder.fates.get(version) != Fate.REFUSED:
                raise OutcomeUnknown("The delete failed here, but a failover may still apply it.")

    async def _acknowledge(self, write: Write, version: Version, receipt: Receipt) -> Receipt:
        key = write.revision.key
        if receipt.version == UNCONFIRMED:
            raise OutcomeUnknown("Since a failover or a restore, nothing can say how the first try ended.")
        try:
            evictions = [self._evictions[index].submit((key, version)) for index in self._stores.cache_homes(key)]
            await together([*evictions, *([] if write.revision.deleted else [self._leave_trace(receipt.version)])])
            if not write.revision.deleted:
                await self.lease.cover_other_caches(version, _CLEARED_S)
            else:
                if (state := self._holder.state) and state.alone:  # The delete may be known here alone.
                    raise OutcomeUnknown("This site writes alone, and confirms no delete until a second place is back.")
                heard = self.lease.await_readers(max(version, state.opened if state else 0), _CLEARED_S)
                await together([heard, self._confirm(key, receipt.version)])
        except Unreachable as error:
            raise OutcomeUnknown("The write was committed, but some readers may not know of it yet.") from error
        return receipt

    async def _leave_trace(self, put: Version) -> None:
        """Were only the database to know of it, a restore would make it pass for one that never committed."""
        if not await self.admission.leave_receipt(put):
            call = Confirm(self._site.name, put)
            await persist(partial(self._site.journal.amend, call, lambda: self._holder.state), _CONFIRMED_S)

    async def _confirm(self, key: Key, delete: Version) -> None:
        """Until its fate is safe, only the database knows that a delete committed, and a restore would undo it."""
        call = Confirm(self._site.name, delete)
        await persist(partial(self._site.journal.amend, call, lambda: self._holder.state), _CONFIRMED_S)
        try:
            # The scribe may have settled it first, but refused it only if the database had lost it by then.
            head = (await persist(partial(self._stores.heads, [key]), FENCED_S)).get(key)
        except StoreError as error:
            raise OutcomeUnknown("The delete was committed, but the database no longer answers.") from error
        if not head or head.last_delete < delete:
            raise OutcomeUnknown("The database has gone backwards since the delete was committed.")

    async def _evict(self, index: int, objects: list[ObjectId]) -> Sequence[None]:
        """If the node does not answer, every reader is told to pass it over until it has been emptied."""
        if (breaker := self._cache_breakers[index]).allows():
            with contextlib.suppress(StoreError):
                await self._stores.caches[index].evict(objects)
                breaker.succeeded()
                return [None] * len(objects)
            breaker.failed()
        call = Distrust(self._site.name, cache_name(index))
        await self.lease.await_readers(await self._site.journal.amend(call, lambda: self._holder.state), _CLEARED_S)
        return [None] * len(objects)
