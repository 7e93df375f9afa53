"""What a switch or a rehearsal at the other site owes the application, should that site's controllers be lost.

It follows from the operation's record, which is left as it is: only the other site knows how the operation ended.
"""

import copy
import math

from siteswitch.controller import hooks
from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.jobs import Jobs, under_way
from siteswitch.operations.moves import await_scribe
from siteswitch.operations.run import Run, notable, site_running
from siteswitch.protocol.operations import STOP_JOBS, Operation, Rehearse, Switch
from siteswitch.runtime import clock
from siteswitch.site import Site

_ASK_S, _AGAIN_S = 1.5, 0.3


class Duties:
    def __init__(self, site: Site, colleagues: Colleagues, jobs: Jobs) -> None:
        self._site, self._colleagues, self._jobs = site, colleagues, jobs
        self._release_at: dict[str, float] = {}
        """For each operation whose requests have been released, when to do so again."""

    def start(self) -> None:
        repeat = self._site.journal.rest.repeat
        self._site.tasks.spawn(repeat("releasing held requests", self._release_requests, 1))
        self._site.tasks.spawn(repeat("keeping jobs stopped", self._keep_jobs_stopped, _AGAIN_S))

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
