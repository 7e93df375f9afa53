"""One cell's proof, during a switch, that its stores hold everything the old site has committed.

It does the followers' work again from their watermarks, since it must not wait for their next step or depend on their
being alive. It reads entries before they are safe: an outcome is a fact about the old site's database either way.
An auditor runs it, or the new site's scribe if no auditor answers.

Only evidence ends a switch: a database in a new life, or a body store whose watermark has fallen. A store that was just
out of sight may have been restored, so every share that uses it is proved again from the watermarks, after the fence as
before it. The scribe orders that, since only one of them may have noticed. The followers go on raising the watermarks
during a drain, so only the last few seconds of looking are repeated, and no copy.

A drain for the `opening` waits for no body store but to bring it a bare body. Its copies of the others, and its looks
at those stores, may trail by a few seconds before the fence, and for any time after it. `protocol/owed.py` says why.
"""

import asyncio
import math
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass, replace
from functools import partial

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import Intent, Lane, Store, whole_through
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.messages.moves import Amount, Reach, Reached, Scope
from siteswitch.protocol.messages.recovery import Share
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.owed import may_owe
from siteswitch.protocol.trust import Silent, Trust
from siteswitch.protocol.versions import Version
from siteswitch.replication.applier import Applier
from siteswitch.replication.backlog import Backlogs
from siteswitch.replication.hedging import Hedges
from siteswitch.replication.one_life import Restarted
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist, repeat
from siteswitch.runtime.tasks import Signal, Tasks, together
from siteswitch.site import Site
from siteswitch.stores.base import StoreError
from siteswitch.stores.cell import Cell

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
_OUT_OF_SIGHT_S = 3.0
"""After the fence, a store that has failed a look has so long to answer again. Writes are paused meanwhile."""
_STUCK_S = 1.0
"""After the fence, a share that has waited so long asks whether its database is still there."""
_MAY_HAVE_LOST = "and may have lost writes that had been checked"
_HINDSIGHT_S = 2.0
"""Longer than any outage that a store's watch can miss, and the news of it."""
_PROVED_S = 1.5
"""A final proof stands for so long while it is checked again. Or every cell's look would have to be quick at once."""
_OWED_S = 5.0
"""A round leaves no older body owed, and rests on no older look. This bounds what the new writer opens without."""
_GLANCE_S = 0.05
"""A body store that is down says so in this time. A slow one is not waited for."""


@dataclass(frozen=True)
class _Doubt:
    why: str
    stores: tuple[Store, ...] = ("rows",)
    """Whoever uses these must begin again."""
    has_evidence: bool = True


@dataclass(frozen=True, eq=False)
class _Debt:
    """A batch's carried bodies, on their way into one store."""

    store: Copied
    writes: list[Intent]
    made_at: float


