"""Shares the pages of a report or a repair with the site's auditors, since one process has only one core.

A page may be done twice, by any of them. So a page that an auditor does not answer is simply done again here.
"""

import asyncio
import logging
from typing import cast

from siteswitch.network.calls import Unreachable
from siteswitch.operations.hand import Hand
from siteswitch.protocol.messages import Call, Reply
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.site import Site

log = logging.getLogger(__name__)
_PAGES_EACH = 3
_MOST_AUDITORS = 4
"""More would only queue in the stores, ahead of the application's own requests."""
_MUSTER_S = 0.2
_PAGE_S = 3600.0
"""A page of large files is slow. The connection itself gives up on a process that is frozen or cut off."""


class Crew:
    def __init__(self, site: Site) -> None:
        self._site, self._hand = site, Hand(site)
        self._here = asyncio.Semaphore(2 * _PAGES_EACH)
        self._pages: dict[str | None, int] = {None: 0}
        """How many each auditor has now, and under None this process."""

    async def muster(self) -> None:
        """Find the auditors that answer. No page may be under way."""
        auditors = list(self._site.config.places[self._site.name].auditors)
        ready = await self._site.journal.ask(Ping(), _MUSTER_S, lambda got: len(got) >= _MOST_AUDITORS, auditors)
        self._pages = dict.fromkeys([None, *sorted(ready)[:_MOST_AUDITORS]], 0)

    @property
    def at_once(self) -> int:
        return _PAGES_EACH * max(2, len(self._pages))

    async def do(self, page: Call[Reply]) -> Reply:
        # This process also records what the others find, so it takes half a share.
        member = min(self._pages, key=lambda name: self._pages[name] * (1 if name else 2))
        self._pages[member] += 1
        try:
            if member:
                return await self._site.network.call(member, page, _PAGE_S)
            async with self._here:
                return cast(Reply, await self._hand.handle(page))
        except Unreachable as error:
            if not member:
                raise
            if self._pages.pop(member, None):
                log.warning("going on without %s: %s", member, error)
        finally:
            if member in self._pages:
                self._pages[member] -= 1
        return await self.do(page)
