"""What an operation owes the application, though no controller is running it.

A move that has ended here may owe hooks, or a way back. A switch or a rehearsal at the other site may owe a release or
a stop, should that site's controllers be lost. Its record is then left as it is: only that site knows how it ended.
"""

import copy
import math
from functools import partial
from itertools import takewhile

from siteswitch.controller import hooks
from siteswitch.operations import trial, way_back
from siteswitch.operations.armed_failover import run_before_hooks
from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.jobs import under_way
from siteswitch.operations.moves import await_scribe
from siteswitch.operations.run import Run, notable, site_running
from siteswitch.operations.status.gathering import Observer
from siteswitch.protocol.moves import SETTLING_S, way_back_of
from siteswitch.protocol.operations import STOP_JOBS, Failover, Operation, Rehearse, Switch
from siteswitch.runtime import clock
from siteswitch.site import Site

_ASK_S, _AGAIN_S = 1.5, 0.3
_ORDERS_READ = 20


class Duties:
    def __init__(self, site: Site, colleagues: Colleagues, observer: Observer) -> None:
        self._site, self._colleagues, self._jobs, self._survey = site, colleagues, observer.jobs, observer.survey
        self._owes_no_return = ""
        """The last move that was found to need no way back."""
        self._release_at: dict[str, float] = {}
        """For each operation whose requests have been released, when to do so again."""

    def start(self) -> None:
        repeat = self._site.journal.rest.repeat
        self._site.tasks.spawn(repeat("releasing held requests", self._release_requests, 1))
        self._site.tasks.spawn(repeat("keeping jobs stopped", self._keep_jobs_stopped, _AGAIN_S))
        self._site.tasks.spawn(repeat("running hooks that are owed", self._run_owed_hooks, 1))
        self._site.tasks.spawn(repeat("going back late", self._go_back_if_owed, 1))

    async def _go_back_if_owed(self) -> None:
        """The debt ends as soon as this site takes writes, or they have moved."""
        site, state = self._site, self._site.journal.state_if_known()
        if not (state and state.writer == site.name and self._colleagues.leads()):
            return
        if state.operation in ("", self._owes_no_return):
            return
        switch = await site.stores.casebook.operation(state.operation)
        if switch and not switch.outcome:
            return
        if not (switch and switch.returns_left):
            self._owes_no_return = state.operation
            return
        run, jobs = Run(site, switch, self._colleagues), self._jobs.at(site.name)
        has_no_job = bool(jobs) and not any(job.running for job in jobs)
        if has_no_job or await trial.after_switch(site, self._survey, switch.id, SETTLING_S, patient=True):
            await way_back.order_late(run)
        else:
            await way_back.note_returns(run, 0)

    async def _run_owed_hooks(self) -> None:
        """A later move of the writer has hooks of its own, and ends the debt."""
        site, casebook = self._site, self._site.stores.casebook
        if not (site.config.hooks and self._colleagues.leads() and (state := site.journal.state_if_known())):
            return
        latest = [one for one in await casebook.operations(_ORDERS_READ) if isinstance(one.order, Switch | Failover)]
        moves = list(takewhile(lambda move: move.outcome, latest))
        if len(moves) == len(latest) and (mover := await casebook.operation(state.operation)):
            moves.append(mover)
        for move in moves:
            is_latest = state.operation in (move.id, way_back_of(move.id), move.checked_after)
            is_unfinished = state.failover and state.failover.operation == move.id and not move.late
            if not is_latest or is_unfinished or move.outcome in (None, "refused"):
                continue
            owes_before = move.owes_before and state.operation == move.id
            if site_running(site, move) == site.name and (owes_before or hooks.is_owed(move, state.writer)):
                run = Run(site, move, self._colleagues)
                if await run.reaches_quorum() and site.journal.state.operation == state.operation:
                    if owes_before:
                        await run_before_hooks(run, partial(hooks.before, run))
                    if hooks.is_owed(move, state.writer):
                        await hooks.pay(run, state.writer)
                return

    async def _unfinished(self) -> list[Operation]:
        return [op for op in await notable(self._site) if isinstance(op.order, Switch | Rehearse) and not op.outcome]

    async def _release_requests(self) -> None:
        site = self._site
        hooked = any("resume" in hook.when for hook in site.config.hooks.values())
        if not hooked or self._colleagues.peer_can_act() or not self._colleagues.leads():
            return
        unfinished = await self._unfinished()
        if any(site_running(site, operation) == site.name for operation in unfinished):
            return  # That one may be holding requests now.
        for operation in unfinished:
            if clock.now() >= self._release_at.get(operation.id, 0) and await self._is_past_its_pause(operation):
                # The hooks of a frozen controller may still take effect, until their time is up.
                again = operation.id not in self._release_at and isinstance(operation.order, Rehearse)
                again_at = clock.now() + hooks.longest_s(site.config, ("before", "pause")) if again else math.inf
                await hooks.fire(Run(site, copy.deepcopy(operation), self._colleagues), ("resume",))
                self._release_at[operation.id] = again_at

    async def _is_past_its_pause(self, operation: Operation) -> bool:
        """A switch that has moved nothing is taken over and aborted instead: see `orphans.py`."""
        if isinstance(operation.order, Rehearse):
            return True
        state = await await_scribe(self._site, _ASK_S)
        return state is not None and operation.checked_after not in (None, state.operation)

    async def _keep_jobs_stopped(self) -> None:
        """The scribes finish a switch without its controller. A job that ran on would be killed unwarned."""
        site = self._site
        for switch in await self._unfinished() if self._jobs.at(site.name) else ():
            progress = isinstance(switch.order, Switch) and await under_way(site, switch.id, site.peer_name)
            if progress and (STOP_JOBS in progress.steps or switch.has_step(STOP_JOBS)):
                with self._jobs.stopped(site.name):
                    await self._jobs.report_stop(site, switch.id, site.peer_name)
