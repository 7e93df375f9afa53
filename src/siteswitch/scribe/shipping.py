"""Makes puts' parcels safe. Each crosses the link once for each place, to a keeper that passes it on."""

import asyncio
from collections import deque
from collections.abc import Sequence
from contextlib import suppress

from siteswitch.journal.parcels import open_channels
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import paces, quorum
from siteswitch.protocol.budget import LATE_S, Budget, Shipment
from siteswitch.protocol.journal import Carriage
from siteswitch.protocol.messages.parcels import Keep, Parcel, Ship, bytes_in
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.breaker import Breaker
from siteswitch.runtime.retry import repeat
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_SHIPMENT_BYTES = 256 << 10
_SAFE_WAIT_S = 2.0
_ANSWER_S = 15.0
_CONNECT_S = 2.0


async def keep_channels_open(site: Site) -> None:
    """Or the first puts after a switch would wait two more round trips for new connections."""
    if site.config.carry_bytes:
        await repeat("connecting for parcels", lambda: open_channels(site.journal), _CONNECT_S)


class _Route:
    def __init__(self, keepers: Sequence[str]) -> None:
        self.keepers, self.budget, self.breaker = deque(keepers), Budget(), Breaker(0.05, 1.0)


class Shipper:
    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term, self._places = site, term, site.journal.places
        self._routes = [_Route(keepers) for place, keepers in self._places.items() if place in term.state.voters]
        self._budgets = {keeper: route.budget for route in self._routes for keeper in route.keepers}
        apart_s = paces.beat_s(len(site.config.places[site.name].relays))
        self._shipments = Batcher(
            term.tasks, self._send, at_once=5_000, apart_s=apart_s, weigh=bytes_in, max_bytes=_SHIPMENT_BYTES
        )
        term.on_round_trip = self._note_round_trip

    def _note_round_trip(self, keeper: str, seconds: float) -> None:
        if budget := self._budgets.get(keeper):
            budget.note_round_trip(seconds, clock.now())

    async def ship(self, call: Ship) -> list[Carriage | None] | None:
        term = self._term
        ours = [parcel for parcel in call.parcels if parcel[0] > term.state.opened and parcel[0] in term.open]
        if term.ended or not ours:
            return None
        shipping, last = self._shipments.submit(ours), max(version for version, _ in ours)

        def may_be_left_out(put: Version) -> bool:
            return any(pin in term.open and term.carried.get(pin) != Carriage.EARLY for pin in call.pins.get(put, ()))

        # A put is no safer than the writes that it pins. Its own outcome follows theirs, if they have one by then.
        waiting = set(filter(may_be_left_out, call.pins))
        last = max(last, term.next_entry() if call.pins else 0)

        def is_over() -> bool:
            return term.ended or term.withdrawn_above < NEWER_THAN_ANY

        if await term.changed.until(lambda: term.safe >= last or is_over(), _SAFE_WAIT_S) and not shipping.done():
            await asyncio.wait([shipping], timeout=0 if is_over() else LATE_S)
        carriage = shipping.result() if shipping.done() and not shipping.exception() else Carriage.SENT
        shipping.cancel()
        answers: dict[Version, Carriage] = {}
        for version, _ in ours:
            if version <= term.safe and version in term.open:
                answers[version] = min(carriage, term.open[version][0].carriage)
                if version in waiting:
                    answers[version] = min(carriage, Carriage.SENT if may_be_left_out(version) else Carriage.CARRIED)
                term.carried[version] = max(answers[version], term.carried.get(version, Carriage.BARE))
        return [answers.get(version) for version, _ in call.parcels]

    async def _send(self, calls: list[list[Parcel]]) -> Sequence[Carriage]:
        """The most that these puts may count on."""
        term, now = self._term, clock.now()
        routes = [route for route in self._routes if route.budget.has_room(now) and not route.breaker.is_resting]
        routes = [route for route in routes if not term.held.keys().isdisjoint(route.keepers)]  # It answers at all.
        if len(routes) < 2:
            return [Carriage.BARE] * len(calls)
        call = Keep(term.state.epoch, [parcel for call in calls for parcel in call], pass_on=True)
        size, held = bytes_in(call.parcels), 0
        sending = [term.tasks.spawn(self._send_to(route, call, route.budget.send(size, now))) for route in routes]
        for answered, sent in enumerate(asyncio.as_completed(sending), 1):
            if (held := held + await sent) == 2:
                return [Carriage.EARLY] * len(calls)
            if held + len(sending) - answered < 2:
                break
        return [Carriage.BARE] * len(calls)  # Their parcels will never be safe, and their clients must be told.

    async def _send_to(self, route: _Route, call: Keep, shipment: Shipment) -> bool:
        """Whether that place holds them. A keeper that has fallen silent is passed over."""
        keeper = next((name for name in route.keepers if name in self._term.held), route.keepers[0])
        route.breaker.allows()
        holders: list[str] = []
        with suppress(Unreachable):
            holders = await self._site.network.call(keeper, call, _ANSWER_S)
        route.budget.end(shipment, clock.now())
        if quorum.holding(self._places, holders):
            route.breaker.succeeded()
            return True
        route.breaker.failed()
        route.keepers.remove(keeper)
        route.keepers.append(keeper)
        return False
