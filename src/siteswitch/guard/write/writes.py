"""A write as its caller sees it: admitted, tried until it has an answer, and ended by its deadline.

`protocol/writing.py` has the rules of one try, and `waves.py` takes its steps.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from siteswitch.guard.errors import ConditionFailed, NotFound, OutcomeUnknown, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.admission import Admission
from siteswitch.guard.write.bars import Bars, expect_no_bar
from siteswitch.guard.write.checks import FENCED_S as FENCED_S
from siteswitch.guard.write.checks import Again, Checks, Shadowed, refusal
from siteswitch.guard.write.evictions import Evictions
from siteswitch.guard.write.exposure import Exposure
from siteswitch.guard.write.parcels import Packer
from siteswitch.guard.write.resends import complete_first_try, first_try_stands, judge_lost_tries, may_be_lost
from siteswitch.guard.write.second_copies import SecondCopies
from siteswitch.guard.write.unseen import expect_no_unseen_try
from siteswitch.guard.write.uploads import Upload, Uploads
from siteswitch.guard.write.waves import Job, Waves, time_stage
from siteswitch.network.calls import Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.journal import UNCONFIRMED, Carriage, Fate, Intent
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S, Condition, Key, Result, Write
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.recent_puts import Unread
from siteswitch.protocol.versions import Version
from siteswitch.protocol.writing import Safety, Step, Wait, waits_for
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.capacity import Booking
from siteswitch.site import Site
from siteswitch.stores.base import Busy, Floors, NodeSilent, NotSent, StoreError
from siteswitch.stores.cell import Cell

_MAX_IN_FLIGHT = 5_000
_CLEARED_S = 8.0
_MOST_SHORTFALLS = 2
DEADLINE_S = 20.0
"""Every write has its answer by then. One with a large body gets the time to store it twice as well."""
_WITHDRAWAL_S = 2.0
"""The last of that time is for making a refusal safe."""


class Receipt(Struct, frozen=True):
    version: Version
    created: bool = False
    carried: bool = False
    """Its data is in the journal, so a failover will not lose it."""
    bare: bool = False
    """It is a put that a failover may lose. Of these four, a resend tells only this."""
    late: bool = False
    """It is bare because its parcel was not safe in time. That may yet arrive."""
    forwarded: bool = False
    """It is too large to carry, and the standby has it, so a failover will not lose it."""


class _Course:
    """How far a write has come, which decides what it is told if its time runs out."""

    job: Job | None = None
    """Its latest try, unless that has been withdrawn for another."""
    is_resend = False
    """An earlier try of its request may have committed."""
    doubted: Version = 0
    """This try has seen that its condition may not hold, and has no parcel."""

    not_before = 0
    shortfalls = 0
    """So many tries have not got its data to another place."""

    def __init__(self, has_hung_up: Callable[[], bool] | None, unread: Unread | None, ahead: Upload | None) -> None:
        self.has_hung_up, self.unread, self.ahead = has_hung_up, unread, ahead

    @property
    def may_take_effect(self) -> bool:
        if not (job := self.job):
            return self.is_resend
        return self.is_resend or not job.is_harmless or bool(job.verdict and job.write.request)


class Writer:
    def __init__(self, site: Site, lease: Lease, *, for_clients: bool = False, repairs: bool = False) -> None:
        """A repair's puts are neither forwarded nor refused for being bare. Their data stays where it came from."""
        self._for_clients = for_clients
        self.uploads = Uploads(site, lease.holder)
        self._exposure = Exposure(site, lease.holder, site.config.at_risk_seconds)
        self._site, self._stores, self.lease, self._holder = site, site.stores, lease, lease.holder
        self.admission = Admission(site, lease, repairs=repairs)
        self.packer, self._checks = Packer(site), Checks(site, lease)
        self._in_flight, self._second_copies = 0, SecondCopies(site, lease)
        self._waves = Waves(site, lease, self.admission, self.packer, self._checks, self._evict)
        commits = (partial(self._checks.commit, cell.index, patient=True) for cell in site.stores.cells)
        self.bars = Bars(site, lease.holder, [Batcher(site.tasks, commit, at_once=1, size=50) for commit in commits])
        caches = [Evictions(site, lease, index, _CLEARED_S) for index in range(len(site.stores.caches))]
        self._evictions = [Batcher(site.tasks, cache.evict, at_once=64) for cache in caches]

    def floors(self, shard: int = 0) -> Floors:
        return self._checks.floors(shard)

    async def write(
        self,
        write: Write,
        body: Payload | None = None,
        links: Sequence[Key] = (),
        *,
        carry: bool = False,
        has_hung_up: Callable[[], bool] | None = None,
        unread_since: float | None = None,
        ahead: Upload | None = None,
    ) -> Receipt:
        """The revision's version is filled in here, and so are its links if their keys are given."""
        if self._in_flight >= _MAX_IN_FLIGHT:
            raise Unavailable(f"This process is overloaded: it has {_MAX_IN_FLIGHT} writes in hand.")
        course = _Course(has_hung_up, None if unread_since is None else self.lease.history.unread(unread_since), ahead)
        deadline_s = DEADLINE_S + (2 * body.size / SLOWEST_BYTES_PER_S if body else 0)
        self._in_flight += 1
        try:
            async with asyncio.timeout(deadline_s - _WITHDRAWAL_S) as limit:
                return await self._try_until_answered(course, write, body, links, carry)
        except TimeoutError:
            if not limit.expired():
                raise
        finally:
            self._in_flight -= 1
        if (job := course.job) and course.may_take_effect and job.step != Step.DONE:
            job.ended = asyncio.get_running_loop().create_future()
            await asyncio.wait([job.ended], timeout=_WITHDRAWAL_S)
        if course.may_take_effect:
            raise OutcomeUnknown(f"The write did not end within {deadline_s:.0f} s, and may yet take effect.")
        raise Unavailable(f"The write did not end within {deadline_s:.0f} s, and has been withdrawn.")

    async def earlier_try(self, put: Write) -> Receipt | None:
        """The answer for a resend that can no longer be made. None if no try of it has taken effect."""
        settled = self._holder.settled
        try:
            await self.admission.expect()
            verdict = await self._checks.preview(replace(put, condition=Condition(one_of=())))
        except (ConditionFailed, NotFound):
            first = await judge_lost_tries(self._stores, put, 0)
            return Receipt(first, bare=True) if first else None
        receipt = await self._repeat_answer(put, verdict.version, verdict.version, settled)
        return receipt if await first_try_stands(self._stores, put) else None

    async def _try_until_answered(
        self, course: _Course, write: Write, body: Payload | None, links: Sequence[Key], carry: bool
    ) -> Receipt:
        sent, retry_until = write, 0.0
        while True:
            try:
                if isinstance(answer := await self._try(course, write, body, links, carry), Receipt):
                    return answer
                write = answer
                continue
            except Again as again:
                write, course.job, retry_until = sent, None, retry_until or clock.now() + FENCED_S
                failure, course.not_before = again.at_last(), again.not_before
            while True:
                if clock.now() > retry_until:
                    raise failure
                await asyncio.sleep(0.02)
                if await self._is_worth_a_try(write.revision.key):
                    break

    async def _is_worth_a_try(self, key: Key) -> bool:
        """Each try stores the body again, which would swamp its store while the database is being checked."""
        if not (state := self._holder.state) or state.writer != self._site.name:
            return True
        try:
            return (await self._checks.head(key))[0].reach(self.floors(self._stores.shard_index(key)))
        except StoreError:
            return False

    async def _try(
        self, course: _Course, sent: Write, body: Payload | None, links: Sequence[Key], carry: bool
    ) -> Receipt | Write:
        """The answer, or another write that is to be made in this one's place."""
        write, settled, cell = sent, self._holder.settled, self._stores.cell(sent.revision.key)
        booked, job, upload = dict[str, Booking](), None, None
        try:
            if carry and self._for_clients and not self.packer.is_small(sent):
                _expect_room(cell, sent)
                upload = await self._send_on(course, sent, body)
            if not sent.revision.deleted:
                _expect_room(cell, sent)
            else:
                booked = _book(cell, sent)
                # A failover applies a delete that is not known to be refused, so a hopeless one gets no intent.
                await self.admission.expect()
                verdict = await self._checks.preview(sent)
                if verdict.result == Result.DUPLICATE:
                    course.is_resend = True
                    return await self._repeat_answer(sent, verdict.version, verdict.version, settled)
                write = await self._checks.with_basis(sent, verdict.version)
            carriage, safety = Carriage.CARRIED, Safety.FORWARDED
            if not upload:
                carriage, safety = await self._wish(course, write) if carry else (Carriage.BARE, Safety.IF_IN_TIME)
            if not carriage and safety == Safety.PARCEL:
                return await self._answer_without_a_try(sent)
            made = Job(sent, write, links, carriage, self._holder, safety)
            made.upload = upload
            if course.not_before:
                made.intent = replace(made.intent, at=course.not_before)
            made.cell, made.body, made.has_hung_up, made.unread = cell, body, course.has_hung_up, course.unread
            await self.admission.pass_hold(made.intent)
            # A held put takes no place in a limiter. No store would answer it, so none would be admitted in its stead.
            made.booked = booked = booked or _book(cell, sent)
            self._waves.begin(job := made)
            course.job = job
            await job.ended
        finally:
            if not job:
                for store, booking in booked.items():
                    cell.limiters[store].capacity.end(booking)
            elif job.step != Step.DONE:
                self._waves.give_up(job)
            if upload:
                upload.close()
        if job.fell_short and job.is_harmless:
            course.shortfalls += 1
            return sent
        if job.is_doubted:
            course.doubted = job.version
            return sent
        if job.fate != Fate.COMMITTED:
            return await self._explain(course, job, settled)
        assert job.verdict
        if self._for_clients and job.carriage < Carriage.CARRIED and not sent.revision.deleted:
            await self._second_copies.await_one(cell.index, job.version)
        await self._acknowledge(job.version, job.waits, job.evicted, job.confirmed)
        is_safe, created = job.carriage >= Carriage.CARRIED, job.verdict.result == Result.CREATED
        bare, late = not (is_safe or sent.revision.deleted), job.carriage == Carriage.SENT
        return Receipt(job.version, created, is_safe and not upload, bare, late, forwarded=bool(upload))

    async def _send_on(self, course: _Course, put: Write, body: Payload | None) -> Upload | None:
        """Returns once the last piece has left, so that the intent holds no watermark up for as long as that takes.

        None if the put is to go bare.
        """
        revision = put.revision
        while course.shortfalls < _MOST_SHORTFALLS and await self.packer.can_seal(put, self._holder.state):
            await self.admission.pass_hold(Intent(revision.key, body=revision.body))
            await self.admission.expect()
            if not (upload := self.uploads.begin(revision.key, _store_of(put), course.ahead)):
                break
            try:
                await upload.add_the_rest(body or Payload())
            except BaseException:
                upload.close()
                raise
            if upload.is_alive:
                return upload
            upload.close()
            course.shortfalls += 1
        return None

    async def _wish(self, course: _Course, put: Write) -> tuple[Carriage, Safety]:
        """For one that is not forwarded."""
        carriage, store = Carriage.BARE, _store_of(put)
        if course.shortfalls < _MOST_SHORTFALLS:
            carriage = await self.packer.wish(put, self._holder.state, doubted=bool(course.doubted))
        if self._for_clients and (course.shortfalls or not carriage):
            await self._exposure.look(store)
        if not self._for_clients or self._exposure.may_be_bare(store):
            return carriage, Safety.IF_IN_TIME
        return carriage, Safety.PARCEL

    async def _answer_without_a_try(self, put: Write) -> Receipt:
        """It may not go bare. But it may be at the wrong site, or be the resend of a put that has taken effect."""
        await self.admission.expect()
        if put.request and not put.first_try and (receipt := await self.earlier_try(put)):
            return receipt
        raise self._exposure.refusal()

    async def _explain(self, course: _Course, job: Job, settled: Version) -> Receipt | Write:
        """For a try that is not known to have committed. An earlier one of its request may have."""
        if not (verdict := job.verdict) or not job.is_harmless:
            raise _failure(job)
        expect_no_bar(verdict)
        write = job.write
        if verdict.result == Result.FENCED:
            raise Again("the database is fenced")
        course.is_resend = bool(write.request)
        if verdict.result == Result.DUPLICATE:
            if again := await self._complete(write, job.body):
                return again
            first = await self._earlier_replay(write) if verdict.version == UNCONFIRMED else verdict.version
            return await self._repeat_answer(write, max(job.version, first), first, settled)
        if job.shadow not in (0, course.doubted) and write.condition:
            raise Shadowed("an earlier try is still open")
        expect_no_unseen_try(job.sent, verdict, job.state)
        if verdict.result == Result.CONDITION_FAILED and (
            first := await judge_lost_tries(self._stores, write, verdict.version)
        ):
            return Receipt(first, bare=True)
        raise refusal(verdict.result)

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
                        raise refusal(Result.CONDITION_FAILED)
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
        waits = waits_for(resend) & ~Wait.OUTCOME if made <= settled else waits_for(resend)
        confirmed = self.admission.confirm(made, Fate.COMMITTED) if Wait.OUTCOME in waits else None
        await self._acknowledge(version, waits, self._evict(resend, version), confirmed)
        is_put = self._for_clients and not resend.revision.deleted
        if bare := is_put and await may_be_lost(self._site, self._holder.state, resend, made):
            await self._second_copies.await_one(self._stores.shard_index(resend.revision.key), made)
        return Receipt(answer, bare=bare)

    async def acknowledge_delete(self, version: Version, timeout_s: float) -> None:
        """Every commit that has attempted a delete ends here. Once this returns, the journal is in a
        second place up to that version, and no reader is unaware of a delete in it. It may raise `Unreachable`."""
        if (state := self._holder.state) and state.alone:
            raise OutcomeUnknown("This site writes alone, and confirms no delete until a second place is back.")
        await self.lease.await_readers(max(version, state.opened if state else 0), timeout_s)

    def _evict(self, write: Write, version: Version) -> list[asyncio.Future[None]]:
        key = write.revision.key
        return [self._evictions[index].submit((key, version)) for index in self._stores.cache_homes(key)]

    async def _acknowledge(
        self,
        version: Version,
        waits: Wait,
        evicted: Sequence[Awaitable[None]],
        confirmed: Awaitable[bool] | None,
    ) -> None:
        """Returns once no reader can miss the write, and its commit is `confirmed`. The two go on side by side."""
        began = clock.now()
        try:
            for eviction in evicted:
                await eviction
            if Wait.OTHER_CACHES in waits:
                await self.lease.cover_other_caches(version, _CLEARED_S)
                self.lease.note_acknowledged(version)
            if Wait.READERS in waits:
                await self.acknowledge_delete(version, _CLEARED_S)
        except Unreachable as error:
            raise OutcomeUnknown("The write was committed, but some readers may not know of it yet.") from error
        began = time_stage("readers" if Wait.READERS in waits else "cache", began)
        if Wait.OUTCOME in waits and not (confirmed and await confirmed):
            raise OutcomeUnknown(
                "The write was committed here, but the journal does not confirm it, so it may be lost."
            )
        time_stage("outcome", began)


