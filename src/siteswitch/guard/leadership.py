"""Whether a process that takes its site for the writer is right. `protocol/leadership.py` has the argument."""

import asyncio
import contextlib
import math
from collections.abc import Sequence

from siteswitch.guard.errors import Unavailable
from siteswitch.guard.lease import Lease
from siteswitch.network.calls import Unreachable
from siteswitch.protocol import paces
from siteswitch.protocol.leases import HELD_S, LEASE_S
from siteswitch.protocol.messages.keepers import Peek
from siteswitch.protocol.messages.scribes import Lead
from siteswitch.protocol.tips import newest
from siteswitch.protocol.versions import epoch_of
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import ANY_NUMBER, Batcher
from siteswitch.site import Site

_SCRIBE_S = 0.25
_KEEPERS_S = HELD_S / 2
"""The longest round trip on which a read lease is renewed before it ends. Such a link must only delay a read."""
_NEWS_S = 0.75
_AGAIN_S = 0.05


class Leadership:
    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._lease, self._holder = site, lease, lease.holder
        self._lent_until = -math.inf
        apart_s = paces.beat_s(len(site.config.places[site.name].relays))
        self._checks = Batcher(site.tasks, self._check, at_once=16, size=ANY_NUMBER, apart_s=apart_s)

    @property
    def is_claimed(self) -> bool:
        """The last that this process has heard is that its site writes."""
        return bool((state := self._holder.state) and state.writer == self._site.name)

    @property
    def last_move(self) -> str:
        return state.operation if (state := self._holder.state) else ""

    @property
    def is_sure(self) -> bool:
        """No other site has acknowledged a write since this one began to write."""
        return clock.now() < self._lent_until

    async def confirm(self) -> None:
        """Returns once this process has heard of every move after which a write was acknowledged before the call.

        It tries for as long as the read lease lasts, so a bad link delays a read that it would not otherwise fail.
        """
        deadline = clock.now() + HELD_S
        while not (self.is_sure or await self._checks.submit(None)):
            if not self._lease.valid or clock.now() > deadline:
                raise Unavailable("This site cannot be sure that it is still the writer.")
            await asyncio.sleep(_AGAIN_S)

    async def _check(self, askers: list[None]) -> Sequence[bool]:
        return [await self._ask_the_scribe() or await self._ask_the_keepers()] * len(askers)

    async def _ask_the_scribe(self) -> bool:
        asked_at, state = clock.now(), self._holder.state
        lent_s = None
        with contextlib.suppress(Unreachable):
            if state and state.writer == self._site.name:
                lent_s = await self._site.network.call(state.scribe, Lead(state.epoch), _SCRIBE_S)
        if lent_s:
            self._lent_until = max(self._lent_until, asked_at + lent_s * HELD_S / LEASE_S)
        return lent_s is not None

    async def _ask_the_keepers(self) -> bool:
        """A write's intent is safe before it is acknowledged, so any quorum that is asked later has seen its epoch."""
        journal, holder = self._site.journal, self._holder
        if not journal.decisive(tips := await journal.ask(Peek(), _KEEPERS_S, journal.decisive)):
            return False
        epoch = epoch_of(newest(tips).last)
        return await self._lease.changed.until(lambda: holder.state and holder.state.epoch >= epoch, _NEWS_S)
