"""Who writes, how far each store trails, and what a failover would lose now.

It follows the journal and remembers the keys above each watermark, so an answer costs one round trip to the keepers and
no search of a store. A lag that cannot be known is None, never zero.
"""

import asyncio
import contextlib
from array import array
from collections import Counter, deque
from collections.abc import Callable
from functools import cache, partial
from itertools import chain

from msgspec.structs import replace

from siteswitch.network.calls import Unreachable
from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.jobs import Jobs
from siteswitch.operations.peer import why_stuck
from siteswitch.operations.run import notable, site_running
from siteswitch.operations.status.cells import Cells
from siteswitch.operations.status.listing_rows import ListingRows
from siteswitch.operations.status.mended import only_at_the_writer
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol import quorum
from siteswitch.protocol.cases import Problem, SiteStatus, Status, StoreLag
from siteswitch.protocol.journal import DURABLE, STORES, Carriage, Intent, Lane, State, Store, whole_through
from siteswitch.protocol.keys import Key, key_hash
from siteswitch.protocol.ledger import Batch, Ledger
from siteswitch.protocol.messages.transfers import Copied, Left
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.readiness import Verdict, sentences, with_fixes, writes_afar, writes_at
from siteswitch.protocol.tips import newest, voting
from siteswitch.protocol.transactions import rows_of
from siteswitch.protocol.versions import Version, sequence_of
from siteswitch.replication.progress import in_words, what_is_left
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.rest import BEAT_S
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import first_to_end, together
from siteswitch.site import Site
from siteswitch.stores.sharded import Stores

_WRITES_KEPT = 200_000
_HALVES, _LISTED = 1 << 62, 1 << 32
_MOST_UNREAD = 20_000
_SILENT_S = 2.0
_FEW_SHARDS = 3
_COUNTING_S = 0.25
_SHARE_MS = 10_000
_CATCH_UP_S = 0.5


def _writes_of(batch: Batch, delivered: Version) -> list[Intent]:
    """A store that has gone backwards may lack a put that was `delivered`, and whose parcel has been erased."""
    rows = [replace(row, carriage=Carriage.CARRIED) for one in batch.transactions for row in rows_of(one.intent)]
    return [replace(i, carriage=Carriage.BARE) if i.version <= delivered else i for i in batch.committed] + rows


def _hash(stores: Stores, store: Store, intent: Intent) -> int:
    """It is odd for a write whose data is in the journal. The standby may trail by that, but no failover loses it,
    unless the writer is alone with the journal. Half of it, divided by the number of cells, leaves the key's cell.
    The quotient ends in its `key_hash`."""
    is_in_journal = intent.carriage >= Carriage.CARRIED and not (intent.forwarded and store in stores.bodies)
    return _name(stores, intent.key) << 1 | is_in_journal