def _store_of(put: Write) -> Copied:
    return put.revision.body.store if put.revision.body else "rows"


def _expect_room(cell: Cell, write: Write) -> Collection[str]:
    for store in (stores := dict.fromkeys((_store_of(write), "rows"))):
        if why := cell.limiters[store].capacity.refusal():
            raise Unavailable(f"This site's {store} store {why}.")
    return stores


def _book(cell: Cell, write: Write) -> dict[str, Booking]:
    return {store: cell.limiters[store].capacity.book() for store in _expect_room(cell, write)}


def _failure(job: Job) -> BaseException:
    """For a try that has no verdict, or whose refusal is not safe."""
    error, job.error = job.error, None  # Its traceback leads to the job, and in that cycle the body would stay.
    failure: Exception
    if job.fate == Fate.REFUSED and not job.is_harmless:
        what = "delete" if job.intent.deleted else "write"
        failure = OutcomeUnknown(f"The {what} failed here, but a failover may still apply it.")
    elif not isinstance(error, StoreError):
        assert error
        return error
    elif not job.is_harmless:
        failure = OutcomeUnknown(
            "The database did not say whether the write was committed."
            if job.version
            else "The journal did not confirm the delete."
        )
    elif isinstance(error, NodeSilent):  # Under a new version, the body has a name that the frozen node cannot touch.
        failure = Again("a node has frozen")
    elif isinstance(error, NotSent) and job.failed_at >= Step.COMMIT:
        failure = refusal(Result.FENCED)
    elif isinstance(error, Busy) and job.intent.body:
        failure = Unavailable(f"This site's {job.intent.body.store} store is overloaded.")
    else:
        failure = Unavailable("A store at this site does not answer.")
    failure.__cause__ = error
    return failure
