"""Adds up the rows that list a key at risk. A controller counts a few cells itself, and asks the auditors of more."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Sequence

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.messages.auditors import CountListers, Listed
from siteswitch.protocol.versions import Version
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.listers import Listers, are_left_to_auditors

_ANSWER_S = 0.75


class ListingRows:
    def __init__(self, site: Site, since: Version) -> None:
        """It is given every put above `since`."""
        self._site, self._cells = site, range(len(site.stores.cells))
        self._own = [] if are_left_to_auditors(site) else [Listers(site, cell, since) for cell in self._cells]
        self._read = since
        """Whoever has read the journal this far knows of every put that has been given."""

    def add(self, writes: Sequence[Intent], read: Version) -> None:
        if any(write.lists for write in writes):
            self._read = max(self._read, read)
        for listers in self._own:
            listers.add(writes)

    async def run(self) -> None:
        self._read = max(self._read, self._site.journal.tip.safe)
        await together([asyncio.sleep(math.inf), *(listers.keep_census() for listers in self._own)])

    async def count(
        self, hashes: Collection[int] | None, latest: Sequence[Intent], is_counted: Callable[[Key], bool]
    ) -> int | None:
        """Those that list one of these keys, or with None any key. None unless every cell has been counted."""
        if hashes is not None and not hashes:
            return 0
        wanted = None if hashes is None else sorted(hashes)
        answers = [listers.count(hashes) for listers in self._own] or await together(
            self._ask(CountListers(cell, wanted, self._read)) for cell in self._cells
        )
        if len(cells := [answer for answer in answers if answer]) < len(answers):
            return None
        recent = {put.key for put in latest if any(hashes is None or listed in hashes for listed in put.lists)}
        recent.update(row for cell in cells for row in cell.recent)
        return sum(cell.rows for cell in cells) + sum(not is_counted(row) for row in recent)

    async def _ask(self, call: CountListers) -> Listed | None:
        """The cell's auditor at the other site has a census too. One that takes a colleague's place begins its own."""
        site = self._site
        for place in (site.name, site.peer_name):
            for name in site.auditors[place].able(call.cell)[:2]:
                with contextlib.suppress(*FAULTS):
                    if answer := await site.auditors[place].call(name, call, _ANSWER_S):
                        return answer
        return None
