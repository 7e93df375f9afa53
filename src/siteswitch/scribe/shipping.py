"""Makes puts' parcels safe. Each crosses the link once for each place, to a keeper that passes it on."""

import asyncio
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from siteswitch.journal.parcels import open_channels
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import paces, quorum
from siteswitch.protocol.budget import LATE_S, Budget, Shipment
from siteswitch.protocol.journal import Carriage
from siteswitch.protocol.messages.parcels import Keep, Parcel, Ship, bytes_in
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import ANY_NUMBER, Batcher, runs_of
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


class _Waiting(NamedTuple):
    parcels: list[Parcel]
    carriage: asyncio.Future[Carriage]
    """The most that these puts may count on. It is cancelled once they have been answered without it."""


class _Route:
    def __init__(self, keepers: Sequence[str]) -> None:
        self.keepers, self.budget, self.breaker = deque(keepers), Budget(), Breaker(0.05, 1.0)


class Shipper:
    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term, self._places = site, term, site.journal.places
        self._routes = [_Route(keepers) for place, keepers in self._places.items() if place in term.state.voters]
        self._budgets = {keeper: route.budget for route in self._routes for keeper in route.keepers}
        apart_s = paces.beat_s(len(site.config.places[site.name].relays))
        self._shipments = Batcher(term.tasks, self._dispatch, at_once=1, size=ANY_NUMBER, apart_s=apart_s)
        term.on_round_trip = self._note_round_trip

    def _note_round_trip(self, keeper: str, seconds: float) -> None:
        if budget := self._budgets.get(keeper):
            budget.note_round_trip(seconds, clock.now())

    async def ship(self, call: Ship) -> list[Carriage | None] | None:
        term = self._term
        ours = [parcel for parcel in call.parcels if parcel[0] > term.state.opened and parcel[0] in term.open]
        if term.ended or not ours:
            return None
        shipping: asyncio.Future[Carriage] = asyncio.get_running_loop().create_future()
        self._shipments.submit(_Waiting(ours, shipping))
        last = max(version for version, _ in ours)

        def may_be_left_out(put: Version) -> bool:
            return any(pin in term.open and term.carried.get(pin) != Carriage.EARLY for pin in call.pins.get(put, ()))

        # A put is no safer than the writes that it pins. Its own outcome follows theirs, if they have one by then.
        waiting = set(filter(may_be_left_out, call.pins))
        last = max(last, term.next_entry() if call.pins else 0)

        def is_over() -> bool:
            return term.ended or term.withdrawn_above < NEWER_THAN_ANY

        try:
            if await term.changed.until(lambda: term.safe >= last or is_over(), _SAFE_WAIT_S) and not shipping.done():
                await asyncio.wait([shipping], timeout=0 if is_over() else LATE_S)
            carriage = shipping.result() if shipping.done() else Carriage.SENT
        finally:
            shipping.cancel()
        answers: dict[Version, Carriage] = {}
        for version, _ in ours:
            if version <= term.safe and version in term.open:
                answers[version] = min(carriage, term.open[version][0].carriage)
                if version in waiting:
                    answers[version] = min(carriage, Carriage.SENT if may_be_left_out(version) else Carriage.CARRIED)
                term.carried[version] = max(answers[version], term.carried.get(version, Carriage.BARE))
        return [answers.get(version) for version, _ in call.parcels]

    async def _dispatch(self, calls: list[_Waiting]) -> Sequence[None]:
        """No parcel outwaits a beat here: each is sent, goes bare for want of room, or is dropped with its caller. So
        the routes' budgets bound all that the scribe holds, and a surplus makes no other parcel late."""
        term, now = self._term, clock.now()
        answering = [route for route in self._routes if not term.held.keys().isdisjoint(route.keepers)]
        awaited = (call for call in calls if not call.carriage.done())
        for run in runs_of(awaited, lambda call: bytes_in(call.parcels), _SHIPMENT_BYTES):
            routes = [route for route in answering if route.budget.has_room(now) and not route.breaker.is_resting]
            if len(routes) < 2:
                _answer(run, Carriage.BARE)
                continue
            keep = Keep(term.state.epoch, [parcel for call in run for parcel in call.parcels], pass_on=True)
            size = bytes_in(keep.parcels)
            sending = []
            for route in routes:
                route.breaker.allows()
                sending.append(term.tasks.spawn(self._send_to(route, keep, route.budget.send(size, now))))
            term.tasks.spawn(_answer_once_known(run, sending))
        return [None] * len(calls)

    async def _send_to(self, route: _Route, call: Keep, shipment: Shipment) -> bool:
        """Whether that place holds them. A keeper that has fallen silent is passed over."""
        keeper = next((name for name in route.keepers if name in self._term.held), route.keepers[0])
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


async def _answer_once_known(run: list[_Waiting], sending: list[asyncio.Task[bool]]) -> None:
    held = 0
    for answered, sent in enumerate(asyncio.as_completed(sending), 1):
        held += await sent
        if held == 2 or held + len(sending) - answered < 2:
            break
    _answer(run, Carriage.EARLY if held == 2 else Carriage.BARE)  # Clients must be told if they will never be safe.


def _answer(run: list[_Waiting], carriage: Carriage) -> None:
    for call in run:
        if not call.carriage.done():
            call.carriage.set_result(carriage)
