"""The write path: the intent is made safe; then the body; then the row; then the cache and the outcome.

Until its outcome is safe, only this site knows that a write has committed, and a restore could leave no trace of it. So
a write is acknowledged only if the journal's safe outcome is the database's verdict. Otherwise its answer is "unknown".
An early put need not wait for that, since a recovery would apply it: see `protocol/early.py`.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Sequence
from functools import partial

from msgspec import Struct
from msgspec.structs import replace
from prometheus_client import Histogram

from siteswitch.guard.errors import ConditionFailed, Missing, NotFound, OutcomeUnknown, Overtaken, Refused, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.read.collected import expect_known
from siteswitch.guard.read.lost import LOST, is_resend
from siteswitch.guard.write.admission import Admission
from siteswitch.guard.write.bars import Bars, expect_no_bar
from siteswitch.guard.write.evictions import Evictions
from siteswitch.guard.write.parcels import Packer
from siteswitch.guard.write.resends import complete_first_try, first_try_stands, is_repair, judge_lost_tries
from siteswitch.guard.write.unseen import expect_no_unseen_try, safe_condition
from siteswitch.network.calls import Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.early import is_early
from siteswitch.protocol.journal import STORES, UNCONFIRMED, Carriage, Fate, Intent, State
from siteswitch.protocol.keys import TRIAL, Condition, Head, Key, Link, Result, Verdict, Write, key_hash, no_head
from siteswitch.protocol.objects import date_of, record_of
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.capacity import Booking
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.lost_keys import Current, read_current
from siteswitch.site.wholeness import links_to_losses
from siteswitch.stores.base import Busy, Floors, NodeSilent, NotSent, ObjectId, Rows, StoreError
from siteswitch.stores.sharded import Stores

_MAX_IN_FLIGHT = 5_000
FENCED_S = 2.0
_CLEARED_S = 8.0
_SAFE_REFUSAL_S = 4.0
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
_STAGES = {stage: _STAGE_SECONDS.labels(stage) for stage in ("intent", *STORES, "outcome", "readers")}


def _time(stage: str, since: float) -> float:
    _STAGES[stage].observe((now := clock.now()) - since)
    return now


class Receipt(Struct, frozen=True):
    version: Version
    created: bool = False
    carried: bool = False
    """Its data is in the journal, so a failover will not lose it."""
    bare: bool = False
    """A failover may lose it. Neither is true of a resend."""
    late: bool = False
    """It is bare because its parcel was not safe in time. That may yet arrive."""


def _row_bytes(write: Write) -> int:
    """A call has at most 50 clients' writes, for which the database locks single keys. It splits a call of replays."""
    return max(len(write.revision.data), 0 if write.origin else (1 << 20) // 50 + 1)


def _rests_on_the_head(delete: Write, verdict: Verdict) -> bool:
    """Whether a lost write of the key could change the verdict. None can make a key that exists absent."""
    if not (delete.revision.deleted and delete.condition) or verdict.result in (Result.DUPLICATE, Result.FENCED):
        return False
    return not is_repair(delete) and (bool(delete.condition.one_of) or not verdict.committed)


async def _current(stores: Stores, shard: int, keys: list[Key]) -> list[Current]:
    return [await read_current(stores, shard, keys)] * len(keys)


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
        self.packer = Packer(site)
        self._in_flight = 0
        self._commits = [
            Batcher(site.tasks, partial(self._commit, rows), at_once=3, size=100, apart_s=0.004, weigh=_row_bytes)
            for rows in site.stores.rows
        ]
        # A write whose key another commit has waits apart, so that it holds up none but its like.
        self._contended = [
            Batcher(site.tasks, partial(self._commit, rows, patient=True), at_once=1, size=100, weigh=_row_bytes)
            for rows in site.stores.rows
        ]
        self.bars = Bars(site, lease.holder, self._contended)
        self._looks = [Batcher(site.tasks, partial(_heads, rows), at_once=2) for rows in site.stores.rows]
        self._currents = [
            Batcher(site.tasks, partial(_current, site.stores, cell.index), at_once=2) for cell in site.stores.cells
        ]
        self._holds = [Batcher(site.tasks, partial(_holds, rows), at_once=2) for rows in site.stores.rows]
        caches = [Evictions(site, lease, index, _CLEARED_S) for index in range(len(site.stores.caches))]
        self._evictions = [Batcher(site.tasks, cache.evict, at_once=64) for cache in caches]

    async def write(
        self, write: Write, body: Payload | None = None, links: Sequence[Key] = (), *, carry: bool = False
    ) -> Receipt:
        """The revision's version is filled in here, and so are its links if their keys are given."""
        if self._in_flight >= _MAX_IN_FLIGHT:
            raise Unavailable("Too many writes are waiting.")
        self._in_flight += 1
        try:
            retry_until = None
            while (outcome := await self._attempt(write, body, links, carry)) is None:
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

    async def earlier_try(self, put: Write) -> Receipt | None:
        """The answer for a resend that can no longer be made. None if no try of it has taken effect."""
        settled = self._holder.settled
        try:
            verdict = await self._preview(replace(put, condition=Condition(one_of=())))
        except (ConditionFailed, NotFound):
            first = await judge_lost_tries(self._stores, put, 0)
            return Receipt(first) if first else None
        receipt = await self._repeat_answer(put, verdict.version, verdict.version, settled)
        return receipt if await first_try_stands(self._stores, put) else None

    async def _is_worth_a_try(self, key: Key) -> bool:
        """Each try stores the body again, which would swamp its store while the database is being checked."""
        if not (state := self._holder.state) or state.writer != self._site.name:
            return True
        try:
            return self._is_current(key, (await self._head(key))[0])
        except StoreError:
            return False

    async def _attempt(self, write: Write, body: Payload | None, links: Sequence[Key], carry: bool) -> Receipt | None:
        """None if the database was fenced, a node froze or a put was in the way. The write may be tried again."""
        limiters, named = self._stores.cell(write.revision.key).limiters, write.revision.body
        needed = {store: limiters[store].capacity for store in ((named.store, "rows") if named else ("rows",))}
        for store, capacity in needed.items():
            if why := capacity.refusal():
                raise Unavailable(f"This site's {store} store {why}.")
        booked = {store: capacity.book() for store, capacity in needed.items()}
        try:
            return await self._go(write, body, links, carry, booked)
        finally:
            for store, capacity in needed.items():
                capacity.end(booked[store])

    async def _go(
        self, write: Write, body: Payload | None, links: Sequence[Key], carry: bool, booked: dict[str, Booking]
    ) -> Receipt | None:
        key, deleted = write.revision.key, write.revision.deleted
        intent = Intent(
            key, 0, deleted, write.revision.body, write.request, origin=write.origin, sealed_actor=write.sealed_actor
        )
        intent = replace(intent, passed_over=write.passed_over, basis=write.basis) if write.basis else intent
        if listed := links or [link.key for link in write.revision.links]:
            intent = replace(intent, lists=tuple(sorted(set(map(key_hash, listed)))))
        settled, sent = self._holder.settled, write
        if deleted:
            # A failover applies a delete that is not known to be refused, so a hopeless one stays out of the journal.
            verdict = await self._preview(write)
            if verdict.result == Result.DUPLICATE:
                return await self._repeat_answer(write, verdict.version, verdict.version, settled)
            write = await self._with_basis(write, verdict.version)
            intent = replace(intent, expected=write.basis, basis=max([write.basis, *write.waived]))
        began = clock.now()
        if carriage := await self.packer.wish(write, self._holder.state) if carry else Carriage.BARE:
            intent = replace(intent, carriage=carriage)
        if (numbered := await self.admission.intend(intent)) is None:
            return None
        version = numbered.version
        try:
            write = await self._dated(write, numbered.at) if write.dated else write
            pinned, carriage = await self._ship(write, version, body, links) if carriage else (write, carriage)
            began = _time("intent", began)
            state = await self._state_at(version) if write.request or write.condition else None
            await self._expect_known(write)
            safe = await safe_condition(self._stores, sent, state)
            pinned = replace(pinned, condition=safe) if safe else pinned
            stored = await self._store_parts(pinned, sent, version, body, () if intent.carriage else links, booked)
        except asyncio.CancelledError:
            self.admission.settle(version, Fate.REFUSED)
            raise
        except Exception as error:
            await self._refuse(version, intent)
            if isinstance(error, NodeSilent):
                return None  # Under a new version, the body has a name that the frozen node cannot touch.
            if isinstance(error, Busy) and intent.body:
                raise Unavailable(f"This site's {intent.body.store} store is overloaded.") from error
            if isinstance(error, StoreError):
                raise Unavailable("A store at this site does not answer.") from error
            raise
        began = _time(intent.body.store, began) if intent.body else began
        try:
            (capacity := (cell := self._stores.cell(key)).limiters["rows"].capacity).sent(booked["rows"])
            # No call is ever repeated, so a write that is `CONTENDED` has not been judged.
            if (verdict := await self._commits[cell.index].submit(stored)).result == Result.CONTENDED:
                verdict = await self._contended[cell.index].submit(stored)
            capacity.end(booked["rows"], answered=True)
        except NotSent as error:
            await self._refuse(version, intent)
            raise _refusal(Result.FENCED) from error
        except StoreError as error:
            self.admission.settle(version, Fate.UNKNOWN)
            raise OutcomeUnknown("The database did not say whether the write was committed.") from error
        if verdict.committed:
            _time("rows", began)
            confirmed = self.admission.confirm(version, Fate.COMMITTED)
            await self._acknowledge(write, version, None if is_early(carriage, verdict) else confirmed)
            carried = carriage >= Carriage.CARRIED
            return Receipt(version, verdict.result == Result.CREATED, carried, not carried, carriage == Carriage.SENT)
        await self._refuse(version, intent)
        expect_no_bar(verdict)
        if verdict.result == Result.DUPLICATE:
            if again := await self._complete(write, body):
                return await self._attempt(again, body, links, carry)
            first = await self._earlier_replay(write) if verdict.version == UNCONFIRMED else verdict.version
            return await self._repeat_answer(write, max(version, first), first, settled)
        expect_no_unseen_try(sent, verdict, state)
        if verdict.result == Result.CONDITION_FAILED and (
            first := await judge_lost_tries(self._stores, write, verdict.version)
        ):
            return Receipt(first)
        if verdict.result != Result.FENCED:
            raise _refusal(verdict.result)
        return None

    async def _dated(self, put: Write, at: int) -> Write:
        """A file's date never goes back, or a client that holds the bytes which a put replaced would keep them.

        Puts that race are dated by one clock, in the order of their versions. Only what the key had before they were
        admitted can be dated later, by an earlier scribe or an adopted bucket, and each of them sees that.
        """
        if not (record := record_of(put.revision)):
            return put
        least = date_of(await self._stores.newest(put.revision.key))
        if put.basis:  # A repair puts older bytes back, so it needs a later date, and not one ahead of the clock.
            if least == at:
                await asyncio.sleep(1)
                raise NodeSilent("the file has been written within this second")
            least += 1
        return replace(put, revision=replace(put.revision, data=replace(record, modified=max(at, least)).data()))

    async def _ship(
        self, put: Write, version: Version, body: Payload | None, links: Sequence[Key]
    ) -> tuple[Write, Carriage]:
        """Returns once the intent is safe, with the put as its parcel has it."""
        if links:
            pins = await self._pin(links, await together(map(self._head, links)))
            put = replace(put, revision=replace(put.revision, links=pins))
        recent = [link.version for link in put.revision.links if link.version > self._holder.settled]
        if (carriage := await self.admission.ship(version, self.packer.pack(put, version, body), recent)) is None:
            raise NodeSilent("the scribe did not say that the intent is safe")
        return put, carriage

    async def _state_at(self, version: Version) -> State:
        """A write may be admitted under a failover that this process has yet to hear of."""
        holder, epoch = self._holder, epoch_of(version)
        if not await self.lease.changed.until(lambda: holder.state and holder.state.epoch >= epoch, FENCED_S):
            raise Unavailable("This process has not heard from the journal's keepers.")
        assert holder.state
        return holder.state

    async def _expect_known(self, write: Write) -> None:
        """A client's condition is not judged on a key that may only look absent. See `collected.py`."""
        if self._holder.may_lack_revisions and write.condition and not is_repair(write):
            key = write.revision.key
            await expect_known(self._stores, self._holder, (await self._head(key))[1] or no_head(key))

    async def _earlier_replay(self, write: Write) -> Version:
        """A presumed write is confirmed to no client. But its repair must learn that it has been replayed already.

        That replay may itself be presumed, so only its row shows that it committed. A presumed delete is applied.
        """
        if write.origin and write.request:
            key, rows = write.revision.key, self._stores.shard(write.revision.key)
            with contextlib.suppress(StoreError):
                made = (await rows.remembered([write.request])).get(write.request)
                if made and (head := (await self._stores.heads([key])).get(key)) and head.version >= made:
                    if not write.revision.deleted and not await rows.sizes([made]):
                        raise _refusal(Result.CONDITION_FAILED)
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
            cell, state = self._stores.cell(write.revision.key), self._holder.state
            await self._expect_known(write)
            verdict = await cell.rows.preview(write, self.floors(cell.index))
            if verdict.committed and (safe := await safe_condition(self._stores, write, state)):
                verdict = await cell.rows.preview(replace(write, condition=safe), self.floors(cell.index))
            if _rests_on_the_head(write, verdict):
                await self._expect_not_lost(write, await self._currents[cell.index].submit(write.revision.key))
        except StoreError as error:
            raise _refusal(Result.FENCED) from error
        expect_no_bar(verdict)
        expect_no_unseen_try(write, verdict, state)
        if verdict.result in _REFUSALS:
            raise _refusal(verdict.result)
        return verdict

    async def _with_basis(self, delete: Write, head: Version) -> Write:
        """A client's delete that names the head removes that version, and any write that is lost already."""
        if delete.basis or not (delete.condition and delete.condition.one_of):
            return delete
        try:
            lost = await self._stores.shard(delete.revision.key).losses_above([(delete.revision.key, head)])
        except StoreError as error:
            raise _refusal(Result.FENCED) from error
        return replace(delete, basis=head, waived=tuple(loss.intent.version for loss in lost))

    async def _store_parts(
        self,
        write: Write,
        sent: Write,
        version: Version,
        body: Payload | None,
        links: Sequence[Key],
        booked: dict[str, Booking],
    ) -> Write:
        revision = replace(write.revision, version=version, conditional=write.condition is not None)
        looks = [self._head(key) for key in links]  # They are answered while the body is being stored.
        try:
            if await self._is_bound_to_fail(write, sent):
                # Nothing is stored for it. The database still gives the verdict, but can no longer let it commit.
                return replace(write, revision=replace(revision, data=b""), condition=Condition(one_of=()))
            if body is not None and revision.body:
                cell = self._stores.cell(revision.key)
                limiter = cell.limiters[revision.body.store]
                limiter.capacity.sent(booked[revision.body.store], body.size)
                with self.admission.storing(version, body.size):
                    async with contextlib.nullcontext() if write.origin else limiter.congestion.turn(body.size):
                        await cell.bodies[revision.body.store].put((revision.key, version), body)
                limiter.capacity.end(booked[revision.body.store], answered=True)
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

    async def _is_bound_to_fail(self, write: Write, sent: Write) -> bool:
        """A repair's writes are not asked about, since they come by the thousand and seldom fail. Nor is a trial,
        which must go the whole way. A lost key's head settles no condition that was `sent`, so that raises."""
        if write.condition is None or write.revision.deleted or write.origin or write.request == TRIAL:
            return False
        cell = self._stores.cell(key := write.revision.key)
        known = self.floors(cell.index)
        capacity = cell.limiters["rows"].capacity
        capacity.sent(look := capacity.book())
        try:
            current = await self._currents[cell.index].submit(key)
        finally:
            capacity.end(look)
        if not self._is_current(key, current.floors, known):
            raise NodeSilent("the database may not have been given every loss")
        await self._expect_not_lost(sent, current)
        return not write.condition.holds(current.heads.get(key))

    async def _expect_not_lost(self, sent: Write, current: Current) -> None:
        """A lost key's head settles no condition of a client's."""
        key = sent.revision.key
        lost = current.lost.get(key) if sent.condition and not (is_repair(sent) or sent.knows_losses) else None
        if lost and not await is_resend(self._stores.shard(key), sent, lost):
            expect_no_unseen_try(sent, Verdict(Result.CONDITION_FAILED), self._holder.state)
            raise Missing(LOST)

    async def _commit(self, rows: Rows, writes: list[Write], *, patient: bool = False) -> list[Verdict]:
        if self._holder.state is None:  # Without the floors, a database that has gone backwards would pass.
            return [Verdict(Result.FENCED)] * len(writes)
        floors = self.floors(self._stores.shard_index(writes[0].revision.key))
        return await rows.commit(writes, floors, patient=patient)

    async def _refuse(self, version: Version, intent: Intent) -> None:
        if intent.carriage == Carriage.EARLY:
            if not await self.admission.revoke(version):
                raise OutcomeUnknown("The write failed here, but a failover may still apply it.")
            return
        self.admission.settle(version, Fate.REFUSED)
        if intent.deleted:
            await self.lease.changed.until(lambda: version in self._holder.fates, _SAFE_REFUSAL_S)
            state = self._holder.state
            # What a site has recorded alone, the other two places do not know.
            shared = state and not state.alone and self._holder.safe >= state.opened
            if not shared or self._holder.fates.get(version) != Fate.REFUSED:
                raise OutcomeUnknown("The delete failed here, but a failover may still apply it.")

    async def _repeat_answer(self, resend: Write, version: Version, answer: Version, settled: Version) -> Receipt:
        """A resend waits for the outcome of the commit that it met, which may be a replay under a later version."""
        assert resend.request
        if answer == UNCONFIRMED:
            raise OutcomeUnknown("Since a failover or a restore, nothing can say how the first try ended.")
        try:
            made = (await self._stores.shard(resend.revision.key).remembered([resend.request])).get(resend.request)
        except StoreError as error:
            raise OutcomeUnknown("An earlier try was committed, but the database no longer answers.") from error
        if not made:
            raise OutcomeUnknown("An earlier try was committed, but has been set aside since. Send it again.")
        await self._acknowledge(
            resend, version, self.admission.confirm(made, Fate.COMMITTED) if made > settled else None
        )
        return Receipt(answer)

    async def acknowledge_delete(self, version: Version, timeout_s: float) -> None:
        """Every commit that has attempted a delete ends here. Once this returns, the journal is in a
        second place up to that version, and no reader is unaware of a delete in it. It may raise `Unreachable`."""
        if (state := self._holder.state) and state.alone:
            raise OutcomeUnknown("This site writes alone, and confirms no delete until a second place is back.")
        await self.lease.await_readers(max(version, state.opened if state else 0), timeout_s)

    async def _acknowledge(self, write: Write, version: Version, confirmed: Awaitable[bool] | None) -> None:
        """Returns once no reader can miss the write, and its commit is `confirmed`. The two go on side by side."""
        key, began = write.revision.key, clock.now()
        try:
            await together(self._evictions[index].submit((key, version)) for index in self._stores.cache_homes(key))
            if not write.revision.deleted:
                await self.lease.cover_other_caches(version, _CLEARED_S)
                if not write.origin:
                    await self.lease.outlast_old_writer(version)
            else:
                await self.acknowledge_delete(version, _CLEARED_S)
        except Unreachable as error:
            raise OutcomeUnknown("The write was committed, but some readers may not know of it yet.") from error
        began = _time("readers" if write.revision.deleted else "cache", began)
        if confirmed and not await confirmed:
            raise OutcomeUnknown(
                "The write was committed here, but the journal does not confirm it, so it may be lost."
            )
        _time("outcome", began)
