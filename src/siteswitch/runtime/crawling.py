"""Whether this process gets hardly any time to run.

From outside, a process on a crawling machine looks like one that is busy, whose work it would be wrong to take away.
The process itself can tell: its loop stands still though it uses no processor time. A virtual machine
whose host takes its time in many short pieces has no such stalls, but its kernel counts them.
"""

import asyncio
import gc
import logging
import math
from collections import deque

from siteswitch.runtime import clock

log = logging.getLogger(__name__)
_TICK_S = 0.1
_STALL_S = 0.2
_IDLE_SHARE = 0.2
_STALLS, _STALLED_SHARE = 3, 0.7
"""It is crawling while its last few stalls have taken this share of the time. One freeze, however long, is not that."""
_STOLEN_SPAN_S = 30
_LONG_TURN_S = 0.4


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


class Theft:
    """The share of this machine's time that its host has lately given to others."""

    def __init__(self) -> None:
        self._samples: deque[tuple[int, int]] = deque(maxlen=_STOLEN_SPAN_S + 1)

    async def run(self) -> None:
        while True:
            self._samples.append(clock.machine_ticks())
            await asyncio.sleep(1)

    @property
    def share(self) -> float:
        """Until it has watched for long enough, NaN, which is neither high nor low."""
        if len(self._samples) <= _STOLEN_SPAN_S:
            return math.nan
        stolen, whole = (last - first for first, last in zip(self._samples[0], self._samples[-1], strict=True))
        return stolen / max(whole, 1)


async def log_long_turns() -> None:
    """A process that computes for so long at a stretch is taken for dead, and only it can say what it was doing."""
    collecting_s = 0.0

    def time_collection(phase: str, _: object) -> None:
        nonlocal collecting_s
        collecting_s += clock.now() if phase == "stop" else -clock.now()

    gc.callbacks.append(time_collection)
    try:
        while True:
            began, used_s, collecting_s = clock.now(), clock.processor_s(), 0.0
            await asyncio.sleep(_TICK_S)
            if min(took_s := clock.now() - began, used_s := clock.processor_s() - used_s) > _TICK_S + _LONG_TURN_S:
                told = "one turn took %.2f s, with %.2f s of processor time and %.2f s in the garbage collector"
                log.warning(told, took_s, used_s, collecting_s)
    finally:
        gc.callbacks.remove(time_collection)
