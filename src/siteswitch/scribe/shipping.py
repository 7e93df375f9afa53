"""Says how each put is carried. The scribe sends the parcels that it is given, and hears of those that relays send."""

import asyncio
from collections.abc import Mapping, Sequence

from siteswitch.journal.courier import Courier, Holders
from siteswitch.journal.parcels import open_channels
from siteswitch.protocol import paces, quorum
from siteswitch.protocol.budget import LATE_S
from siteswitch.protocol.journal import Carriage
from siteswitch.protocol.messages.parcels import Delivered, Ship, Shipping
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime.retry import repeat
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_SAFE_WAIT_S = 2.0
_CONNECT_S = 2.0


async def keep_channels_open(site: Site) -> None:
    """Or the first puts after a switch would wait two more round trips for new connections."""
    if site.config.has_parcels:
        await repeat("connecting for parcels", lambda: open_channels(site.journal), _CONNECT_S)


class Shipper:
    def __init__(self, site: Site, term: Term) -> None:
        self._site, self._term = site, term
        self._courier = self._new_courier()
        self._relayed: dict[tuple[Version, ...], Holders] = {}
        """By the very versions that were sent, so that no holder is credited with another shipment's."""

    def _new_courier(self) -> Courier:
        site, term, state = self._site, self._term, self._term.state
        apart_s = paces.beat_s(len(site.config.places[site.name].relays))
        courier = Courier(
            site.journal, term.tasks, state.epoch, state.voters, answers=lambda name: name in term.held, apart_s=apart_s
        )
        term.on_round_trip = courier.note_round_trip
        return courier

    async def handle(self, call: Ship | Shipping | Delivered) -> list[Carriage | None] | None:
        if isinstance(call, Delivered):
            if not (holders := self._holders_of(call.versions)).done():
                holders.set_result(call.holders)
            return None
        versions = call.versions if isinstance(call, Shipping) else [version for version, _ in call.parcels]
        if self._term.ended or not (
            ours := {v for v in versions if v > self._term.state.opened and v in self._term.open}
        ):
            return None
        if isinstance(call, Shipping):
            return await self._answer(versions, ours, call.pins, self._holders_of(call.versions))
        if self._courier.voters != self._term.state.voters:
            self._courier = self._new_courier()
        holders = self._courier.send([parcel for parcel in call.parcels if parcel[0] in ours])
        try:
            return await self._answer(versions, ours, call.pins, holders)
        finally:
            holders.cancel()

    def _holders_of(self, versions: tuple[Version, ...]) -> Holders:
        """A relay's two calls may come in either order, or only one of them."""
        if versions not in self._relayed:
            loop = asyncio.get_running_loop()
            self._relayed[versions] = loop.create_future()
            loop.call_later(_SAFE_WAIT_S + LATE_S, self._relayed.pop, versions)
        return self._relayed[versions]

    async def _answer(
        self, versions: Sequence[Version], ours: set[Version], pins: Mapping[Version, list[Version]], holders: Holders
    ) -> list[Carriage | None]:
        term = self._term

        def may_be_left_out(put: Version) -> bool:
            return any(pin in term.open and term.carried.get(pin) != Carriage.EARLY for pin in pins.get(put, ()))

        # A put is no safer than the writes that it pins. Its own outcome follows theirs, if they have one by then.
        waiting = set(filter(may_be_left_out, pins))
        last = max(*ours, term.next_entry() if pins else 0)

        def is_over() -> bool:
            return term.ended or term.withdrawn_above < NEWER_THAN_ANY

        if await term.changed.until(lambda: term.safe >= last or is_over(), _SAFE_WAIT_S) and not holders.done():
            await asyncio.wait([holders], timeout=0 if is_over() else LATE_S)
        carriage = self._carriage(holders.result()) if holders.done() else Carriage.SENT
        answers: dict[Version, Carriage] = {}
        for version in ours:
            if version <= term.safe and version in term.open:
                answers[version] = min(carriage, term.open[version][0].carriage)
                if version in waiting:
                    answers[version] = min(carriage, Carriage.SENT if may_be_left_out(version) else Carriage.CARRIED)
                term.carried[version] = max(answers[version], term.carried.get(version, Carriage.BARE))
        return [answers.get(version) for version in versions]

    def _carriage(self, holders: list[str]) -> Carriage:
        """The most that their puts may count on. Only this epoch's voters count, whichever a relay took them to be."""
        places = quorum.holding(self._site.journal.roster, holders)
        return Carriage.EARLY if quorum.votes(self._term.state.voters, places) >= 2 else Carriage.BARE
