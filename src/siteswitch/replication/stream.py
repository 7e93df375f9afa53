"""Whether a store's own replication will bring a write, so that the same bytes are not also copied.

Silence does not tell a stream that is held up from one that is broken, and a copy would be held up just the same. So
after a silence one write is copied, as a probe. Only if that comes and the stream still brings nothing are all copied.
"""

import math

from siteswitch.config import Replication
from siteswitch.protocol.messages.transfers import Copied
from siteswitch.runtime import clock

OVERDUE_S = {"rows": 5.0, "content": 2.5}
"""Cassandra drops a write that has not arrived in 2 s, and sends it much later as a hint."""
_PATIENCE_S = 0.3
_HEAD_START_S = 0.1
"""Even a stream that seems broken gets this, or it could never show that it has been mended."""
_REORDERING_S = 1.0
"""A stream that brings a write made this much later has skipped the earlier one."""


class Stream:
    """Writes are known by when they were made."""

    def __init__(self, store: Copied, replication: Replication) -> None:
        self._overdue_s = OVERDUE_S[store] if replication.is_by_store(store) else -math.inf
        """Where a store has no stream, every write is overdue from the start."""
        self._newest_brought = self._heard_at = -math.inf
        self._reachable_since = math.inf
        """The first reply to a copy since the stream last brought anything."""

    def note_arrival(self, made_at: float) -> None:
        self._newest_brought = max(self._newest_brought, made_at)
        self._heard_at, self._reachable_since = clock.now(), math.inf

    def note_reply(self) -> None:
        self._reachable_since = min(self._reachable_since, clock.now())

    def will_not_bring(self, made_at: float) -> bool:
        now = clock.now()
        broken = now - self._reachable_since > _PATIENCE_S and now - made_at > _HEAD_START_S
        return broken or now - made_at > self._overdue_s or made_at < self._newest_brought - _REORDERING_S

    def is_in_doubt(self, made_at: float) -> bool:
        """Whether it is time for a probe."""
        return self._reachable_since == math.inf and clock.now() - max(made_at, self._heard_at) > _PATIENCE_S
