"""Whether this process gets hardly any time to run.

From outside, a process on a crawling machine looks like one that is busy, whose work it would be wrong to take away.
The process itself can tell: its loop stands still though it uses no processor time.
"""

import asyncio
from collections import deque

from siteswitch.runtime import clock

_TICK_S = 0.1
_STALL_S = 0.2
_IDLE_SHARE = 0.2
_STALLS, _STALLED_SHARE = 3, 0.7
"""It is crawling while its last few stalls have taken this share of the time. One freeze, however long, is not that."""


class Stalls:
    def __init__(self) -> None:
        self._last: deque[tuple[float, float]] = deque(maxlen=_STALLS)
        """When each began, and how long it took."""

    async def run(self) -> None:
        while True:
            began, used_s = clock.now(), clock.processor_s()
            await asyncio.sleep(_TICK_S)
            took_s = clock.now() - began
            if took_s > _TICK_S + _STALL_S and clock.processor_s() - used_s < _IDLE_SHARE * took_s:
                self._last.append((began, min(took_s, 1)))

    @property
    def is_crawling(self) -> bool:
        stalled_s = sum(took_s for _, took_s in self._last)
        return len(self._last) == _STALLS and stalled_s > _STALLED_SHARE * (clock.now() - self._last[0][0])

    @property
    def has_stalled(self) -> bool:
        """In the last second."""
        return bool(self._last) and clock.now() - sum(self._last[-1]) < 1
