"""Gathers many guards' calls to the scribe into a few, so that its work does not grow with the number of guards.

It is only a short cut. A guard whose puts are not admitted, sent on or confirmed asks the scribes itself, and the
scribe asks the database about any outcome that is lost here.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import accumulate, pairwise

from msgspec.structs import replace

from siteswitch.network.calls import Unreachable
from siteswitch.protocol import paces
from siteswitch.protocol.journal import Carriage, Fate, Intent
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.messages.parcels import Ship, as_one, bytes_in
from siteswitch.protocol.messages.scribes import Admitted, Confirm, Intend, Settle
from siteswitch.protocol.versions import Version
from siteswitch.relay.shipping import Sender
from siteswitch.runtime.batcher import Batcher, Beat
from siteswitch.site import Site

_CALL_S = 3.0


class Forwarder:
    def __init__(self, site: Site, holder: Holder, sender: Sender) -> None:
        self._site, self._holder, self._sender = site, holder, sender
        self._scribes = list(site.config.places[site.name].scribes)
        self._heir = self._scribes[0]
        """The scribe that last took writes while the other site was known to be the writer."""
        beat = Beat(beat_s := paces.beat_s(len(site.config.places[site.name].relays)))
        self._bare, self._carried = (
            Batcher(site.tasks, self._intend, at_once=500, beat=beat, weigh=len, max_bytes=2_000) for _ in range(2)
        )
        # Parcels come in a burst, just after the beat that numbered their puts.
        self._parcels = Batcher(
            site.tasks, self._ship, at_once=500, linger_s=beat_s / 4, weigh=lambda call: bytes_in(call.parcels)
        )
        self._fates = Batcher(site.tasks, self._settle, at_once=500, beat=beat)
        self._confirmations = Batcher(site.tasks, self._confirm, at_once=500, beat=beat)

    async def intend(self, call: Intend) -> Admitted:
        return await (self._carried if call.intents and call.intents[0].carriage else self._bare).submit(call.intents)

    async def ship(self, call: Ship) -> list[Carriage | None] | None:
        return await self._parcels.submit(call)

    async def _ship(self, calls: list[Ship]) -> Sequence[list[Carriage | None] | None]:
        state, scribe = self._holder.state, self._in_office() or self._heir
        shipped = await self._sender.ship(as_one(calls), scribe, state) if state else None
        bounds = accumulate((len(call.parcels) for call in calls), initial=0)
        return [shipped and shipped[start:end] for start, end in pairwise(bounds)]

    def _in_office(self) -> str:
        state = self._holder.state
        return state.scribe if state and state.scribe in self._scribes else ""

    def settle(self, call: Settle) -> None:
        self._fates.submit(call.fates)

    async def confirm(self, call: Confirm) -> list[bool] | None:
        return await self._confirmations.submit(call.fates)

    async def _confirm(self, calls: list[list[tuple[Version, Fate]]]) -> Sequence[list[bool] | None]:
        state, recorded = self._holder.state, None
        if state and state.scribe in self._scribes:
            with suppress(Unreachable):
                fates = [fate for call in calls for fate in call]
                recorded = await self._site.network.call(state.scribe, Confirm(fates), _CALL_S)
        return [recorded and recorded[start:end] for start, end in pairwise(accumulate(map(len, calls), initial=0))]

    async def _intend(self, calls: list[list[Intent]]) -> Sequence[Admitted]:
        ours, message = self._in_office(), Intend([intent for call in calls for intent in call])
        try:
            reply = await (self._site.network.call(ours, message, _CALL_S) if ours else self._ask_the_heir(message))
        except Unreachable:
            reply = Admitted("unknown")
        spans = pairwise(accumulate(map(len, calls), initial=0))
        return [replace(reply, first=reply.first + start, dates=reply.dates[start:end]) for start, end in spans]

    async def _ask_the_heir(self, call: Intend) -> Admitted:
        """At the standby, the scribe that was given a switch keeps the writes until it opens. The others refuse."""
        for scribe in sorted(self._scribes, key=lambda name: name != self._heir):
            if (reply := await self._site.network.call(scribe, call, _CALL_S / 2)).answer != "not_me":
                self._heir = scribe
                break
        return reply

    async def _settle(self, calls: list[list[tuple[Version, Fate]]]) -> Sequence[None]:
        for scribe in self._scribes:
            self._site.tasks.spawn(self._site.network.call(scribe, Settle([f for call in calls for f in call]), 1.0))
        return [None] * len(calls)
