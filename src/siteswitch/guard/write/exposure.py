"""Whether `at_risk_seconds` lets a put be acknowledged though only this site has its data."""

import math
from contextlib import suppress
from typing import get_args

from siteswitch.guard.errors import Unavailable
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.site import Site


class Exposure:
    def __init__(self, site: Site, holder: Holder, most_s: float | None) -> None:
        self._site, self._holder, self._most_s = site, holder, most_s
        self._passed: dict[Copied, tuple[Version, float]] = dict.fromkeys(get_args(Copied), (0, -math.inf))
        """By store, a watermark of the standby's, and when the journal went beyond it."""

    def may_be_bare(self, store: Copied) -> bool:
        """As far as this process has looked. A watermark that has risen since only makes it truer."""
        if self._most_s is None:
            return True
        mark, passed_at = self._passed[store]
        return 0 < mark <= self._mark(store) and clock.now() - passed_at < self._most_s

    async def look(self, store: Copied) -> None:
        mark = self._mark(store)
        if self._most_s and not self.may_be_bare(store) and mark not in (0, self._passed[store][0]):
            with suppress(Unreachable):
                self._passed[store] = mark, clock.now() - await self._age_s(mark)

    def refusal(self) -> Unavailable:
        why = "is not known to keep up" if self._mark("rows") else "has yet to rejoin"
        limit = f"`at_risk_seconds` is {self._most_s:g}"
        return Unavailable(f"No other place could take this put's data: {self._site.peer_name} {why}, and {limit}.")

    def _mark(self, store: Copied) -> Version:
        """For a row and a body in that store, in the standby's slowest cell. 0 from a failover until the rejoin."""
        state = self._holder.state
        if not state or state.alone or (standby := state.sites[self._site.peer_name]).standing != "member":
            return 0
        return min(standby.marks.get("rows", 0), standby.marks.get(store, 0))

    async def _age_s(self, mark: Version) -> float:
        """Of the first entry above it, by the journal's own clock. So a process that has just started knows it too."""
        journal = self._site.journal
        page = await journal.read(Read(mark, limit=1))
        if not page.entries:
            return 0
        newest = (await journal.read(Read(page.safe - 1, limit=1))).entries or page.entries
        return (newest[-1].elapsed_ms - page.entries[0].elapsed_ms) / 1000
