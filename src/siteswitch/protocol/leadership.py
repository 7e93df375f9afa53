"""The leader lease: how a site knows, without crossing the link, that no other site has acknowledged a later write.

A read lease cannot say that. It outlasts a failover, so that readers ride out a bad link, and only deletes wait for it.

A scribe holds the leader lease from the moment at which it cut its newest safe entry. Each keeper of that entry's
quorum heard from it after that moment, and one of them is in any quorum of promises. So whoever is elected next learns
when the lease ends at the latest, and a failover opens no writes before then. It is short enough to have ended while
the failover was promoting its stores. A planned switch waits for nothing: the old scribe gives the lease up.

The scribe lends what is left of it to its site's guards. model/readers.pml checks these rules.
"""

import math
from collections.abc import Iterable

from siteswitch.protocol.leases import HELD_S, LEASE_S

LEAD_S = 0.45
"""A scribe cuts an entry every 0.1 s. Where a round trip takes longer than the rest, its guards ask the keepers."""
_HELD_S = LEAD_S * HELD_S / LEASE_S
_SWITCHING_S = 5.0


def left_s(silent_s: float) -> float:
    """As a keeper judges it, to which no scribe has appended for that long."""
    return max(0.0, LEAD_S - silent_s)


class LeaderLease:
    """One term's."""

    def __init__(self) -> None:
        self._held_until = self._lent_until = self._switching_until = -math.inf
        self.earlier_until = -math.inf
        """The leases of all earlier terms have ended by then."""

    def follow(self, left_s: Iterable[float], now: float) -> None:
        """With what the keepers said as they promised the epoch."""
        self.earlier_until = now + max(left_s)

    def renew(self, cut_at: float) -> None:
        """An entry that was cut then has become safe."""
        self._held_until = cut_at + _HELD_S

    def lend(self, now: float) -> float | None:
        """The seconds for which a guard may count on it. With 0, that is only for the reads that have begun."""
        if now >= self._held_until:
            return None
        if now < self._switching_until:
            return 0
        self._lent_until = self._held_until
        return self._held_until - now

    def recall(self, now: float) -> float:
        """Lends nothing for a while. Returns the seconds until no guard counts on this lease, or on an earlier one."""
        self._switching_until = now + _SWITCHING_S
        return max(0.0, self._lent_until - now, self.earlier_until - now)
