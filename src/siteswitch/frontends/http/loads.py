"""Keeps the reads that need the stores from slowing those of held keys, which cost a twentieth as much."""

import asyncio
from collections import deque
from collections.abc import Callable

from siteswitch.runtime import clock

_EACH_TURN, _EACH_LATE_TURN = 8, 64
_LATE_S = 1.0
_FLOOD = 1000
"""A process that was frozen or starved has fewer waiting, and answers them all."""

Begin = Callable[[bool], bool]
"""Is told whether it is to be refused, and says whether it gave the process any work."""


class Loads:
    """Only a few begin in each turn of the event loop. That limits nothing while the processor has time to spare."""

    def __init__(self) -> None:
        self._waiting: deque[tuple[float, Begin]] = deque()

    def add(self, begin: Begin) -> None:
        if not self._waiting:
            asyncio.get_running_loop().call_soon(self._turn)
        self._waiting.append((clock.now(), begin))

    def _turn(self) -> None:
        begun, late_before = 0, clock.now() - _LATE_S
        try:
            while self._waiting:
                late = self._waiting[0][0] < late_before
                if begun >= (_EACH_LATE_TURN if late else _EACH_TURN):
                    break
                refused = late and len(self._waiting) > _FLOOD
                begun += self._waiting.popleft()[1](refused)
        finally:
            if self._waiting:
                asyncio.get_running_loop().call_soon(self._turn)