class Drains:
    """Those that one process runs. Each is dropped once nobody asks about it."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._running: dict[tuple[str, Share], Drain] = {}

    async def handle(self, call: Reach) -> Reached:
        name = call.operation, call.share
        if not (drain := self._running.get(name)):
            self._site.tasks.spawn(self._drop_once_unasked(name))
        if not drain or drain.attempt < call.attempt:
            self._running[name] = Drain(self._site, call.share, call.attempt, drain, call.scope, call.ceilings)
            if drain:
                drain.tasks.cancel()
        drain = self._running[name]
        answer = await drain.reach(call.version, final=call.final)
        answer.old_marks = dict(drain.old_marks())
        return answer

    async def _drop_once_unasked(self, name: tuple[str, Share]) -> None:
        try:
            while (left_s := self._running[name].asked_at + _UNASKED_S - clock.now()) > 0:
                await asyncio.sleep(left_s + _POLL_S)
        finally:
            self._running.pop(name).tasks.cancel()


class DrainApplier(Applier):
    """It waits for every write, and tries each step again until the store takes it."""

    def __init__(
        self, site: Site, cell: Cell, life: str, marks: Mapping[Lane, Version], tasks: Tasks, *, owes: bool = False
    ) -> None:
        """If it `owes`, a batch is finished before the bodies that may be owed are here."""
        super().__init__(site, cell, life, marks)
        self._owes, self._debts = owes, dict[_Debt, None]()
        stores: list[Copied] = ["rows", *cell.bodies]
        self.hedges = {store: Hedges() for store in stores}
        self.backlogs, self.verified = Backlogs(site, tasks, _POLL_S, self._note_failure, self.hedges), Amount()
        self._tasks, self._probes = tasks, dict[BodyStore, asyncio.Task[None]]()
        self.fell_silent: set[BodyStore] = set()
        self.refused = False
        """The database has refused a transaction. No later one may be applied then, and no proof holds."""
        self.waiting_for: Counter[str] = Counter()
        """How many batches each store is holding up."""
        self.slowest_s: dict[str, float] = {}

    @property
    def behind(self) -> int:
        owed = sum(len(debt.writes) for debt in self._debts)
        return owed + sum(len(batch.committed) + len(batch.transactions) for batch in self.pending.values())

    def report(self, done: bool, doubt: str, again: tuple[Store, ...] = ()) -> Reached:
        left = Amount.of(intent for batch in self.pending.values() for intent in batch.committed)
        waiting_for = list(+self.waiting_for)
        return Reached(done, doubt, self.verified, left, waiting_for, self.slowest_s, self.failed_caches, again)

    @property
    def is_probing(self) -> bool:
        return any(not probe.done() for probe in self._probes.values())

    def _note_failure(self, store: Copied) -> None:
        """It may be one body's own, or the other site's. The store's watermark says whether the store was there."""

        async def probe(store: BodyStore) -> None:
            if isinstance(await watch.ask(self._cell, store, _SILENT_STORE_S), Silent):
                self.fell_silent.add(store)

        if store != "rows" and (store not in self._probes or self._probes[store].done()):
            self._probes[store] = self._tasks.spawn(probe(store))

    async def _step(self, lane: Lane, work: Callable[[], Awaitable[object]]) -> None:
        self.waiting_for[lane] += 1
        started = clock.now()
        try:
            await persist(work, math.inf)
        finally:
            self.waiting_for[lane] -= 1
        self.slowest_s[lane] = max(self.slowest_s.get(lane, 0), round(clock.now() - started, 3))

    async def _apply_transactions(self, batch: Batch) -> None:
        try:
            if not self.refused:
                await super()._apply_transactions(batch)
        except Restarted:
            self.refused = True

    async def _supply(self, store: Copied, writes: list[Intent], batch: Batch) -> None:
        age_s, buckets = self._site.journal.age_s(batch), self._site.config.adopt.buckets
        if self._owes and store != "rows" and (owed := [write for write in writes if may_owe(write, buckets)]):
            self._debts[debt := _Debt(store, owed, clock.now() - age_s)] = None
            self._tasks.spawn(self._pay(debt))
            writes = [write for write in writes if not may_owe(write, buckets)]
        await self.backlogs.ensure(store, writes, age_s)

    async def _pay(self, debt: _Debt) -> None:
        await self.backlogs.ensure(debt.store, debt.writes, clock.now() - debt.made_at)
        del self._debts[debt]
        self.changed.notify()

    async def await_debts(self, older_than_s: float) -> None:
        async def paid(debts: list[_Debt]) -> None:
            while not await self.changed.until(lambda: not any(debt in self._debts for debt in debts), math.inf):
                pass

        due: dict[Copied, list[_Debt]] = {}
        for debt in self._debts:
            if clock.now() - debt.made_at >= older_than_s:
                due.setdefault(debt.store, []).append(debt)
        await together(self._step(store, partial(paid, debts)) for store, debts in due.items())

    async def _supply_adopted(self, rows: list[Intent], batch: Batch) -> None:
        await self.backlogs.ensure_adopted(rows, self._life)

    def _note_applied(self, batch: Batch) -> None:
        self.verified += Amount.of(batch.committed)


