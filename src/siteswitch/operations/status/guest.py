"""What a member's controller knows of the guest, whose own controllers look at its stores."""

from siteswitch.network.calls import NotDelivered, Unreachable
from siteswitch.protocol import quorum
from siteswitch.protocol.cases import SeatsStatus, SiteStatus, Status, StoreLag
from siteswitch.protocol.journal import STORES
from siteswitch.protocol.messages.seats import AskGuest
from siteswitch.protocol.tips import voting
from siteswitch.protocol.versions import sequence_of
from siteswitch.runtime.latest import Latest
from siteswitch.site import Site

_ANSWER_S, _THOROUGH_S = 4.0, 120.0
_FRESH_S, _WAIT_S = 0.3, 1.0
_FOLLOWING = 10_000
"""A keeper that is fewer versions behind than this is taken to follow the journal."""


def follows_journal(site: Site, place: str) -> bool:
    journal = site.journal
    least = sequence_of(journal.tip.safe) - _FOLLOWING
    near = [keeper for keeper, tip in voting(journal.tips).items() if tip.state and sequence_of(tip.last) >= least]
    return place in quorum.holding(journal.roster, near)


async def ask_guest(site: Site, name: str, *, thoroughly: bool = False) -> SiteStatus:
    failure: Unreachable = NotDelivered("the configuration lists no controller there")
    for controller in place.controllers if (place := site.config.whole.places.get(name)) else ():
        try:
            return await site.network.call(controller, AskGuest(thoroughly), _THOROUGH_S if thoroughly else _ANSWER_S)
        except Unreachable as error:
            failure = error
    why = f"No controller at {name} says how far it is ({failure})."
    fixes = {why: "Start its processes, with a configuration that lists every place."}
    return SiteStatus("guest", {store: StoreLag() for store in STORES}, problems=[why], fixes=fixes)


class GuestWatch:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._latest = Latest(site.tasks, self._ask)

    async def _ask(self) -> tuple[str, SiteStatus]:
        name = self._site.journal.members.seating.guest
        return name, await ask_guest(self._site, name)

    async def describe(self, status: Status) -> None:
        """Adds the level, the seats, and the guest if it is a site. A silent one holds `status` up for a second."""
        journal = self._site.journal
        if not (state := journal.state_if_known()):
            return
        now, guest = journal.members.seating, state.seats.guest
        status.seats = SeatsStatus(now.witness or None, now.guest or None, False, now.shared or None, [*now.retired])
        status.level = state.level
        if not guest:
            return
        status.seats.guest_ready = follows_journal(self._site, guest.name)
        if guest.is_site and guest.name not in status.sites:
            name, told = await self._latest.get(_FRESH_S, _WAIT_S) or ("", None)
            if name != guest.name or not told:
                unknown = {store: StoreLag() for store in STORES}
                told = SiteStatus("guest", unknown, problems=["Its controllers have yet to say how far it is."])
            status.sites[guest.name] = told
            status.seats.guest_ready &= told.ready
