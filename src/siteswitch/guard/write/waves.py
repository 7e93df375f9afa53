"""Takes the steps of `protocol/writing.py` for every try that a guard has in hand.

Tries enter in waves. A step that suits a batch has one call for all that have come to it, and that call's task moves
them all on. The others, such as storing a body, run side by side, so that a slow one holds up no more than itself.
A try belongs to these tasks until the journal has been sent its outcome, whatever becomes of its caller.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import TypeVar, Unpack

from msgspec.structs import replace
from prometheus_client import Histogram

from siteswitch.guard.errors import Refused, Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.guard.write.admission import Admission, Numbered
from siteswitch.guard.write.checks import Again, Checks
from siteswitch.guard.write.dates import dated
from siteswitch.guard.write.parcels import Packer
from siteswitch.guard.write.pins import Pins
from siteswitch.guard.write.unseen import safe_condition
from siteswitch.guard.write.uploads import Upload
from siteswitch.payload import Payload
from siteswitch.protocol.journal import STORES, Carriage, Fate, Intent
from siteswitch.protocol.keys import Head, Verdict, Write
from siteswitch.protocol.messages.parcels import Ship, bytes_in
from siteswitch.protocol.recent_puts import Unread
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.protocol.writing import Step, Try
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batching, Limits
from siteswitch.runtime.capacity import Booking
from siteswitch.site import Site
from siteswitch.site.lost_keys import read_current
from siteswitch.stores.base import NotSent, StoreError
from siteswitch.stores.cell import Cell

T = TypeVar("T")

WAVE_S = 0.01
"""Between a busy process's waves. After a lull a write enters at once. See journal/write-waves.md."""
_STRAGGLER_S = 0.005
"""How long a row waits for the other bodies of its wave, so that one call commits them all."""

_STAGE_SECONDS = Histogram(
    "siteswitch_write_stage_seconds",
    "How long each stage of a write takes.",
    ["stage"],
    buckets=(0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.3, 0.5, 1, 5),
)
_STAGES = {stage: _STAGE_SECONDS.labels(stage) for stage in ("intent", *STORES, "standby", "outcome", "readers")}
_OUTDATED = "The request waited here for so long that a later write of its key may have come first. Send it again."


def time_stage(stage: str, since: float) -> float:
    _STAGES[stage].observe((now := clock.now()) - since)
    return now


class Job(Try):
    """A try, with all that taking its steps needs."""

    cell: Cell
    body: Payload | None
    upload: Upload | None
    storing_s = 0.0
    booked: dict[str, Booking]
    """By store."""
    has_hung_up: Callable[[], bool] | None
    unread: Unread | None
    ended: asyncio.Future[None]
    since: float
    parcel: Ship
    error: BaseException | None = None
    failed_at = Step.INTEND
    errand: asyncio.Task[None] | None = None
    wave: "_Wave | None" = None
    confirmed: Awaitable[bool]
    """Once it has committed: whether the journal safely says so."""
    evicted: Sequence[Awaitable[None]]

    def release(self) -> None:
        for store, booking in self.booked.items():
            self.cell.limiters[store].capacity.end(booking, answered=store == "rows" and self.verdict is not None)


class _Wave:
    """The tries of one shard whose bodies are being stored side by side."""

    def __init__(self, go_on: Callable[[list[Job]], None]) -> None:
        self.storing, self._go_on = 0, go_on
        self._stored: list[Job] = []
        self._timer: asyncio.TimerHandle | None = None

    def arrive(self, job: Job | None) -> None:
        self.storing -= 1
        self._stored += [job] if job else []
        if not self.storing:
            self._leave()
        elif self._stored and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(_STRAGGLER_S, self._leave)

    def _leave(self) -> None:
        if self._timer:
            self._timer.cancel()
        stored, self._stored, self._timer = self._stored, [], None
        self._go_on([job for job in stored if job.step in (Step.FORWARD, Step.COMMIT)])


