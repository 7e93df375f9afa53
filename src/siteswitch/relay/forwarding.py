"""Gathers many guards' calls to the scribe and the keepers into a few, so that their work does
not grow with the number of guards.

It is only a short cut. A guard whose puts are neither admitted nor sent on asks the scribes itself, and the scribe asks
the database about any outcome that is lost here.
"""

from collections.abc import Sequence
from itertools import accumulate

from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.messages.keepers import TakeReceipts
from siteswitch.protocol.messages.scribes import Admitted, Intend, Settle
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import Batcher
from siteswitch.site import Site
from siteswitch.site.receipts import ReceiptSender

_INTENTS_APART_S, _FATES_APART_S = 0.006, 0.01
_CALL_S = 3.0


class Forwarder:
    def __init__(self, site: Site, holder: Holder) -> None:
        self._site, self._holder = site, holder
        self._scribes = list(site.config.places[site.name].scribes)
        self._intents = Batcher(
            site.tasks, self._intend, at_once=500, apart_s=_INTENTS_APART_S, weigh=len, max_bytes=2_000
        )
        self._fates = Batcher(site.tasks, self._settle, at_once=500, apart_s=_FATES_APART_S)
        self._keepers = ReceiptSender(site)
        self._receipts = Batcher(site.tasks, self._leave_receipts, at_once=2)

    async def intend(self, call: Intend) -> Admitted:
        return await self._intents.submit(call.intents)

    def settle(self, call: Settle) -> None:
        self._fates.submit(call.fates)

    async def leave_receipts(self, call: TakeReceipts) -> bool:
        return await self._receipts.submit(call.versions)

    async def _leave_receipts(self, calls: list[list[Version]]) -> Sequence[bool]:
        return [await self._keepers.send([version for call in calls for version in call])] * len(calls)

    async def _intend(self, calls: list[list[Intent]]) -> Sequence[Admitted]:
        state = self._holder.state
        # At the standby, the first scribe is the one that a switch is given to. It keeps the writes until it opens.
        ours = state is not None and state.scribe in self._scribes
        scribe, timeout_s = (state.scribe, _CALL_S) if state and ours else (self._scribes[0], _CALL_S / 2)
        try:
            reply = await self._site.network.call(scribe, Intend([i for call in calls for i in call]), timeout_s)
        except Unreachable:
            reply = Admitted("unknown")
        return [Admitted(reply.answer, first) for first in accumulate(map(len, calls[:-1]), initial=reply.first)]

    async def _settle(self, calls: list[list[tuple[Version, Fate]]]) -> Sequence[None]:
        for scribe in self._scribes:
            self._site.tasks.spawn(self._site.network.call(scribe, Settle([f for call in calls for f in call]), 1.0))
        return [None] * len(calls)
