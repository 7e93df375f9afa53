"""A relay passes one read lease on to many guards, their intents to the scribe, and their parcels to the keepers."""

import asyncio
import math
import secrets
from typing import Any

from siteswitch.guard.lease import KeeperLink
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Entry
from siteswitch.protocol.leases import Holder, Sublessor
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.keepers import Grant, Renew
from siteswitch.protocol.messages.parcels import Ship
from siteswitch.protocol.messages.relays import AwaitReaders
from siteswitch.protocol.messages.scribes import Confirm, Intend, Settle
from siteswitch.relay.forwarding import Forwarder
from siteswitch.relay.shipping import Sender
from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Signal
from siteswitch.site import Site

_ROUND_S = 0.025
"""Guards ask again as soon as they are answered, so this bounds their calls."""
_CLEARED_S = 8.0


class Relay:
    def __init__(self, site: Site, name: str) -> None:
        self._site = site
        self._holder = Holder(site.journal.roster, site.name)
        self._sublessor = Sublessor(self._holder, clock.now())
        self._keepers = KeeperLink(
            site, f"{name} {secrets.token_hex(8)}", self._holder, self._note, lambda: self._sublessor.seen(clock.now())
        )
        self._sender = Sender(site, name)
        self._forwarder = Forwarder(site, self._holder, self._sender)
        self._stirred = asyncio.Event()
        self._round = 0
        self._next_round = Signal()

    async def run(self) -> None:
        try:
            self._keepers.start()
            self._site.tasks.spawn(self._sender.keep_ready())
            self._site.tasks.spawn(repeat("outwaiting silent guards", self._outwait, _ROUND_S))
            await repeat("answering guards", self._answer_all, _ROUND_S)
        finally:
            self._site.tasks.cancel()

    async def handle(self, call: Call[Any]) -> Any:
        match call:
            case Renew():
                return await self._renew(call)
            case Intend():
                return await self._forwarder.intend(call)
            case Ship():
                return await self._forwarder.ship(call)
            case Settle():
                return self._forwarder.settle(call)
            case Confirm():
                return await self._forwarder.confirm(call)
            case Ping():
                return []
            case AwaitReaders(version, voters):
                return await self._site.journal.await_cleared(version, voters, _CLEARED_S)
        raise Unreachable(f"a relay does not take {type(call).__name__}")

    def _note(self, news: Entry) -> None:
        self._sublessor.note(news)
        self._stirred.set()

    async def _outwait(self) -> None:
        """A delete may be waiting for a silent guard's lease to run out, so the keepers hear of that at once."""
        await self._next_round.until(lambda: self._holder.seen > self._keepers.confirmed, math.inf)
        self._keepers.confirm(self._sublessor.seen(clock.now()))

    async def _answer_all(self) -> None:
        await self._stirred.wait()
        self._stirred.clear()
        self._round += 1
        self._next_round.notify()

    async def _renew(self, call: Renew) -> Grant | None:
        arrived_at, round_, holder, grantor = clock.now(), self._round, self._holder, self._sublessor.grantor
        grantor.confirm(call.holder, call.seen)
        self._keepers.confirm(call.seen)
        if call.leaving:
            return None
        if call.seen < holder.seen or call.safe < holder.safe:
            self._stirred.set()
        await self._next_round.until(
            lambda: self._round > round_ and (call.seen < holder.seen or call.safe < holder.safe), call.wait_s
        )
        if lease := self._sublessor.lease(call, arrived_at, clock.now()):
            lease.readers = grantor.holders * len(self._site.config.places[self._site.name].relays)
            lease.resting = self._site.journal.rest.is_resting
        return lease
