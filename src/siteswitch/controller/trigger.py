"""Watches for the evidence that fires an armed failover, and records in the journal whatever else has ended one."""

import logging
import math
import time
from collections.abc import Callable

from siteswitch.operations.arming import can_tell, hears, hears_a_writer, is_held_back, other_release
from siteswitch.operations.colleagues import Colleagues
from siteswitch.operations.run import Run, notable, site_running
from siteswitch.operations.status.survey import Survey
from siteswitch.protocol.arming import LEAST_AFTER_S, Arming, evidence_s
from siteswitch.protocol.messages.scribes import SetArming
from siteswitch.protocol.operations import Failover, Operation
from siteswitch.protocol.tips import voting
from siteswitch.runtime import clock
from siteswitch.runtime.rest import BEAT_S
from siteswitch.site import Site

log = logging.getLogger(__name__)
_NEARLY_S = 0.4
"""The tips that it watches may be this old, so towards the end it asks for new ones."""


class Trigger:
    def __init__(
        self, site: Site, name: str, colleagues: Colleagues, survey: Survey, launch: Callable[[Run], object]
    ) -> None:
        self._site, self._name, self._journal = site, name, site.journal
        self._colleagues, self._survey, self._launch = colleagues, survey, launch
        self._in_touch_since = math.inf
        self._fired = ""

    def start(self) -> None:
        repeat = self._journal.rest.repeat
        self._site.tasks.spawn(repeat("watching the writer", self._fire_if_due, 0.02, BEAT_S))
        self._site.tasks.spawn(repeat("recording the end of an arming", self._record_end, 0.2, BEAT_S))

    def _armed(self) -> Arming | None:
        state = self._journal.state_if_known()
        return state.arming if state and state.arming.is_armed else None

    def _armed_here(self) -> Arming | None:
        arming = self._armed()
        return arming if arming and arming.to == self._site.name and arming.operation != self._fired else None

    def _evidence_s(self) -> float:
        stuck_s = {keeper: tip.stuck_s for keeper, tip in voting(self._journal.tips).items()}
        return evidence_s(self._journal.places, self._site.peer_name, stuck_s)

    def _has_been_in_touch(self) -> bool:
        """When links that were all cut come back, the evidence is there at once. The writer gets its time even then."""
        if not all(hears(self._site, place) for place in self._journal.places if place != self._site.peer_name):
            self._in_touch_since = math.inf
        elif self._in_touch_since == math.inf:
            self._in_touch_since = clock.now()
        return clock.now() - self._in_touch_since >= LEAST_AFTER_S

    async def _fire_if_due(self) -> None:
        site = self._site
        if not (arming := self._armed_here()):
            self._in_touch_since = math.inf
            await self._journal.changed.until(self._armed_here, math.inf)
            return
        if not self._has_been_in_touch() or self._evidence_s() < arming.after_s - _NEARLY_S:
            return
        if self._evidence_s() < arming.after_s:
            await self._journal.survey()
        if self._evidence_s() < arming.after_s or not can_tell(site) or await is_held_back(site, arming):
            return
        unfinished = (other for other in await notable(site) if isinstance(other.order, Failover) and not other.outcome)
        if any(site_running(site, other) == site.name for other in unfinished):  # The lost site's will never end.
            return  # An operator is at work, or another controller has fired it.
        if self._armed_here() == arming and not await site.stores.casebook.operation(arming.failover):
            why = f"armed by {arming.operation}: {site.peer_name} has made nothing safe for {arming.after_s:g} s"
            log.warning("firing the failover that was %s", why, extra={"operation": arming.failover})
            failover = Operation(arming.failover, Failover(site.name, why=why), arming.who, time.time(), self._name)
            failover.armed_by, self._fired = arming.operation, arming.operation
            self._launch(Run(site, failover, self._colleagues))

    async def _record_end(self) -> None:
        site = self._site
        if not (arming := self._armed()):
            await self._journal.changed.until(self._armed, math.inf)
        elif self._colleagues.leads() and hears_a_writer(site):
            if await is_held_back(site, arming):
                ended = Arming(arming.operation)
            elif fired := await site.stores.casebook.operation(arming.failover):
                if not fired.outcome and self._colleagues.runs(fired.controller, fired.id):
                    return  # Its hooks may be about to stop the writer.
                ended = arming.ended_by("declined")
            elif other_release(self._survey, arming.release):
                ended = arming.ended_by("upgrade")
            else:
                return
            await self._journal.amend(SetArming(site.name, ended, arming.operation))