class Drain:
    def __init__(
        self,
        site: Site,
        share: Share,
        attempt: int,
        earlier: "Drain | None",
        scope: Scope = "all",
        ceilings: Mapping[Lane, Version] | None = None,
    ) -> None:
        self._scope = scope
        self._site, self._share, self._cell = site, share, site.stores.cells[share.cell]
        self.tasks, self.asked_at, self.attempt = Tasks(), clock.now(), attempt
        self.doubt: _Doubt | None = None
        """Once there is one, this drain proves nothing more."""
        self._earlier_doubt: _Doubt | None = (earlier.doubt or earlier._earlier_doubt) if earlier else None
        self._began_at, self._proved_at = clock.now(), -math.inf
        self._trusted: deque[tuple[float, Mapping[Lane, Version]]] = deque()
        """The body stores' watermarks at each look, from the last that is old enough to begin again from."""
        self._ceilings: Mapping[Lane, Version] = earlier.old_marks() if earlier else ceilings or {}
        self._first_look: dict[Store, Trust] = {}
        """At the cell's stores, before anything was checked. The proof holds only for those incarnations."""
        self._looking: asyncio.Task[None] | None = None
        self._looked_at = -math.inf
        """For the `opening`, the look at the body stores that is under way, and when the last one ended."""
        self._has_paid = False
        self._applier: DrainApplier | None = None
        self._changed = Signal()
        self._ledger = Ledger(0)
        self._wanted: tuple[Version, bool] = 0, False
        self._proof: asyncio.Task[None] | None = None
        self._reading = self.tasks.spawn(repeat("draining", self._follow, 0))

    def old_marks(self) -> Mapping[Lane, Version]:
        """A store's watch can miss a short outage, and then raises the watermark over whatever a restore has taken.
        So a later attempt believes no watermark above one that was seen well before it was ordered."""
        while len(self._trusted) > 1 and self._trusted[1][0] < clock.now() - _HINDSIGHT_S:
            self._trusted.popleft()
        return self._trusted[0][1] if self._trusted else self._ceilings

    async def reach(self, version: Version, *, final: bool) -> Reached:
        """A final proof is checked again at each call, since it may have to wait long for another cell's."""
        self.asked_at = clock.now()
        if self._wanted != (version, final):
            self._wanted, self._proof, self._proved_at = (version, final), None, -math.inf
        if not self._proof:
            if self._applier:
                self._applier.slowest_s = {}
            self._proof = self.tasks.spawn(self._prove(version, final))
            self._changed.notify()
        await asyncio.wait([proof := self._proof], timeout=ANSWER_S)
        ended = proof.done() and not proof.cancelled()
        if proof.done() and (final or not ended) and proof is self._proof:
            self._proof = None
        if ended:
            proof.result()
        if not self._applier:
            gone = self._earlier_doubt if final and clock.now() - self._began_at > _OUT_OF_SIGHT_S else None
            return Reached(False, gone.why if gone else "", Amount(), Amount(), [], {}, set())
        if silent := self._applier.fell_silent:
            self.doubt = self.doubt or self._silence(*sorted(silent))
        if doubt := self.doubt:
            return self._applier.report(False, doubt.why, () if final and doubt.has_evidence else doubt.stores)
        stands = self._wanted == (version, True) and clock.now() - self._proved_at < _PROVED_S
        return self._applier.report((ended or stands) and not self._applier.is_probing, "")

    async def _prove(self, version: Version, final: bool) -> None:
        """Waits until every write that was known to be committed at this entry is here, and notes any doubt of that."""
        while not (applier := self._applier):
            await self._changed.until(lambda: self._applier, math.inf)
        for hedges in applier.hedges.values():
            hedges.is_fenced = final
        while not await applier.changed.until(lambda: applier.has_reached(version), _STUCK_S if final else math.inf):
            if final and (doubt := await self._ask_the_database(applier)):
                self.doubt = self.doubt or doubt
                return
        if final:
            self._reading.cancel()
            if self._ledger.read != version or self._ledger.open or applier.pending:
                self.doubt = _Doubt(f"{self._site.peer_name} opened a later epoch first")
                return
        if not (final and self._has_paid):  # The first proof owes nothing, which shows that the stores take bodies.
            await applier.await_debts(_OWED_S if self._has_paid else 0)
            self._has_paid = True
        look = self._glance(applier, final) if self._scope == "opening" else self._look_again(applier)
        try:
            doubt, flaw = await together([look, self._flaw()])
        except FAULTS as error:
            doubt, flaw = self._unanswered(error), None
        self.doubt = self.doubt or (flaw if final else None) or doubt
        if self._wanted == (version, final):
            self._proved_at = clock.now()

    async def _glance(self, applier: DrainApplier, final: bool) -> _Doubt | None:
        """As `_look_again`, for the database. Whatever the body stores say counts from when they say it."""

        async def look_behind() -> None:
            try:
                doubt = await self._look_again(applier)
            except FAULTS as error:
                doubt = self._unanswered(error)
            self.doubt, self._looked_at = self.doubt or doubt, clock.now()

        if not self._looking or self._looking.done():
            self._looking = self.tasks.spawn(look_behind())
        is_due = self._looked_at == -math.inf or (not final and clock.now() - self._looked_at > _OWED_S)
        waiting = asyncio.wait([self._looking], timeout=None if is_due else _GLANCE_S)
        look, _ = await asyncio.gather(watch.look_at_rows(self._site, self._cell), waiting)
        return self._restart(applier, look)

    async def _ask_the_database(self, applier: DrainApplier) -> _Doubt | None:
        """Every cell's writes are paused, and a replica that took over would end the switch too."""
        try:
            return self._restart(applier, await watch.look_at_rows(self._site, self._cell))
        except FAULTS as error:
            return self._unanswered(error)

    def _unanswered(self, error: BaseException) -> _Doubt:
        return _Doubt(str(error) or f"{self._site.name}'s stores did not answer", has_evidence=False)

    def _restart(self, applier: DrainApplier, look: Mapping[Store, Trust]) -> _Doubt | None:
        if applier.refused or not look["rows"].continues(self._first_look["rows"]):
            return _Doubt(f"{self._site.name}'s database has restarted, {_MAY_HAVE_LOST}")
        return None

    async def _look_again(self, applier: DrainApplier) -> _Doubt | None:
        """Why what has been checked may not be here any more."""
        look, first = await watch.look(self._site, self._cell, _SILENT_STORE_S), self._first_look
        if doubt := self._restart(applier, look):
            return doubt
        changed = [store for store in self._cell.bodies if not look[store].continues(first[store])]
        for store in changed:
            if (through := look[store].through) is not None and through < (first[store].through or 0):
                return _Doubt(f"{self._site.name}'s store for {store} went back, {_MAY_HAVE_LOST}", tuple(changed))
        if changed:
            return self._silence(*changed)
        self._trusted.append((clock.now(), {store: look[store].through or 0 for store in self._cell.bodies}))
        return None

    def _silence(self, *stores: BodyStore) -> _Doubt:
        why = f"{self._site.name}'s store for {stores[0]} fell silent, {_MAY_HAVE_LOST}"
        return _Doubt(why, stores, has_evidence=False)

    async def _flaw(self) -> _Doubt | None:
        """The first share also answers for the adopted tables."""
        flaw = await self._site.stores.flaw() if self._share.cell == self._share.part == 0 else ""
        return _Doubt(f"at {self._site.name}, {flaw}") if flaw else None

    async def _begin(self) -> DrainApplier:
        """From as far as the cell's stores can be trusted."""
        site = self._site
        look = await watch.look(site, self._cell, _SILENT_STORE_S)
        stored = await self._cell.rows.marks()
        marks = {lane: min(slices) for lane, slices in stored.items()}
        marks |= {store: look[store].through or 0 for store in self._cell.bodies}
        if any(trust.through is None for trust in look.values()) or whole_through(marks) < site.journal.tip.start:
            raise StoreError(f"the stores of {shard_name(self._cell.index)} are silent, or are being copied in full")
        marks |= {lane: min(marks[lane], max(most, site.journal.tip.start)) for lane, most in self._ceilings.items()}
        self._first_look = look
        self._trusted.append((clock.now(), {store: marks[store] for store in self._cell.bodies}))
        if self._scope == "bodies":
            marks = {store: marks[store] for store in self._cell.bodies}
        life, owes = look["rows"].state.incarnation, self._scope == "opening"
        applier = DrainApplier(site, self._cell, life, marks, self.tasks, owes=owes)
        applier.skip_checked(stored, site.journal.state)
        return applier

    async def _follow(self) -> None:
        try:
            self._applier = applier = self._applier or await self._begin()
        except FAULTS as error:
            self._earlier_doubt = self._earlier_doubt or self._unanswered(error)
            raise
        least = min(applier.marks.values(), default=self._wanted[0])
        self._ledger = Ledger(max(self._site.journal.tip.start, least), self._share.whole_cell)
        self._changed.notify()
        await applier.run(self._batches(applier), self._share, self._ledger.read, _MAX_BATCHES)

    async def _batches(self, applier: DrainApplier) -> AsyncIterator[Batch]:
        """An opening or a refusal that is not safe may yet be voided, so nothing is removed on its word."""
        journal, ledger = self._site.journal, self._ledger
        async for batch in journal.follow(ledger, pace_s=_POLL_S, unsafe=True):
            state = batch.state if batch.state and batch.state.opened <= journal.tip.safe else None
            if self._scope == "bodies":  # This site's own guards have stored the later ones.
                batch.committed = [write for write in batch.committed if write.version <= self._wanted[0]]
            yield replace(batch, refused=[], state=state)
            applier.backlogs.forget(batch.refused)
            if self._scope != "bodies" and ledger.read >= journal.tip.last and applier.behind < _PREFETCH_BEHIND:
                files = (i for i in ledger.open.values() if i.body and i.body.store == "blobs")
                applier.backlogs.expect(intent for intent in files if self._share.has(intent.key))
            await applier.changed.until(lambda: applier.behind < _MAX_BEHIND, 3600)
            await self._changed.until(lambda: ledger.read < self._wanted[0], _GATHER_S)
