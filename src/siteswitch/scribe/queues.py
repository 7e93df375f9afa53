"""The queues at the writer's databases, as the ages of the open intents show them.

To fence a database, or to settle an intent in it, is to wait for all its commits under way and to block new ones. On
a queue that takes as long as the queue, and makes it longer.
"""

import math
from collections import Counter
from collections.abc import Iterable

from siteswitch.protocol.holds import LARGE_BYTES
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.scribe.term import Term
from siteswitch.site import Site

_SEVERAL = 8
"""Fewer are stragglers, such as a frozen process leaves."""
_SLOW_S, _LATELY_S = 1.5, 3.0


def _is_quick(write: Intent) -> bool:
    """Nothing but a queue should keep it open."""
    return not write.names and not (write.body and write.body.size > LARGE_BYTES)


class Queues:
    def __init__(self, site: Site, term: Term) -> None:
        self._shard_of, self._term = site.stores.shard_index, term
        self._crept_at: dict[int, float] = {}

    def longest_s(self) -> float:
        """For how long several writes to one shard have been open."""
        waiting = Counter[int]()
        for write, since in self._term.open.values():
            if _is_quick(write) and since > -math.inf:
                waiting[shard := self._shard_of(write.key)] += 1
                if waiting[shard] == _SEVERAL:
                    return clock.now() - since
        return 0

    def note_commits(self, versions: Iterable[Version]) -> None:
        """As their guards report them."""
        now = clock.now()
        for write, since in filter(None, map(self._term.open.get, versions)):
            if _SLOW_S < now - since < math.inf and _is_quick(write):
                self._crept_at[self._shard_of(write.key)] = now

    def is_creeping(self, write: Intent) -> bool:
        """Slow writes to its shard are still committing, so its age is no sign that its guard has died."""
        return clock.now() - self._crept_at.get(self._shard_of(write.key), -math.inf) < _LATELY_S