def _has_hung_up(job: Job) -> bool:
    """A version that is drawn while the client still waits lies below every write that it sends afterwards. A later one
    could replace such a write."""
    with contextlib.suppress(Exception):  # It is the application's code, and must fail no other write of the wave.
        return bool(job.has_hung_up and job.has_hung_up())
    return False


def _row_bytes(job: Job) -> int:
    """A call has at most 50 clients' writes, for which the database locks single keys. It splits a call of replays."""
    return max(len(job.row.revision.data), 0 if job.row.origin else (1 << 20) // 50 + 1)


class Waves:
    def __init__(
        self,
        site: Site,
        lease: Lease,
        admission: Admission,
        packer: Packer,
        checks: Checks,
        evict: Callable[[Write, int], Sequence[Awaitable[None]]],
    ) -> None:
        self._site, self._stores, self._lease, self._holder = site, site.stores, lease, lease.holder
        self._admission, self._packer, self._checks, self._evict = admission, packer, checks, evict
        self._pins = Pins(site, checks)
        # Apart, since a delete that may have reached the journal must not be sent again, and a put may.
        self._fresh, self._unread = (
            [self._stage(Step.INTEND, intend, self._numbered, at_once=500, apart_s=WAVE_S) for _ in range(3)]
            for intend in (self._intend, self._intend_unread)
        )
        self._parcels = self._stage(
            Step.SHIP, self._ship, self._shipped, at_once=500, weigh=lambda job: bytes_in(job.parcel.parcels)
        )
        commits = partial(self._stage, take=Try.judged, size=100, weigh=_row_bytes)
        self._by_shard = [
            {
                Step.FORESEE: self._stage(
                    Step.FORESEE, self._foresee, lambda job, yes: job.foreseen(holds=yes), at_once=2
                ),
                Step.LOOK: self._stage(Step.LOOK, self._look, lambda job, found: job.looked(*found), at_once=2),
                Step.COMMIT: commits(Step.COMMIT, self._commit, at_once=3, apart_s=0.004),
                Step.QUEUE: commits(Step.QUEUE, self._commit, at_once=1),
            }
            for _ in site.stores.rows
        ]
        self._errands: dict[Step, Callable[[Job], Awaitable[Callable[[], None]]]] = {
            Step.DATE: self._date,
            Step.PIN: self._pin,
            Step.VET: self._vet,
            Step.RECALL: self._recall,
            Step.STORE: self._store,
            Step.FORWARD: self._forward,
            Step.WITHDRAW: self._withdraw,
        }

    def begin(self, job: Job) -> None:
        job.ended, job.since = asyncio.get_running_loop().create_future(), clock.now()
        bare, carried, deletes = self._unread if job.unread else self._fresh
        (deletes if job.intent.deleted else carried if job.intent.carriage else bare).add(job)

    def give_up(self, job: Job) -> None:
        if job.give_up():
            if job.errand:
                job.errand.cancel()
            self._go_on([job])

    def _go_on(self, jobs: Iterable[Job]) -> None:
        """Each has just come to its step."""
        waves: dict[int, _Wave] = {}
        for job in jobs:
            if (step := job.step) >= Step.WITHDRAW:
                job.release()
            if step == Step.DONE:
                self._end(job)
            elif step == Step.SHIP:
                self._pack(job)
            elif stage := self._by_shard[job.cell.index].get(step):
                job.cell.limiters["rows"].capacity.sent(job.booked["rows"])
                stage.add(job)
            else:
                if step == Step.STORE:
                    job.wave = waves.get(job.cell.index) or waves.setdefault(job.cell.index, _Wave(self._go_on))
                    job.wave.storing += 1
                job.errand = self._site.tasks.spawn(self._run(job, step))

    def _end(self, job: Job) -> None:
        if job.fate == Fate.COMMITTED:
            job.since = time_stage("rows", job.since)
            job.confirmed = self._admission.confirm(job.version, Fate.COMMITTED)
            job.evicted = self._evict(job.write, job.version)
        elif job.fate and not job.was_withdrawn:
            self._admission.settle(job.version, job.fate)
        if not job.ended.done():
            job.ended.set_result(None)

    def _fail(self, step: Step, jobs: list[Job], error: BaseException) -> None:
        failed = [job for job in jobs if job.step == step]
        for job in failed:
            if step != Step.WITHDRAW:
                job.error, job.failed_at = error, step
            job.failed(surely=isinstance(error, Refused | NotSent))
        self._go_on(failed)

    def _stage(
        self,
        step: Step,
        call: Callable[[list[Job]], Awaitable[Sequence[T]]],
        take: Callable[[Job, T], None],
        weigh: Callable[[Job], int] | None = None,
        **limits: Unpack[Limits],
    ) -> Batching[Job]:
        async def send(jobs: list[Job]) -> None:
            if jobs := [job for job in jobs if job.leaves(step)]:
                answered = [pair for pair in zip(jobs, await call(jobs), strict=True) if pair[0].step == step]
                for job, result in answered:
                    take(job, result)
                self._go_on(job for job, _ in answered)

        return Batching(self._site.tasks, send, partial(self._fail, step), weigh=weigh, **limits)

    async def _run(self, job: Job, step: Step) -> None:
        wave, is_through = job.wave if step == Step.STORE else None, False
        try:
            take = await self._errands[step](job)
            if is_through := job.step == step:
                job.errand = None
                take()
        except asyncio.CancelledError:
            self._fail(step, [job], StoreError("the call was broken off"))
            raise
        except Exception as error:
            self._fail(step, [job], error)
        finally:
            if wave:
                wave.arrive(job if is_through else None)
        if is_through and not wave:
            self._go_on([job])

    async def _intend(self, jobs: list[Job], seen: Version | None = None) -> Sequence[Numbered | None]:
        return await self._admission.intend([job.intent for job in jobs], lambda n: _has_hung_up(jobs[n]), seen)

    async def _intend_unread(self, jobs: list[Job]) -> Sequence[Numbered | None]:
        """In the order in which they came, since one may have been sent in place of another."""
        waits = {job: job.unread for job in jobs if job.unread}
        ordered = sorted(waits, key=lambda job: waits[job].came_at)
        numbered = dict(zip(ordered, await self._intend(ordered, min(one.seen for one in waits.values())), strict=True))
        return [numbered[job] for job in jobs]

    def _numbered(self, job: Job, numbered: Numbered | None) -> None:
        if has_hung_up := _has_hung_up(job):
            job.error = Unavailable("The client has hung up.")
        if not numbered:
            job.error = job.error or (Unavailable(_OUTDATED) if job.unread else Again("a put of the key is in its way"))
            job.failed(surely=True)
            return
        if job.unread:
            job.unread.seen = numbered.version  # Or this try would stand in the way of its next.
        if has_hung_up:
            job.give_up()
        job.numbered(*numbered)
        if not job.carriage:
            job.since = time_stage("intent", job.since)

    async def _date(self, job: Job) -> Callable[[], None]:
        return partial(job.dated, await dated(self._stores, job.write, job.at))

    async def _pin(self, job: Job) -> Callable[[], None]:
        pins = await self._pins.pin(job.links, self._pins.look(job.links))
        return partial(job.prepared, replace(job.row, revision=replace(job.row.revision, links=pins)))

    def _pack(self, job: Job) -> None:
        try:
            body = b"" if job.body is None else None if job.upload else job.body.read()
            sealed = self._packer.pack(job.row, job.version, body)
        except Exception as error:
            self._fail(Step.SHIP, [job], error)
            return
        recent = [link.version for link in job.row.revision.links if link.version > self._holder.settled]
        job.parcel = Ship([(job.version, sealed)], {job.version: recent} if recent else {})
        self._parcels.add(job)

    async def _ship(self, jobs: list[Job]) -> Sequence[Carriage | None]:
        return await self._admission.ship([job.parcel for job in jobs])

    def _shipped(self, job: Job, carriage: Carriage | None) -> None:
        if carriage is None:
            job.error = Again("the scribe did not say that the intent is safe")
            job.failed(surely=True)
            return
        if job.upload and carriage == Carriage.SENT and not job.parcel.pins:
            job.upload.note_late_parcel()
        job.shipped(carriage)
        job.since = time_stage("intent", job.since)

    async def _vet(self, job: Job) -> Callable[[], None]:
        state = await self._checks.state_at(job.version)
        await self._checks.expect_known(job.write)
        return partial(job.vetted, state, await safe_condition(self._stores, job.sent, state))

    async def _look(self, jobs: list[Job], *, is_final: bool = False) -> list[tuple[Head | None, Sequence[Intent]]]:
        shard, keys = jobs[0].cell.index, [job.intent.key for job in jobs]
        known, current = self._checks.floors(shard), await read_current(self._stores, shard, keys)
        # A process that was frozen may have read a deposed primary, and have heard of that only since.
        if not current.floors.reach(self._checks.floors(shard) if is_final else known):
            raise Again("the database may not have been given every loss")
        for job in jobs:
            job.cell.limiters["rows"].capacity.pause(job.booked["rows"])
        return [(current.heads.get(key), current.lost.get(key, ())) for key in keys]

    async def _foresee(self, jobs: list[Job]) -> list[bool]:
        holder = self._holder
        try:
            found = await self._look(jobs, is_final=True)
        except (Again, StoreError):
            return [False] * len(jobs)
        if not (state := holder.state) or state.unseen_tries or holder.may_lack_revisions or not self._lease.valid:
            return [False] * len(jobs)

        def holds(job: Job, head: Head | None, lost: Sequence[Intent]) -> bool:
            is_final = state.epoch == epoch_of(job.version) and not lost and (not head or head.version < job.version)
            return is_final and job.sent.condition is not None and job.sent.condition.holds(head)

        return [holds(job, *one) for job, one in zip(jobs, found, strict=True)]

    async def _recall(self, job: Job) -> Callable[[], None]:
        await self._checks.expect_resend(job.sent, job.lost)
        return partial(job.prepared, job.row)

    async def _store(self, job: Job) -> Callable[[], None]:
        row, body, named = job.row, job.body, job.intent.body
        looks = self._pins.look(() if job.intent.carriage else job.links)  # They are answered meanwhile.
        try:
            if body is not None and named:
                if job.upload:
                    job.upload.deposit(job.intent, job.version)
                limiter, began = job.cell.limiters[named.store], clock.now()
                limiter.capacity.sent(job.booked[named.store], body.size)
                with self._admission.storing(job.version, body.size):
                    async with limiter.congestion.turn(body.size) if job.author.takes_turns else _NO_TURN:
                        await job.cell.bodies[named.store].put((job.intent.key, job.version), body)
                limiter.capacity.end(job.booked[named.store], answered=True)
                job.since = time_stage(named.store, job.since)
                job.storing_s = job.since - began
            if looks:
                row = replace(row, revision=replace(row.revision, links=await self._pins.pin(job.links, looks)))
        finally:
            for look in looks:
                look.cancel()
        return partial(job.prepared, row)

    async def _forward(self, job: Job) -> Callable[[], None]:
        assert job.upload
        assert job.body is not None
        with self._admission.storing(job.version, job.body.size):
            has_arrived = await job.upload.is_deposited(job.storing_s)
        job.since = time_stage("standby", job.since)
        return partial(job.forwarded, has_arrived=has_arrived)

    async def _commit(self, jobs: list[Job]) -> list[Verdict]:
        writes = [job.to_commit for job in jobs]
        return await self._checks.commit(jobs[0].cell.index, writes, patient=jobs[0].step == Step.QUEUE)

    async def _withdraw(self, job: Job) -> Callable[[], None]:
        withdraw = self._admission.refuse_delete if job.intent.deleted else self._admission.revoke
        return partial(job.withdrawn, safely=await withdraw(job.version))


_NO_TURN = contextlib.nullcontext()
