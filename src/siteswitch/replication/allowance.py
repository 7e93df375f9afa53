"""Holds a guest's full copies to `place add --mbit`. One of its auditors keeps the account for all, so that the copy
gets the whole allowance however unevenly its work falls. The lanes that follow live writes are never held."""

from siteswitch.protocol.messages.seats import Spend
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.auditors import ask_auditor

_SAVED_S = 0.5
"""A copy that was held up by something else may make up for this long."""
_ANSWER_S = 2.0


def _bytes_per_s(site: Site) -> float:
    guest = site.journal.state.filling
    return guest.mbit * 125_000 if guest and guest.name == site.name else 0


class Account:
    def __init__(self, site: Site) -> None:
        self._site, self._free_at, self._rate = site, 0.0, 0.0

    def spend(self, size: int) -> float:
        """The seconds until these bytes may be asked for."""
        now, rate = clock.now(), _bytes_per_s(self._site)
        begins = max(self._free_at, now - _SAVED_S) if rate == self._rate else now
        self._rate = rate
        self._free_at = begins + size / rate if rate else now
        return max(0.0, begins - now)


class Allowance:
    """One transfer's. It pays ahead for what it expects, and settles the difference with its next payment."""

    def __init__(self, site: Site) -> None:
        self._site, self._owed = site, 0
        self._asked = self._came = 1 << 20
        """Lately, so that data which compresses gets its share too."""

    async def take(self, size: int) -> int:
        """Returns what it has paid."""
        if not (rate := _bytes_per_s(self._site)):
            return 0
        paid = min(size, size * self._came // self._asked)
        owed, self._owed = self._owed, 0
        wait_s = await ask_auditor(self._site, self._site.name, 0, Spend(paid + owed), _ANSWER_S)
        if await self._site.journal.changed.until(lambda: _bytes_per_s(self._site) != rate, wait_s):
            self._owed += owed
            return await self.take(size)  # The operator has changed the limit.
        return paid

    def settle(self, size: int, paid: int, came: int) -> None:
        if _bytes_per_s(self._site):
            self._owed += came - paid
            self._asked, self._came = max(1, self._asked * 7 // 8 + size), self._came * 7 // 8 + came
