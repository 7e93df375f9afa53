"""How much a site has yet to receive, and how fast that goes."""

import asyncio
from collections import deque

from siteswitch.protocol.messages.transfers import Copied, Left, WhatIsLeft
from siteswitch.runtime import clock
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn

_RATE_S = 5.0
"""Long enough to span the bursts in which a lagging link lets data through."""
_MOST_APART = 5
"""The estimates by keys and by bytes."""


class Tally:
    def __init__(self, *, counted: bool = True) -> None:
        self.counted = counted
        """Whether all the work has been added."""
        self._keys = self._bytes = self._done = 0
        self._busy_since = clock.now()
        self._lately: deque[tuple[float, int, int]] = deque()

    def add(self, keys: int, size: int) -> None:
        if not self._keys and not self._lately:
            self._busy_since = clock.now()
        self._keys, self._bytes = self._keys + keys, self._bytes + size

    def finish(self, keys: int, size: int) -> None:
        self._keys, self._bytes, self._done = self._keys - keys, self._bytes - size, self._done + keys
        self._lately.append((clock.now(), keys, size))
        self._forget()

    def left(self) -> Left:
        self._forget()
        span_s = min(max(clock.now() - self._busy_since, 0.5), _RATE_S)
        keys_per_s, bytes_per_s = (sum(done[part] for done in self._lately) / span_s for part in (1, 2))
        return Left(max(self._keys, 0), max(self._bytes, 0), keys_per_s, bytes_per_s, int(not self.counted), self._done)

    def _forget(self) -> None:
        while self._lately and self._lately[0][0] < clock.now() - _RATE_S:
            self._lately.popleft()


def in_words(store: Copied, left: Left) -> str:
    """Nothing unless the copying is under way, and will take a while."""
    if left.uncounted and left.done:
        return f"{store}: {left.done:,} keys copied so far, {left.keys_per_s:,.0f} a second"
    if left.seconds is not None and left.seconds >= _RATE_S:
        # While large bodies are in flight only small ones end, and the bytes' rate then says nothing.
        is_steady = left.seconds * left.keys_per_s <= _MOST_APART * left.keys
        time = f", about {left.seconds:,.0f} s" if is_steady else ""
        return f"{store}: {left.keys:,} keys and {left.bytes / 1e6:,.1f} MB to go{time}"
    return ""


async def what_is_left(site: Site, at: str, timeout_s: float = 1.0) -> dict[Copied, Left]:
    """By store. The shares of auditors that do not answer are missing until others take them over, so it is an estimate
    and proves nothing. A store for which no auditor speaks is left out."""
    calls = (site.network.call(auditor, WhatIsLeft(), timeout_s) for auditor in in_turn(site.config, at))
    total: dict[Copied, Left] = {}
    for answer in await asyncio.gather(*calls, return_exceptions=True):
        for store, left in () if isinstance(answer, BaseException) else answer.items():
            total[store] = total.get(store, Left()) + left
    return total