def _name(stores: Stores, key: Key) -> int:
    cells = len(stores.cells)
    return (hash(key) % (_HALVES // cells // _LISTED) * _LISTED + key_hash(key)) * cells + stores.shard_index(key)


class _Backlog:
    """One store's keys above its mark. Past a limit the oldest are only counted, so a key may count twice."""

    def __init__(self, store: Store, stores: Stores, since: Version) -> None:
        self._since = since
        """It is given every write above this."""
        self._store, self._hash = store, partial(_hash, stores, store)
        self._versions, self._hashes = array("q"), array("q")
        """Of its writes, oldest first. Keeping the keys themselves would take ten times the memory."""
        self._batches: deque[tuple[Version, int]] = deque()
        """Each one's newest version and its time."""
        self._spilled: deque[tuple[Version, int, int]] = deque()
        """Each lot's newest version, its keys, and those of them that are bare."""
        self.mark: Version = 0
        self.published: Version = 0
        """The highest mark that the journal has shown. This site's databases may have shown a higher one since."""
        self.moved_at = clock.now()

    def add(self, intents: list[Intent], elapsed_ms: int) -> None:
        if intents := sorted((i for i in intents if i.version > self.mark), key=lambda i: i.version):
            self._versions.extend(intent.version for intent in intents)
            self._hashes.extend(map(self._hash, intents))
            if len(self._batches) > 100 and elapsed_ms - self._batches[-1][1] < 1000:
                elapsed_ms = self._batches.pop()[1]
            self._batches.append((intents[-1].version, elapsed_ms))
        if len(self._hashes) > _WRITES_KEPT:
            oldest = slice(_WRITES_KEPT // 10)
            keys = set(self._hashes[oldest])
            self._spilled.append((max(self._versions[oldest]), len(keys), sum(key % 2 == 0 for key in keys)))
            del self._versions[oldest], self._hashes[oldest]

    def prune(self, mark: Version) -> None:
        if mark > self.mark:
            self.mark, self.moved_at = mark, clock.now()
        verified = next((index for index, version in enumerate(self._versions) if version > mark), len(self._hashes))
        del self._versions[:verified], self._hashes[:verified]
        while self._batches and self._batches[0][0] <= mark:
            self._batches.popleft()
        while self._spilled and self._spilled[0][0] <= mark:
            self._spilled.popleft()

    def spilled(self, *, carried_too: bool = True) -> int:
        return sum(keys if carried_too else bare for _, keys, bare in self._spilled)

    def keys(self, latest: list[Intent]) -> set[int]:
        return {self._hash(i) for i in latest if i.version > self.mark and _concerns(i, self._store)}.union(
            self._hashes
        )

    def keys_above(self, marks: list[Version], latest: list[Intent]) -> set[int]:
        """Those above their own cell's mark."""
        recent = ((i.version, self._hash(i)) for i in latest if _concerns(i, self._store))
        writes, cells = chain(zip(self._versions, self._hashes, strict=True), recent), len(marks)
        return {key >> 1 for version, key in writes if version > marks[(key >> 1) % cells]}

    def knows_keys_above(self, mark: Version) -> bool:
        return self._since <= mark and all(newest <= mark for newest, _, _ in self._spilled)

    def lag(self, keys: set[int], now_ms: float) -> StoreLag:
        behind = len({key | 1 for key in keys}) + self.spilled()
        oldest_ms = self._batches[0][1] if self._batches else now_ms
        return StoreLag(behind, round(max(0.001, (now_ms - oldest_ms) / 1000), 3) if behind else 0)


def _concerns(intent: Intent, store: Store) -> bool:
    if intent.part and intent.carriage:
        return store == "rows"
    return store in ("rows", "cache") or (intent.body is not None and intent.body.store == store)


def _judged(status: SiteStatus, verdict: Verdict) -> SiteStatus:
    status.ready, status.takes_writes = verdict.ready, status.state == "writer" and verdict.takes_writes
    status.problems, status.warnings = sentences(verdict.problems), sentences(verdict.warnings)
    status.fixes = with_fixes(verdict.problems) | with_fixes(verdict.warnings)
    if status.state == "writer" and not status.takes_writes:
        status.note = status.note or status.problems[0]
    return status


class Observer:
    def __init__(self, site: Site, colleagues: Colleagues, survey: Survey) -> None:
        self._site, self._journal, self._colleagues, self.survey = site, site.journal, colleagues, survey
        self.jobs = Jobs()
        self._cells = {name: Cells(site, name) for name in site.config.sites}
        self._backlogs: dict[str, dict[Store, _Backlog]] = {}
        self._ledger, self._listers = Ledger(0), ListingRows(site, 0)
        self._flaws: dict[str, str] = {}
        """What each site's adopted tables and buckets were last known to lack."""
        self._troubles: dict[str, str] = {}
        """Why a watermark of each site stands still."""
        self._stuck_lanes: dict[str, list[Problem]] = {}
        """Those whose work fails, and is not only slow."""
        self._left: dict[str, dict[Copied, Left]] = {}
        self._lost_track: dict[str, set[Store]] = {}
        """Each site's stores that have lost a part, as far as their databases last said."""
        self._puts: deque[tuple[int, int, int]] = deque(maxlen=1_000)
        """For each recent batch, its time, its clients' puts, and those of them that were carried."""
        self._own_marks: tuple[float, dict[Lane, Version]] = (-_SILENT_S, {})

    def start(self) -> None:
        tasks, rest = self._site.tasks, self._journal.rest
        tasks.spawn(repeat("following the journal", self._follow, 0.2))
        tasks.spawn(rest.repeat("reading the watermarks", self._read_marks, 0.2, BEAT_S))
        for name in self._site.config.sites:
            tasks.spawn(rest.repeat(f"asking {name}'s auditors", partial(self._read_trouble, name), 1.0))
        for name in self._site.config.sites if self._site.stores.tables() else ():
            tasks.spawn(rest.repeat(f"looking at {name}'s adopted tables", partial(self._read_flaw, name), 0.3))

    async def _read_flaw(self, name: str) -> None:
        with contextlib.suppress(*FAULTS):
            self._flaws[name] = await self._site.stores_of(name).flaw()

    async def _read_trouble(self, name: str) -> None:
        if whole_through(self._marks(name)) < self._journal.tip.start and self._colleagues.reachable(name):
            with contextlib.suppress(*FAULTS):
                looks = await together(watch.look(self._site, cell) for cell in self._site.stores_of(name).cells)
                self._lost_track[name] = {store for cell in looks for store in cell if cell[store].lost_track}
        self._left[name] = await what_is_left(self._site, name) if self._colleagues.reachable(name) else {}
        stuck = self._colleagues.reachable(name) and any(self.stuck(name, store) for store in STORES)
        self._troubles[name] = await why_stuck(self._site, name) if stuck else ""
        self._stuck_lanes[name] = await self.survey.stuck_lanes(name) if self._troubles[name] else []

    async def _count_again(self, name: str) -> None:
        """While a long copy is under way, since the last count may be a second old."""
        if any(in_words(*one) for one in self._left.get(name, {}).items()):
            with contextlib.suppress(*FAULTS):
                self._left[name] = await asyncio.wait_for(what_is_left(self._site, name), _COUNTING_S)

    def stuck(self, site: str, store: Store) -> bool:
        return site in self._backlogs and clock.now() - self._backlogs[site][store].moved_at > 1.5

    async def _read_marks(self) -> None:
        """The auditors' word is a few tenths of a second older, but takes no call to each shard."""
        journal, stores = self._journal, self._site.stores
        if len(stores.cells) > _FEW_SHARDS and any(tip.state for tip in journal.tips.values()):
            tip, here = journal.tip, journal.state.sites[self._site.name]
            if (age_s := tip.silent_s + (tip.elapsed_ms - here.reported_ms) / 1000) < _SILENT_S / 4:
                self._own_marks = clock.now() - age_s, here.marks
                return
        self._own_marks = clock.now(), await stores.marks()

    def _marks(self, site: str) -> dict[Lane, Version]:
        if site == self._site.name and clock.now() - self._own_marks[0] < _SILENT_S:
            return self._own_marks[1]
        return self._journal.state.sites[site].marks

    def _prune(self) -> bool:
        """False if a store has gone backwards, so that what was forgotten is needed again."""
        start = self._journal.tip.start
        for site, backlogs in self._backlogs.items():
            marks, published = self._marks(site), self._journal.state.sites[site].marks
            # While a database of this site is silent, the marks are the auditors' last word, which may only be old.
            may_be_old = site == self._site.name and clock.now() - self._own_marks[0] >= _SILENT_S
            for store, backlog in backlogs.items():
                mark, backlog.published = marks.get(store, 0), max(backlog.published, published.get(store, 0))
                expected = min(backlog.mark, backlog.published) if may_be_old else backlog.mark
                if start <= mark < expected and clock.now() - backlog.moved_at > _SILENT_S:
                    return False
                backlog.prune(mark if mark >= start else 0)
        return True

    async def _follow(self) -> None:
        sites, start = self._site.config.sites, self._journal.tip.start
        marks = [mark for site in sites for store in STORES if (mark := self._marks(site).get(store, 0)) >= start]
        self._ledger = Ledger(min(marks, default=start))
        self._backlogs = {
            site: {store: _Backlog(store, self._site.stores, self._ledger.read) for store in STORES} for site in sites
        }
        self._listers = ListingRows(self._site, self._ledger.read)
        await first_to_end([self._read(), self._listers.run()])

    async def _read(self) -> None:
        async for batch in self._journal.follow(self._ledger, pace_s=0.1, rests=True):
            if not self._prune():
                return
            if puts := [i.carriage >= Carriage.CARRIED for i in batch.committed if not (i.deleted or i.basis)]:
                self._puts.append((batch.elapsed_ms, len(puts), sum(puts)))
            writes = _writes_of(batch, max((tip.delivered_through for tip in self._journal.tips.values()), default=0))
            self._listers.add(writes, batch.read)
            for store in STORES:
                intents = [self._as_carried(intent) for intent in writes if _concerns(intent, store)]
                for backlogs in self._backlogs.values():
                    backlogs[store].add(intents, batch.elapsed_ms)

    def _as_carried(self, write: Intent) -> Intent:
        """No failover loses a delete. Where nothing is carried it still counts, so that 0 says that nothing trails."""
        return replace(write, carriage=Carriage.CARRIED) if write.deleted and self._site.config.carry_bytes else write

    async def brief(self) -> Status:
        """Only who writes and who answers, for a caller that seeks the writer."""
        journal = self._journal
        await journal.refresh_nearest()
        status = Status(None, None, None, None, None, {}, quorum.holding(journal.places, voting(journal.tips)))
        status.sites = {name: SiteStatus("unreachable", {}) for name in self._site.config.sites}
        if any(tip.state for tip in journal.tips.values()):
            status.epoch, status.writer = journal.state.epoch, journal.state.writer
            status.sites = {name: self._site_status(name, journal.state, None) for name in status.sites}
        return status

    async def status(self) -> Status:
        site, journal = self._site, self._journal
        await journal.refresh_nearest()
        ledger, reading = self._ledger, site.tasks.spawn(self._latest())
        counting = site.tasks.spawn(together(map(self._count_again, site.config.sites)))
        judging = site.tasks.spawn(self._verdicts())
        status = Status(None, None, None, None, None, {}, quorum.holding(journal.places, voting(journal.tips)))
        dangling = 0
        with contextlib.suppress(*FAULTS):
            # A database that is only slow is waited for, until it counts as silent.
            async with asyncio.timeout(max(0.25, self._own_marks[0] + _SILENT_S - clock.now())):
                counts = await site.stores.casebook.counts()
                status.open_findings = sum(lines for (_, state), lines in counts.items() if state == "open")
                dangling = counts.get(("dangling", "open"), 0)
                status.conflicts = await site.stores.casebook.conflicts()
                status.operation = next(filter(self._is_running, await notable(site)), None)
        latest, verdicts = await reading, dict(zip(site.config.sites, await judging, strict=True))
        await counting
        status.unprotected_tables = self.survey.unprotected_tables()
        if not any(tip.state for tip in journal.tips.values()):
            unknown = {store: StoreLag() for store in STORES}
            for name, verdict in verdicts.items():
                status.sites[name] = _judged(SiteStatus("unreachable", unknown, "no keeper answers"), verdict)
            return status
        if (state := journal.state).writer not in verdicts:
            raise Unreachable("a seat has just changed hands")
        if not (self._prune() and self._ledger is ledger):
            latest = None
        status.epoch, status.writer = state.epoch, state.writer
        since_ms = journal.tip.elapsed_ms - _SHARE_MS
        if recent := [(puts, carried) for at_ms, puts, carried in self._puts if at_ms > since_ms]:
            status.carried_share = round(sum(carried for _, carried in recent) / sum(puts for puts, _ in recent), 4)
        standby = site.config.peer_of(state.writer)
        # No switch could end. But while the writer is in trouble, the standby's lanes may fail only for want of it.
        if verdicts[state.writer].ready and (stuck := self._stuck_lanes.get(standby)):
            verdicts[standby] = Verdict(verdicts[standby].problems + stuck, verdicts[standby].warnings)
        keys = None if latest is None else cache(lambda name, store: self._backlogs[name][store].keys(latest))
        status.sites = {name: _judged(self._site_status(name, state, keys), verdicts[name]) for name in verdicts}
        for name, of_site in status.sites.items():
            behind = self._behind_by_cell(name, of_site, latest)
            self._cells[name].describe(of_site, verdicts[name], self.survey.silent(), behind)
        if status.sites[state.writer].state == "unreachable":
            status.writes = writes_afar(state, journal.places, journal.tips)
        else:
            fails = partial(self._cells[state.writer].all_fail, verdicts[state.writer])
            status.failing_kinds = [name for name, kind in site.config.kinds.items() if fails(kind.body)]
            every_kind = 0 < len(status.failing_kinds) == len(site.config.kinds) and not site.config.adopt.tables
            status.writes = writes_at(verdicts[state.writer], all_fail=every_kind or fails(None))
        if (
            keys
            # A site that has come back may have lost a store, which its marks show only once it has rejoined.
            and status.sites[standby].state == "standby"
            # Marks speak only for stores that answer.
            and not self._cells[standby].has_failing_store(verdicts[standby])
            and not self._flaws.get(standby)
            and all(self._marks(standby).get(store, 0) >= journal.tip.start for store in DURABLE)
        ):
            at_risk = {key >> 1 for store in DURABLE for key in keys(standby, store) if key % 2 == 0 or state.alone}
            spilled = max(self._backlogs[standby][store].spilled(carried_too=state.alone) for store in DURABLE)
            if dangling:
                mended = await only_at_the_writer(site, state.writer, status.open_findings or 0)
                at_risk.update(_name(site.stores, key) for key in mended or ())
                spilled += dangling if mended is None else 0
            hashes = None if spilled else {key // len(site.stores.cells) % _LISTED for key in at_risk}
            listers = await self._listers.count(hashes, latest or [], lambda key: _name(site.stores, key) in at_risk)
            status.at_risk_keys = None if listers is None else len(at_risk) + spilled + listers
        return status

    async def _verdicts(self) -> list[Verdict]:
        """At rest the stores and nodes are asked rarely, so it asks them first."""
        site = self._site
        if self._journal.rest.has_rested_within(BEAT_S):
            flaws = [self._read_flaw(name) for name in site.config.sites if site.stores.tables()]
            asking = [site.tasks.spawn(work) for work in (self.survey.catch_up(_CATCH_UP_S), *flaws)]
            await asyncio.wait(asking, timeout=_CATCH_UP_S)
        return await together(map(self.survey.verdict, site.config.sites))

    def _behind_by_cell(self, name: str, site: SiteStatus, latest: list[Intent] | None) -> list[int | None]:
        """The site's marks are its lowest cell's, and stand still with any. So each cell is measured by its own."""
        cells = range(len(self._site.stores.cells))
        if latest is None or site.state in ("unreachable", "fenced") or self._flaws.get(name):
            return [None for _ in cells]
        probed, keys, unknown = self.survey.marks(name), set[int](), set[int]()
        for store in (store for store in DURABLE if store == "rows" or store in self._site.stores.bodies):
            backlog, own = self._backlogs[name][store], [probed.get(cell, {}).get(store, 0) for cell in cells]
            marks = [max(mark, backlog.mark) for mark in own]
            keys |= backlog.keys_above(marks, latest)
            unknown.update(cell for cell in cells if not own[cell] and site.stores[store].behind_keys is None)
            unknown.update(cell for cell in cells if not backlog.knows_keys_above(marks[cell]))
        counts = Counter(key % len(cells) for key in keys)
        return [None if cell in unknown else counts[cell] for cell in cells]

    def _is_running(self, operation: Operation) -> bool:
        return operation.outcome is None and self._colleagues.reachable(site_running(self._site, operation))

    async def _latest(self) -> list[Intent] | None:
        """The writes that may have been acknowledged, and that the backlogs lack. None if they cannot be known."""
        journal, ledger, committed = self._journal, self._ledger.fork(), []
        if not (self._backlogs and journal.decisive(journal.tips)):
            return None
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_SILENT_S):
                tips = await journal.survey()
                if not self._site.knows_every_write(tips):
                    return None
                if sequence_of(newest(tips).last) - sequence_of(ledger.read) < _MOST_UNREAD:
                    while ledger.read < newest(tips).last:
                        committed += _writes_of(await journal.read_toward(ledger, tips), 0)
                    return list(map(self._as_carried, (*committed, *ledger.open.values())))
        return None

    def _site_status(self, name: str, state: State, keys: Callable[[str, Store], set[int]] | None) -> SiteStatus:
        journal, published = self._journal, state.sites[name]
        result = SiteStatus("standby", {store: StoreLag() for store in STORES})
        result.jobs = {job.name: job.running for job in self.jobs.at(name)}
        silent_s = min(tip.silent_s for tip in journal.tips.values())
        if not self._colleagues.reachable(name):
            result.state = "unreachable"
        elif name == state.writer and not journal.decisive(journal.tips):
            result.state, result.note = "fenced", "it cannot reach a second place, so it takes no writes"
        elif name == state.writer:
            result.state = "writer"
        elif published.standing != "member":
            result.state = "rejoining" if published.standing == "rejoining" else "fenced"
        fresh = journal.tip.elapsed_ms - published.reported_ms < 1000 * _SILENT_S and silent_s < _SILENT_S
        if name == self._site.name:
            fresh = clock.now() - self._own_marks[0] < _SILENT_S
        if fresh and keys and result.state not in ("unreachable", "fenced"):
            marks, now_ms = self._marks(name), journal.tip.elapsed_ms + 1000 * silent_s
            for store in STORES:
                if marks.get(store, 0) >= journal.tip.start:
                    result.stores[store] = self._backlogs[name][store].lag(keys(name, store), now_ms)
                elif store in self._lost_track.get(name, ()):
                    result.note = f"it has lost some of its {store}, and is copying them back"
                else:
                    result.note = f"its first copy of {store} is not finished"
        if result.state not in ("unreachable", "fenced"):
            notes = [result.note, self._troubles.get(name)]
            for store, left in self._left.get(name, {}).items():
                if (lag := result.stores[store]).behind_keys == 0:
                    lag.behind_bytes = lag.seconds_left = 0
                else:
                    lag.behind_bytes = None if left.uncounted else left.bytes
                    lag.seconds_left = left.seconds and round(left.seconds, 1)
                    notes.append(in_words(store, left))
            result.note = "; ".join(filter(None, notes))
        if flaw := self._flaws.get(name):
            result.stores["rows"], result.stores["blobs"], result.note = StoreLag(), StoreLag(), flaw
        return result
