"""Sends guards' parcels to the keepers, so that the scribe handles only their versions and their holders' names."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from siteswitch.journal.courier import Courier, Holders
from siteswitch.journal.parcels import open_channels
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Carriage, State
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.messages.parcels import Delivered, Ship, Shipping
from siteswitch.protocol.quorum import Voters
from siteswitch.protocol.versions import Version, epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import together
from siteswitch.site import Site

_CALL_S = 3.0
_CONNECT_S = 2.0


class Sender:
    def __init__(self, site: Site, name: str) -> None:
        self._site, relays = site, sorted(site.config.places[site.name].relays)
        self._turn, self._senders = relays.index(name), len(relays)
        self._round_trips: dict[str, float] = {}
        self._silent: set[str] = set()
        self._courier = self._new_courier(0, ())

    async def keep_ready(self) -> None:
        """At the standby too, or the first puts after a switch would wait for new connections."""
        if self._site.config.has_parcels:
            await repeat("connecting for parcels", self._connect, _CONNECT_S)

    async def _connect(self) -> None:
        await asyncio.gather(open_channels(self._site.journal), together(map(self._time, self._site.journal.keepers)))

    async def _time(self, keeper: str) -> None:
        """Not on the parcels' own connection, whose queue would pass for distance."""
        began = clock.now()
        try:
            await self._site.network.call(keeper, Peek(), _CONNECT_S)
        except Unreachable:
            self._silent.add(keeper)
        else:
            self._silent.discard(keeper)
            self._round_trips[keeper] = clock.now() - began
            self._courier.note_round_trip(keeper, self._round_trips[keeper])

    async def ship(self, call: Ship, scribe: str, state: State) -> list[Carriage | None] | None:
        """The scribe is called at once, so that a put waits for its intent, its pins and its parcel together."""
        epoch = max(epoch_of(version) for version, _ in call.parcels)
        if epoch < state.epoch:
            return None
        if (epoch, state.voters) != (self._courier.epoch, self._courier.voters):
            self._courier = self._new_courier(epoch, state.voters)
        # A keeper refuses a sealed epoch's parcels, so none may pass under a later epoch's number.
        parcels = [parcel for parcel in call.parcels if epoch_of(parcel[0]) == epoch]
        versions = tuple(version for version, _ in parcels)
        holders = self._courier.send(parcels)
        holders.add_done_callback(partial(self._tell, scribe, versions))
        shipped: Sequence[Carriage | None] | None = None
        with suppress(Unreachable):
            shipped = await self._site.network.call(scribe, Shipping(versions, call.pins), _CALL_S)
        holders.cancel()
        answers = dict(zip(versions, shipped or (), strict=False))
        return [answers.get(version) for version, _ in call.parcels] if shipped else None

    def _tell(self, scribe: str, versions: tuple[Version, ...], holders: Holders) -> None:
        if not holders.cancelled():
            self._site.tasks.spawn(self._site.network.call(scribe, Delivered(versions, holders.result()), _CALL_S))

    def _new_courier(self, epoch: int, voters: Voters) -> Courier:
        site, answers = self._site, lambda keeper: keeper not in self._silent
        courier = Courier(
            site.journal, site.tasks, epoch, voters, answers=answers, turn=self._turn, senders=self._senders
        )
        for keeper, seconds in self._round_trips.items():
            courier.note_round_trip(keeper, seconds)
        return courier
