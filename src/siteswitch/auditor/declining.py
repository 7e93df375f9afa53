"""An auditor that is crawling declines its calls. Callers then pass over it, and the next auditor takes its duties."""

import math
from typing import Any

from siteswitch.network.calls import Declined, Handler
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import Ping, StandAside
from siteswitch.runtime import clock
from siteswitch.runtime.crawling import Stalls
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn

_ASKED = 2
_ANSWER_S = 1.5
_RELIEVED_S = 3.0


def declining(handler: Handler, site: Site, name: str) -> Handler:
    """It declines only while another auditor answers."""
    everyone, stalls, relieved_until = in_turn(site.config, site.name), Stalls(), -math.inf
    if name not in everyone or len(everyone) == 1:
        return handler
    others = in_turn(site.config, site.name, everyone.index(name))[1 : 1 + _ASKED]

    async def seek_relief() -> None:
        nonlocal relieved_until
        if stalls.has_stalled and await site.journal.ask(Ping(), _ANSWER_S, bool, others):
            relieved_until = clock.now() + _RELIEVED_S

    async def handle(call: Call[Any]) -> Any:
        if clock.now() < relieved_until and stalls.is_crawling and not isinstance(call, StandAside):
            raise Declined("it gets hardly any time to run")
        return await handler(call)

    site.tasks.spawn(stalls.run())
    site.tasks.spawn(repeat("looking for a quicker auditor", seek_relief, 0.3))
    return handle
