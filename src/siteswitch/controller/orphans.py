"""Carries on what another controller of this site, or an earlier life of this one, has left unfinished."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping

from siteswitch.network.calls import Unreachable
from siteswitch.operations import lost_target
from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.report import finish_late
from siteswitch.operations.run import Ended, Run, notable, site_running
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol import operations
from siteswitch.protocol.journal import State
from siteswitch.protocol.operations import Operation
from siteswitch.protocol.trust import is_admitted
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Casebook
from siteswitch.stores.cell import Cell

log = logging.getLogger(__name__)
_NO_SCRIBE_S = 1.0
_TAKEOVER_REVISIONS = 1_000_000
"""Puts a new owner's record so far ahead that the old owner, should it wake, can save nothing."""
_AHEAD_OF_ITS_SITE = 3
"""So many takeovers' worth, to outrank the controller that takes it over when its own site is back."""


class Orphans:
    def __init__(
        self,
        site: Site,
        name: str,
        colleagues: Colleagues,
        survey: Survey,
        runs: Mapping[str, Run],
        launch: Callable[[Run], object],
    ) -> None:
        self._site, self._name, self._casebook = site, name, site.stores.casebook
        self._colleagues, self._survey, self._runs, self._launch = colleagues, survey, runs, launch
        self._controllers = list(site.config.places[site.name].controllers)
        self._orphaned_at: dict[str, float] = {}
        self._left_to_stand = ""
        """The last switch to the other site that was found to need no way back."""

    async def run(self) -> None:
        repeat = self._site.journal.rest.repeat
        self._site.tasks.spawn(repeat("looking for switches to a lost site", self._end_lost_switches, 1))
        self._site.tasks.spawn(repeat("finishing a late report", self._finish_report, 1))
        await repeat("looking for orphaned operations", self._take_over, 0.3)

    async def _take_over(self) -> None:
        """Each controller waits a little longer than the one listed before it, so that they seldom race."""
        now, orphans = clock.now(), {}
        for operation in await self._unfinished():
            self._site.journal.rest.stir()
            run, owner = self._runs.get(operation.id), operation.controller
            running = self._colleagues.runs(owner, operation.id)
            if not running and not (run and run.operation.outcome is None):
                orphans[operation.id] = since = self._orphaned_at.get(operation.id, now)
                if now - since > 1 + 0.5 * self._controllers.index(self._name):
                    await self._adopt(operation, 1)
        self._orphaned_at = orphans

    async def _end_lost_switches(self) -> None:
        """Those to the other site, if none of its controllers is left to say that they have aborted, or to go back."""
        site = self._site
        if not site.journal.tips or self._colleagues.peer_can_act() or not self._colleagues.leads():
            return
        for operation in await notable(site):
            unfinished = isinstance(operation.order, operations.Switch) and not operation.outcome
            if not unfinished or site_running(site, operation) != site.peer_name:
                continue
            if lost_target.has_gone_back(site, operation) or await lost_target.has_aborted(site, operation):
                await self._adopt(operation, _AHEAD_OF_ITS_SITE)
            elif site.journal.state.operation == operation.id != self._left_to_stand:
                await self._take_back_if_failing(operation.id)

    async def _take_back_if_failing(self, id_: str) -> None:
        """The record at the switch's own site decides. It may have ended there, and taking it over there stops a
        controller that wakes or comes back."""
        site, theirs = self._site, self._site.peer.casebook
        if not (switch := await theirs.operation(id_)):
            return
        failure = await lost_target.try_writes(Run(site, switch, self._colleagues), self._survey)
        if failure == "":
            self._left_to_stand = id_
        now = await theirs.operation(id_) if failure and not self._colleagues.peer_can_act() else None
        if now and now.revision == switch.revision and not now.outcome and site.journal.state.operation == id_:
            now.trial_failure = failure
            await self._adopt(now, _AHEAD_OF_ITS_SITE, theirs)

    async def _finish_report(self) -> None:
        journal = self._site.journal
        if journal.tips and (pending := journal.state.failover) and journal.state.writer == self._site.name:
            operation = await self._casebook.operation(pending.operation)
            if operation and operation.outcome and operation.late and self._colleagues.leads():
                await finish_late(self._site, operation.id)

    async def _adopt(self, operation: Operation, leaps: int, first_in: Casebook | None = None) -> None:
        if not await self._is_still_an_order(operation):
            return
        if (stored := await self._casebook.operation(operation.id)) and stored.revision > operation.revision:
            return  # It has gone on meanwhile.
        owner = operation.controller
        operation.controller, operation.steps = self._name, operation.steps or [operations.Step(operations.CHECK)]
        operation.revision = (operation.revision // _TAKEOVER_REVISIONS + leaps) * _TAKEOVER_REVISIONS
        if (not first_in or await first_in.save(operation)) and await self._casebook.save(operation):
            log.warning("taking over from %s", owner, extra={"operation": operation.id})
            self._launch(Run(self._site, operation, self._colleagues))

    async def _is_still_an_order(self, operation: Operation) -> bool:
        """A backup keeps an operation as it was at that moment, however it ended. Such a record is closed at the next
        revision, so that it cannot replace the true one."""
        site, journal = self._site, self._site.journal
        await journal.survey()
        if not any(tip.state for tip in journal.tips.values()):
            return True  # It will find that for itself.
        state = journal.state
        if state.failover and state.failover.operation == operation.id:
            return True
        if (run := self._runs.get(operation.id)) and run.claimed and run.operation.revision >= operation.revision:
            run.touch()  # It has ended here, and its record has yet to say so.
            await self._casebook.save(run.operation)
            return False
        event = f"{site.name}'s database has gone backwards"
        if state.sites[site.name].rolled_back <= operation.position:
            # Only a scribe can have a restarted database checked, and a move may be what is to bring one.
            no_scribe = min(tip.silent_s for tip in journal.tips.values()) > _NO_SCRIBE_S
            is_move = isinstance(operation.order, operations.Switch | operations.Failover)
            # Nor is it checked at a site that has not rejoined, unless by this failover. If the site has written
            # since the order, the record can only be a backup's.
            here = state.sites[site.name]
            is_out = here.standing in ("fenced", "abandoned") and here.wrote_until <= operation.position
            if (is_move and no_scribe) or (is_out and isinstance(operation.order, operations.Failover)):
                return True
            is_checked = all(await together(self._is_checked(cell, state) for cell in site.stores.cells))
            # A failover's record is left for the rejoin to judge, since it may carry a report.
            may_wait = here.standing not in ("fenced", "abandoned") or isinstance(operation.order, operations.Failover)
            if is_checked or may_wait:
                return is_checked
            event = f"{site.name} is fenced, and its database has restarted"
        with contextlib.suppress(*FAULTS):
            await self._colleagues.pull()
        why = f"{event} since this was ordered, so how it ended is not known here."
        Run(site, operation, self._colleagues).end(Ended("unknown", why, "It is not run again. See `status`."))
        operation.revision += 1
        await self._casebook.save(operation)
        return False

    async def _is_checked(self, cell: Cell, state: State) -> bool:
        """One that is silent has not given the record either."""
        with contextlib.suppress(*FAULTS):
            async with asyncio.timeout(_NO_SCRIBE_S):
                return is_admitted(await cell.rows.record(), state, self._site.name, cell.index)
        return True

    async def _unfinished(self) -> list[Operation]:
        """First the failover whose report the journal still waits for, even if its record is lost."""
        site = self._site
        unfinished = [op for op in await notable(site) if op.outcome is None and site_running(site, op) == site.name]
        with contextlib.suppress(Unreachable):
            state = site.journal.state
            if (pending := state.failover) and state.writer == site.name:
                report = await self._casebook.operation(pending.operation)
                report = report or Operation(
                    pending.operation, operations.Failover(site.name), "", time.time(), self._name
                )
                if report.outcome and report.late:
                    return unfinished
                report.outcome, report.steps = None, report.steps or [operations.Step("seal")]
                return [report, *(op for op in unfinished if op.id != report.id)]
        return unfinished
