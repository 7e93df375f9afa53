"""Refuses writes quickly while a store is jammed, so that those already admitted can finish in time.

Without it, a store that falls behind gets a queue longer than every timeout, and then does only work that is too late.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from siteswitch.guard.errors import Unavailable
from siteswitch.protocol.keys import SLOWEST_BYTES_PER_S
from siteswitch.runtime import clock

_JAMMED_S = 1.5
_ALWAYS_ADMITTED = 16
"""So that one stuck request jams nothing, and a store that has recovered is noticed."""


class StoreQueue:
    def __init__(self, store: str) -> None:
        self._store = store
        self._late_at: dict[object, float] = {}
        self._late_in_a_row = 0

    @contextmanager
    def waiting(self, size: int = 0) -> Iterator[None]:
        token = object()
        self._late_at[token] = clock.now() + _JAMMED_S + size / SLOWEST_BYTES_PER_S
        try:
            yield
        finally:
            late = self._late_at.pop(token) < clock.now()
            self._late_in_a_row = self._late_in_a_row + 1 if late else 0

    def refuse_if_jammed(self) -> None:
        if len(self._late_at) > _ALWAYS_ADMITTED:
            now = clock.now()
            # Requests that time out leave the queue, though the store is no better.
            late = sum(at < now for at in self._late_at.values()) if min(self._late_at.values()) < now else 0
            if max(late, self._late_in_a_row) > _ALWAYS_ADMITTED:
                raise Unavailable(f"This site's {self._store} store is overloaded or does not answer.")
