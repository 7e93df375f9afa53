"""Tells the site's auditors of verified bodies that reads have found missing. No read waits for it."""

import asyncio
import contextlib

from siteswitch.guard.lease import Lease
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.messages.scrubbing import Suspect
from siteswitch.site import Site

_MOST_KEYS = 100
_REST_S = 2.0


class Alarm:
    """At most one call every few seconds. A key that is left out is told of when it is read again."""

    def __init__(self, site: Site, lease: Lease) -> None:
        self._site, self._holder = site, lease.holder
        self._keys: dict[Key, None] = {}
        self._calling: asyncio.Task[None] | None = None

    def sound(self, head: Head) -> None:
        state = self._holder.state
        verified = state and head.body and head.version <= state.sites[self._site.name].marks.get(head.body.store, 0)
        if verified and len(self._keys) < _MOST_KEYS:
            self._keys[head.key] = None
            if self._calling is None or self._calling.done():
                self._calling = self._site.tasks.spawn(self._call())

    async def _call(self) -> None:
        while self._keys:
            call, self._keys = Suspect(list(self._keys)), {}
            # All turn to the same auditor, so that it can count the losses and copies each body once.
            for auditor in self._site.config.places[self._site.name].auditors:
                with contextlib.suppress(Unreachable):
                    await self._site.network.call(auditor, call, _REST_S)
                    break
            await asyncio.sleep(_REST_S)
