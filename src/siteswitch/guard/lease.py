"""Keeps a process's read lease, and with it its knowledge of the epoch and of recent deletes."""

import asyncio
import contextlib

from siteswitch import clock
from siteswitch.calls import Unreachable
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.messages import Renew
from siteswitch.site import Site
from siteswitch.waiting import Signal, repeat

_RENEW_S = 0.3
_LISTEN_S = 0.02
_CONFIRM_S = 0.04
"""The least time between renewals, each of which confirms the deletes seen so far."""
_TIMEOUT_S = 1.5


class Lease:
    def __init__(self, site: Site, holder_name: str) -> None:
        """With no name it takes no lease, so that no delete ever waits for this process."""
        self._site, self._name = site, holder_name
        self.holder = Holder(site.journal.places, site.name)
        self.changed = Signal()
        self._news = asyncio.Event()
        self._nearest = list(site.journal.keepers)
        self._local = len(site.journal.places[site.name])
        site.tasks.spawn(repeat("renewing the lease", self._renew_all, _CONFIRM_S))
        site.tasks.spawn(repeat("listening for deletes", self._listen, _LISTEN_S))

    @property
    def valid(self) -> bool:
        return clock.now() < self.holder.serves_until

    async def _renew(self, keeper: str, wait_s: float = 0) -> bool:
        holder, asked_at = self.holder, clock.now()
        call = Renew(self._name, self._site.name, holder.safe, holder.seen, wait_s)
        if lease := await self._site.network.call(keeper, call, _TIMEOUT_S):
            holder.accept(keeper, lease, asked_at)
            self.changed.notify()
        return lease is not None

    async def _renew_all(self) -> None:
        self._news.clear()
        for keeper in self._nearest:
            self._site.tasks.spawn(self._renew(keeper))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RENEW_S):
                await self._news.wait()

    async def _listen(self) -> None:
        """Wait on the nearest keeper that answers, which replies the moment that it has a delete."""
        for keeper in list(self._nearest):
            with contextlib.suppress(Unreachable):
                if await self._renew(keeper, _RENEW_S):
                    self._news.set()
                    if keeper in self._nearest[: self._local]:
                        self._nearest.sort(key=keeper.__ne__)
                    return
        await asyncio.sleep(_RENEW_S)
