"""The keys that a process has just found lost, so that a crowd of their readers costs the databases little.

The keys that a failover loses are the most edited, and so among the most read. Each such read takes four queries.

This can only refuse a read, and never after a write of the key has been acknowledged: that write's eviction has voided
the cache's ticket under which the key was found lost. A loss that ends with no write is noticed within a second. That
is rare while the old site is fenced, and at any other time nothing is remembered.
"""

from siteswitch.protocol.keys import Key
from siteswitch.protocol.leases import Holder
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock

_KEPT_S = 1.0
_FEW = 10
"""So many reads of lost keys in each second ask the database, whatever is remembered."""


class LatelyLost:
    def __init__(self, holder: Holder) -> None:
        self._holder = holder
        self._found: dict[Key, tuple[object, Version]] = {}
        self._ends_at, self._asked = 0.0, 0

    def note(self, key: Key, ticket: object, lost: Version) -> None:
        """The ticket was taken before the database said that this put awaits its repair."""
        if (now := clock.now()) >= self._ends_at:
            self._found, self._ends_at, self._asked = {}, now + _KEPT_S, 0
        self._found[key] = ticket, lost
        self._asked += 1

    def is_still_lost(self, key: Key, ticket: object) -> bool:
        """The ticket was taken after the read began."""
        if self._asked < _FEW or clock.now() >= self._ends_at or not (found := self._found.get(key)):
            return False
        state = self._holder.state
        is_fenced = bool(state and any(site.standing == "fenced" for site in state.sites.values()))
        return is_fenced and found[0] == ticket and self._holder.judge(key, found[1]) == "live"
