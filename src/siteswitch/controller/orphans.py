"""Carries on what another controller of this site, or an earlier life of this one, has left unfinished."""

import contextlib
import logging
import time
from collections.abc import Callable, Mapping

from siteswitch.network.calls import Unreachable
from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.run import Run, notable
from siteswitch.protocol import cases
from siteswitch.protocol.cases import Operation
from siteswitch.runtime import clock
from siteswitch.site import Site

log = logging.getLogger(__name__)
_TAKEOVER_REVISIONS = 1_000_000
"""Puts a new owner's record so far ahead that the old owner, should it wake, can save nothing."""


class Orphans:
    def __init__(
        self, site: Site, name: str, colleagues: Colleagues, runs: Mapping[str, Run], launch: Callable[[Run], object]
    ) -> None:
        self._site, self._name, self._casebook = site, name, site.stores.casebook
        self._colleagues, self._runs, self._launch = colleagues, runs, launch
        self._controllers = list(site.config.places[site.name].controllers)
        self._orphaned_at: dict[str, float] = {}

    async def take_over(self) -> None:
        """Each controller waits a little longer than the one listed before it, so that they seldom race."""
        now, orphans = clock.now(), {}
        for operation in await self._unfinished():
            run, owner = self._runs.get(operation.id), operation.controller
            running = self._colleagues.runs(owner, operation.id)
            if not running and not (run and run.operation.outcome is None):
                orphans[operation.id] = since = self._orphaned_at.get(operation.id, now)
                if now - since > 1 + 0.5 * self._controllers.index(self._name):
                    operation.controller, operation.steps = self._name, operation.steps or [cases.Step(cases.CHECK)]
                    operation.revision = (operation.revision // _TAKEOVER_REVISIONS + 1) * _TAKEOVER_REVISIONS
                    if await self._casebook.save(operation):
                        log.warning("taking over from %s", owner, extra={"operation": operation.id})
                        self._launch(Run(self._site, operation, self._colleagues))
        self._orphaned_at = orphans

    async def _unfinished(self) -> list[Operation]:
        """First the failover whose report the journal still waits for, even if its record is lost."""
        site = self._site
        unfinished = [op for op in await notable(site) if op.outcome is None and op.controller in self._controllers]
        with contextlib.suppress(Unreachable):
            state = site.journal.state
            if (pending := state.failover) and state.writer == site.name:
                report = await self._casebook.operation(pending.operation)
                report = report or Operation(pending.operation, cases.Failover(site.name), "", time.time(), self._name)
                report.outcome, report.steps = None, report.steps or [cases.Step("seal")]
                return [report, *(op for op in unfinished if op.id != report.id)]
        return unfinished
