"""A controller starts operations, passes them to the site that must run them, and takes over any that are orphaned."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from siteswitch.controller import hooks, inspect
from siteswitch.controller.dispatch import perform
from siteswitch.controller.duties import Duties
from siteswitch.controller.lagging import lagging
from siteswitch.controller.orphans import Orphans
from siteswitch.controller.roll import Roll
from siteswitch.controller.trigger import Trigger
from siteswitch.network.calls import NotDelivered, Unreachable
from siteswitch.operations import arming, conflicts
from siteswitch.operations.colleagues import CHANGES, Colleagues
from siteswitch.operations.early_repair import repair_early
from siteswitch.operations.run import Ended, Run, notable, site_running
from siteswitch.operations.scrubbing import keep_repairing_damage
from siteswitch.operations.status.gathering import Observer
from siteswitch.operations.status.guest import GuestWatch
from siteswitch.operations.status.survey import Survey
from siteswitch.operations.verify import as_it_stands, verify_failovers
from siteswitch.protocol import cases, operations, readiness
from siteswitch.protocol.advice import advise
from siteswitch.protocol.cases import Finding, FindingState, Lagging, Problem, Status
from siteswitch.protocol.keys import Key
from siteswitch.protocol.links import unmet
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.controllers import Changes, HoldSwitches, JobCheckIn, Start, Sync, Watch
from siteswitch.protocol.messages.readiness import AskWaysIn, CheckIn, Guards, Process
from siteswitch.protocol.operations import AnyOrder, Operation
from siteswitch.protocol.versions import Version
from siteswitch.protocol.ways_in import WaysIn, missing_jobs
from siteswitch.recovery.losses.release import Releaser
from siteswitch.recovery.report.unchecked import Reports
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.scrub.scrubber import is_compared
from siteswitch.site import Site
from siteswitch.site.links import judge_links, links_given_up
from siteswitch.stores.base import NotUpgraded, StoreError

_RUNS_KEPT = 200
_LINKS_S = 3.0
_CLAIM_S = 5.0
_ANSWERING_S = 0.2


class Controller:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name, self._casebook = site, name, site.stores.casebook
        self.site = site.name
        self._colleagues = Colleagues(site, name)
        self._survey, self._roll = Survey(site, name), Roll(site.stores.rows[0], name)
        self._observer = Observer(site, self._colleagues, self._survey)
        self._releaser = Releaser(site, self._colleagues.exchange)
        self._reports, self._guest = Reports(site), GuestWatch(site)
        self._runs: dict[str, Run] = {}
        self._repairing = asyncio.Lock()
        self._switches_from = -math.inf
        self._orphans = Orphans(site, name, self._colleagues, self._survey, self._runs, self._launch)

    async def run(self) -> None:
        site, repeat = self._site, self._site.journal.rest.repeat
        try:
            site.journal.watch()
            self._survey.start()
            self._observer.start()
            self._colleagues.start()
            Duties(site, self._colleagues, self._observer).start()
            Trigger(site, self._name, self._colleagues, self._survey, self._launch).start()
            site.tasks.spawn(repeat("releasing stranded writes", self._release_if_leading, 2))
            site.tasks.spawn(repeat("verifying the stores", self._verify_if_leading, 0.3))
            site.tasks.spawn(repeat("remembering the guards", self._roll.remember, 1))
            mending = partial(keep_repairing_damage, site, self._repairing, self._colleagues.leads)
            site.tasks.spawn(repeat("repairing damage", mending, 0))
            site.tasks.spawn(repeat("repairing after a failover", partial(repair_early, site, self._is_free), 0.1))
            await self._orphans.run()
        finally:
            site.tasks.cancel()

    async def finish_placing(self) -> None:
        """Before it is made anew for another peer, so that the order which changed the seat can answer."""
        for run in list(self._runs.values()):
            if isinstance(run.operation.order, operations.AnyPlace) and not run.operation.outcome:
                await run.changed.until(lambda run=run: run.operation.outcome, _CLAIM_S)  # type: ignore[misc]
                await asyncio.sleep(_ANSWERING_S)

    async def handle(self, call: Call[Any]) -> Any:
        match call:
            case Ping():
                return [id_ for id_, run in self._runs.items() if run.operation.outcome is None]
            case CheckIn():
                return await self._roll.check_in(call), self._survey.local
            case JobCheckIn():
                return await self._observer.jobs.check_in(call)
            case Guards():
                return await self._guards(call)
            case AskWaysIn():
                return await self._ways_in(call)
            case Start(id_, order, who, only_copy, part_of):
                return await self._start_here(id_, order, who, only_copy, part_of)
            case Watch(id_, revision, wait_s):
                return await self._watch_here(id_, revision, wait_s)
            case Changes(cursor):
                return await self._casebook.changes(cursor, CHANGES)
            case Sync():
                return await self._colleagues.pull()
            case HoldSwitches(seconds):
                return await self._hold_switches(seconds)
        raise Unreachable(f"a controller does not take {type(call).__name__}")

    async def _hold_switches(self, seconds: float) -> bool:
        """The scribes go on with a switch whose controller has just restarted, so the records count too."""
        recorded = await notable(self._site)
        if idle := all(each.outcome for each in (*recorded, *(run.operation for run in self._runs.values()))):
            self._switches_from = clock.now() + seconds
        return idle

    # Starting and following.

    async def start(self, id_: str, order: AnyOrder, who: str, *, only_copy: bool) -> Operation:
        if why := arming.too_new(self._site, order):  # It gets no record, which the earlier release could not read.
            (run := self._new_run(id_, order, who)).end(Ended("refused", why, "Run `upgrade --finish` first."))
            return run.operation
        home, only_copy = await self._home_of(order), only_copy or order.dry_run
        if home == self.site or id_ in self._runs:
            return await self._start_here(id_, order, who, only_copy)
        try:
            if isinstance(order, operations.Rejoin | operations.Reconcile):
                await self._colleagues.await_peer()
            call = Start(id_, order, who, only_copy)
            return await self._colleagues.call_peer(call, _CLAIM_S + 2, again=Start(id_, order, who, order.dry_run))
        except Unreachable as error:
            why = f"This must run at {home}, whose controllers do not answer."
            run = self._new_run(id_, order, who)
            if not (only_copy and isinstance(error, NotDelivered)):
                run.end(Ended("unknown", why, "See `status`."))
                return run.operation
            run.operation.home = home
            run.end(Ended("refused", why, "See `status`."))
            await self._keep(run.claim)  # At revision 0, so that it can replace no record of a copy that ran.
            return run.operation

    async def _home_of(self, order: AnyOrder) -> str:
        if isinstance(order, operations.Switch | operations.Rehearse | operations.Failover | operations.Arm):
            return order.to if order.to in self._site.config.sites else self.site
        if isinstance(order, operations.Disarm):  # Either site may be the one that is lost.
            return self.site
        # A site that is just back still takes itself for the writer, and these are the orders that it then gets.
        after_failover = isinstance(order, operations.Rejoin | operations.Reconcile)
        await (self._site.journal.survey() if after_failover else self._site.journal.refresh_nearest())
        with contextlib.suppress(Unreachable):
            writer = self._site.journal.state.writer
            return self._site.config.peer_of(writer) if isinstance(order, operations.Abort) else writer
        return self.site

    async def _start_here(self, id_: str, order: AnyOrder, who: str, only_copy: bool, part_of: str = "") -> Operation:
        if order.dry_run and id_ not in self._runs:  # It leaves no record, so it would never meet another order's.
            with contextlib.suppress(*FAULTS):
                async with asyncio.timeout(1):
                    if earlier := await self._casebook.operation(id_):
                        return earlier
        run = self._runs.get(id_) or self._launch(self._new_run(id_, order, who, part_of))
        await run.changed.until(lambda: run.holder or run.operation.outcome, _CLAIM_S + 1)
        if run.holder and not run.claimed:
            return run.holder
        if run.claimed or (only_copy and run.operation.outcome):
            return run.refresh()
        unsure, why = self._new_run(id_, order, who), f"{self.site}'s database does not answer"
        unsure.end(Ended("unknown", f"{why}, and an earlier copy of this order may have run.", "Ask `status`."))
        return unsure.operation

    async def watch(self, id_: str, revision: int, wait_s: float) -> Operation | None:
        operation = await self._watch_here(id_, revision, 0)
        if operation and (self._claimed(id_) or site_running(self._site, operation) == self.site):
            return await self._watch_here(id_, revision, wait_s)
        try:
            return await self._colleagues.call_peer(Watch(id_, revision, min(wait_s, 1.0)), 3.0) or operation
        except Unreachable as error:
            if operation and operation.outcome:
                return operation
            raise StoreError(f"{self._site.peer_name}, which runs the operation, does not answer") from error

    async def _watch_here(self, id_: str, revision: int, wait_s: float) -> Operation | None:
        if run := self._claimed(id_):
            if run.operation.outcome and run.operation.stores_verified is False:  # Its record may have changed since.
                with contextlib.suppress(*FAULTS):
                    if (stored := await self._casebook.operation(id_)) and stored.stores_verified:
                        return stored
            await run.changed.until(lambda: run.operation.revision > revision or run.operation.outcome, wait_s)
            return run.refresh()
        operation = await self._casebook.operation(id_)
        if operation and operation.home not in (None, self.site):
            return None  # One copy was refused here, which says nothing of another that went straight there.
        if operation and operation.outcome is None and operation.revision <= revision:
            await asyncio.sleep(min(wait_s, 0.2))
        return operation

    def _claimed(self, id_: str) -> Run | None:
        return run if (run := self._runs.get(id_)) and run.claimed else None

    def _new_run(self, id_: str, order: AnyOrder, who: str, part_of: str = "") -> Run:
        operation = Operation(id_, order, who, time.time(), self._name)
        operation.part_of = part_of or None
        return Run(self._site, operation, self._colleagues)

    def _launch(self, run: Run) -> Run:
        for id_ in [id_ for id_, other in self._runs.items() if other.operation.outcome][:-_RUNS_KEPT]:
            del self._runs[id_]
        self._site.journal.rest.stir()
        self._runs[run.operation.id] = run
        self._note_unprotected(run.operation)
        self._site.tasks.spawn(self._conduct(run))
        return run

    def _note_unprotected(self, operation: Operation) -> None:
        operation.unprotected_tables = sorted({*operation.unprotected_tables, *self._survey.unprotected_tables()})

    async def _conduct(self, run: Run) -> None:
        try:
            run.end(await self._work(run))
        except Ended:
            del self._runs[run.operation.id]
        except NotUpgraded:  # The order is forgotten, so that a resend is a first try.
            run.end(Ended("refused", operations.NOT_UPGRADED, "See that they run, and give the order again."))
            run.touch()
            del self._runs[run.operation.id]
        else:
            if not run.claimed:
                run.touch()
            await self._keep(run.save)
            run.touch()

    async def _work(self, run: Run) -> Ended:
        """Raises `Ended` if the operation is another controller's, and `NotUpgraded` if it cannot be recorded yet."""
        try:
            async with asyncio.timeout(_CLAIM_S):
                await run.claim()
        except NotUpgraded:
            raise
        except FAULTS:
            return Ended("refused", f"{self.site}'s database does not answer.", "Run `check`.")
        is_switch = isinstance(run.operation.order, operations.Switch | operations.Rehearse)
        if is_switch and not run.operation.part_of and (held_s := self._switches_from - clock.now()) > 0:
            await asyncio.sleep(held_s)
        carry_out = partial(perform, observer=self._observer, repairing=self._repairing)
        work = self._site.tasks.spawn(hooks.around(run, carry_out))
        try:
            while not (await asyncio.wait([work], timeout=0.25))[0]:
                self._site.journal.rest.stir()
                with contextlib.suppress(*FAULTS):
                    await run.save()
        finally:
            work.cancel()
        return work.result()

    async def _keep(self, save: Callable[[], Awaitable[None]]) -> None:
        """Record how an operation ended. Its answer waits only briefly for that."""

        async def insist() -> None:
            with contextlib.suppress(Ended):
                await persist(save, 3600)

        await asyncio.wait([self._site.tasks.spawn(insist())], timeout=1)

    def _is_free(self) -> bool:
        """It leads its site's controllers, and no order is repairing."""
        return self._colleagues.leads() and not self._repairing.locked()

    async def _release_if_leading(self) -> None:
        if self._is_free():
            await self._releaser.release()

    async def _verify_if_leading(self) -> None:
        if self._colleagues.leads():
            await verify_failovers(self._site, self._repairing)

    # Looking.

    async def brief_status(self) -> Status:
        return await self._observer.brief()

    async def status(self) -> Status:
        status = await self._observer.status()
        running = [run for run in self._runs.values() if run.claimed and run.operation.outcome is None]
        if mine := [run for run in running if not run.operation.order.dry_run]:
            status.operation = mine[-1].refresh()
        elif status.operation and self._claimed(status.operation.id):
            status.operation = None
        elif status.operation:
            with contextlib.suppress(*FAULTS):
                async with asyncio.timeout(0.2):
                    latest = await self.watch(status.operation.id, 0, 0)
                    status.operation = latest if latest and latest.outcome is None else None
        status.armed, status.disarmed = await arming.standing(self._site)
        if status.armed:
            status.armed.obstacle = " ".join(await arming.obstacles(self._site, status))
        if not (self._is_confirmed_writer() or await self._colleagues.has_peers_records()):
            status.open_findings = status.conflicts = None
        with contextlib.suppress(Unreachable):
            sites = self._site.journal.state.sites.values()
            status.advice = advise(status, given_up=any(site.standing == "abandoned" for site in sites))
        await self._guest.describe(status)
        return status

    def _is_confirmed_writer(self) -> bool:
        journal = self._site.journal
        with contextlib.suppress(Unreachable):
            return journal.decisive(journal.tips) and journal.state.writer == self.site
        return False

    async def has_writers_records(self) -> bool:
        await self._site.journal.survey()
        if self._is_confirmed_writer():
            return True
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_CLAIM_S):
                await self._colleagues.pull()
            return True
        return False

    async def _catch_up(self) -> None:
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(2):
                await self._colleagues.pull()

    async def history(self, limit: int) -> list[Operation]:
        await self._catch_up()
        return await self._casebook.operations(limit)

    async def silent_shards(self) -> list[int]:
        return await self._reports.silent_cells()

    async def missing_links(self, keys: Sequence[Key]) -> dict[Key, list[Key]]:
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_LINKS_S):
                heads = await self._site.stores.heads(keys)
                verdicts = await judge_links(self._site.stores, (link for one in heads.values() for link in one.links))
            return {key: list(unmet(head.links, verdicts)) for key, head in heads.items()}
        return {}

    async def dead_links(self, keys: Sequence[Key]) -> dict[Key, list[Key]]:
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_LINKS_S):
                return await links_given_up(self._site.stores, keys)
        return {}

    async def report(
        self, operation: str | None, without: Collection[int] = ()
    ) -> tuple[Operation, dict[tuple[str, FindingState], int]] | None:
        with contextlib.suppress(*FAULTS):
            # Just after a failover the report is here, and the other site may be silent.
            state = self._site.journal.state
            if state.sites[self._site.peer_name].standing == "member":
                await self._colleagues.pull()
        if operation == cases.DAMAGE:
            verified = not without and await is_compared(self._site)
            found: Operation | None = Operation(
                operation, operations.Audit(), "the auditors", 0, outcome="done", stores_verified=verified
            )
        elif operation:
            found = await self._casebook.operation(operation)
            if found and found.same_as is not None:
                found = await self._casebook.operation(found.same_as)
        else:
            found = await self._latest_report()
        if not found:
            return None
        self._note_unprotected(found)
        counts = await self._reports.counts(found, without)
        return await as_it_stands(self._site, found), counts

    async def _latest_report(self) -> Operation | None:
        """A give-up makes its failover's report the latest again, since that lists what was given up."""
        listed = await notable(self._site)
        # A failover notes its report only after it has moved the writer. No earlier report may pass for it meanwhile.
        if state := self._site.journal.state_if_known():
            moved = next((op for op in listed if op.id == state.operation), None)
            if moved and isinstance(moved.order, operations.Failover) and not (moved.report or moved.outcome):
                return moved
        reports = [op for op in listed if op.report is not None]
        failover = next((op for op in reports if isinstance(op.order, operations.Failover)), None)
        if failover and failover is not reports[0]:
            for op in await self._casebook.operations(_RUNS_KEPT):
                gave_up = isinstance(op.order, operations.Reconcile) and op.order.give_up_on and op.begun
                if gave_up and op.rank > reports[0].rank:
                    return failover
        return next(iter(reports), None)

    async def writes(self, operation: str) -> dict[FindingState, int]:
        return await self._casebook.writes(operation)

    async def unsettled(self, without: Collection[int] = ()) -> set[str]:
        return await self._reports.book(without).unsettled()

    async def findings(
        self,
        operation: str | None,
        states: Sequence[FindingState] = (),
        *,
        after: tuple[Key, str] | None = None,
        limit: int = 10_000,
        each: bool = False,
        without: Collection[int] = (),
    ) -> list[Finding]:
        return await self._reports.findings(operation, states, after, limit, each=each, without=without)

    async def conflict(self, key: Key, version: Version | None) -> conflicts.Sides:
        return await conflicts.show_conflict(self._site, key, version)

    async def explain(self, key: Key) -> dict[str, Any]:
        return await inspect.explain(self._site, key)

    async def lagging(self) -> Lagging:
        return await lagging(self._site)

    async def check(self) -> tuple[list[Problem], list[Process]]:
        return await self._survey.check()

    async def _guards(self, call: Guards) -> tuple[list[Problem], list[Process]]:
        guards, vanished = await self._roll.guards(
            roll_call=call.roll_call, patience_s=call.patience_s, check=call.check
        )
        if call.uptime_s is not None:
            starting = readiness.unchecked(f"{self.site} guards", f"{self._name} has only just started")
            return [] if self._roll.has_heard_all(call.uptime_s) else [starting], guards + self._roll.silent_older()
        problems = [*readiness.of_guards(self.site, guards, vanished), *self._survey.of_processes(guards)]
        problems += [*readiness.of_machines(guards), *self._missing_jobs()]
        return problems, guards if call.listed else []

    def _missing_jobs(self) -> list[Problem]:
        """They are only warnings here, since an operator may accept them for a move."""
        jobs, peer, state = self._observer.jobs, self._site.peer_name, self._site.journal.state_if_known()
        if not (state and self.site in state.sites and self._roll.has_heard_all()):
            return []
        missing = missing_jobs(self.site, jobs.programs(self.site), peer, jobs.programs(peer))
        return [replace(problem, severity="warning") for problem in missing]

    async def _ways_in(self, call: AskWaysIn) -> WaysIn:
        jobs = self._observer.jobs
        programs = jobs.programs(self.site)
        if call.roll_call:
            _, programs = await asyncio.gather(
                self._roll.guards(roll_call=True, patience_s=0), jobs.roll_call(self.site)
            )
        return replace(self._roll.ways_in(answered=call.answered), jobs=programs)
