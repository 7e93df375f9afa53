"""The roles that run inside a site. A keeper is apart, since it has a disk and no stores."""

from collections.abc import Callable
from typing import Any

from siteswitch.auditor.auditor import Auditor
from siteswitch.controller.controller import Controller
from siteswitch.guard.errors import WrongSite
from siteswitch.network.calls import Unreachable
from siteswitch.operations.hand import Hand
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.recovery import Examine, Repair
from siteswitch.relay.relay import Relay
from siteswitch.scribe.scribe import Scribe
from siteswitch.site import Site


class HelpingAuditor(Auditor):
    """It also takes pages of the reports and repairs that its site's controllers run."""

    def __init__(self, site: Site, name: str) -> None:
        super().__init__(site, name)
        self._hand = Hand(site)

    async def handle(self, call: Call[Any]) -> Any:
        if not isinstance(call, Examine | Repair):
            return await super().handle(call)
        try:
            return await self._hand.handle(call)
        except (WrongSite, TimeoutError) as error:
            raise Unreachable(repr(error)) from error


Service = Scribe | Auditor | Controller | Relay

SERVICES: dict[str, Callable[[Site, str], Service]] = {
    "scribe": Scribe,
    "auditor": HelpingAuditor,
    "controller": Controller,
    "relay": Relay,
}
