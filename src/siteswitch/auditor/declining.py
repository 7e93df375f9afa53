"""An auditor that is crawling, is starved or has no room for large bodies declines its calls. Callers pass over it, and
the next takes its duties.
"""

import math
from typing import Any

from siteswitch.network.calls import Declined, Handler
from siteswitch.payload import why_no_temporary_file
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import IsHealthy, Ping, StandAside
from siteswitch.runtime import clock
from siteswitch.runtime.crawling import Stalls, Theft
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn

_ASKED = 2
_ANSWER_S = 1.5
_RELIEVED_S = 3.0
_STARVED, _HEALTHY = 0.6, 0.3
"""Shares of a machine's time that its host has stolen."""
_REST_S = 600.0
"""An idle machine has little stolen, and each move begins a cell's comparison again. So the work stays away so long."""


class _Relief:
    """It declines only while another auditor answers."""

    def __init__(self, site: Site, others: list[str]) -> None:
        self._site, self._others, self.stalls, self.theft = site, others, Stalls(), Theft()
        self._relieved_until = self._rests_until = -math.inf
        self.lacks_room = False

    @property
    def declines(self) -> bool:
        now = clock.now()
        return now < self._relieved_until and (self.stalls.is_crawling or now < self._rests_until)

    async def seek(self) -> None:
        self.lacks_room = bool(why_no_temporary_file())
        if self.lacks_room:
            self._rests_until = max(self._rests_until, clock.now() + _RELIEVED_S)
        ask, resting = self._site.journal.ask, clock.now() < self._rests_until
        if self.theft.share > _STARVED and not resting:
            healthy = await ask(IsHealthy(), _ANSWER_S, nodes=self._others)
            # The work falls to the first that does not decline, so that one must be the healthy one.
            if next((healthy[other] for other in self._others if other in healthy), False):
                self._rests_until = clock.now() + _REST_S
        if (resting or self.stalls.has_stalled) and await ask(Ping(), _ANSWER_S, bool, self._others):
            self._relieved_until = clock.now() + _RELIEVED_S
        # Its duties have gone with its calls, and what it did of them would only land late.
        self._site.rests_until = self._relieved_until if self.declines else -math.inf


def declining(handler: Handler, site: Site, name: str) -> Handler:
    everyone = in_turn(site.config, site.name)
    if name not in everyone or len(everyone) == 1:
        return handler
    relief = _Relief(site, in_turn(site.config, site.name, everyone.index(name))[1 : 1 + _ASKED])

    async def handle(call: Call[Any]) -> Any:
        if relief.declines and not isinstance(call, StandAside):
            raise Declined("it can write no temporary file" if relief.lacks_room else "it gets hardly any time to run")
        if isinstance(call, IsHealthy):
            return relief.theft.share < _HEALTHY and not relief.lacks_room
        return await handler(call)

    site.tasks.spawn(relief.stalls.run())
    site.tasks.spawn(relief.theft.run())
    site.tasks.spawn(repeat("looking for a quicker auditor", relief.seek, 0.3))
    return handle
