"""The roles that run inside a site. A keeper is apart, since it has a disk and no stores."""

from collections.abc import Callable
from typing import Any, cast

from siteswitch.auditor.auditor import Auditor
from siteswitch.controller.controller import Controller
from siteswitch.controller.guest import GuestController
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.moves import Reach
from siteswitch.protocol.messages.recovery import LookAtListed, Work
from siteswitch.protocol.messages.scrubbing import Suspect
from siteswitch.recovery.drain import Drains
from siteswitch.recovery.repair.early import ReadRepair
from siteswitch.recovery.report.listed import ListedBodies
from siteswitch.recovery.worker import CellWorker
from siteswitch.relay.relay import Relay
from siteswitch.runtime.tasks import first_to_end
from siteswitch.scribe.scribe import Scribe
from siteswitch.site import Site
from siteswitch.site.reseating import until_reseated


class RecoveringAuditor(Auditor):
    """It also drains, promotes, reports on and repairs the cells that its site's scribes and controllers name."""

    def __init__(self, site: Site, name: str) -> None:
        super().__init__(site, name)
        self._worker, self._drains = CellWorker(site, self.make_way), Drains(site)
        self._read_repair, self._listed = ReadRepair(site), ListedBodies(site)

    async def handle(self, call: Call[Any]) -> Any:
        if isinstance(call, Suspect) and (restored := await self._read_repair.restore(call.keys)):
            rest = [key for key in call.keys if key not in restored]
            return restored + cast(list[Key], await super().handle(Suspect(rest)))
        if isinstance(call, LookAtListed):
            return await self._listed.answer(call)
        if isinstance(call, Reach):
            return await self._drains.handle(call)
        return await (self._worker.handle(call) if isinstance(call, Work) else super().handle(call))


Service = Scribe | Auditor | Controller | Relay


def _controller(site: Site, name: str) -> Controller:
    return (Controller if site.name in site.journal.members.seating.sites else GuestController)(site, name)


MADE_ANEW = "auditor", "controller"
"""These keep much that is about the other site, so they start again in their process when a seat changes hands."""


async def run_until_reseated(site: Site, service: Service) -> None:
    async def reseated() -> None:
        if isinstance(service, Controller):  # Meanwhile it finds that its peer is no member, which only holds it back.
            await until_reseated(site, on_news=lambda: None)
            await service.finish_placing()
        else:
            await until_reseated(site, on_news=site.tasks.cancel)

    await first_to_end([service.run(), reseated()])


SERVICES: dict[str, Callable[[Site, str], Service]] = {
    "scribe": Scribe,
    "auditor": RecoveringAuditor,
    "controller": _controller,
    "relay": Relay,
}
