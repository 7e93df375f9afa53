"""How long the event loop's turns take, which is how a process shows that it is offered more than it can do."""

import asyncio
import math
import time

from siteswitch.runtime import clock
from siteswitch.runtime.rest import Rest

_TICK_S = 0.02
_LATE_S = 0.02
_STOP_S, _STARVED_S, _STARVED_FOR_S = 0.1, 0.8, 2.0
"""A process is starved once it has been kept from running for most of the time, in two stops or more that add up to
`_STARVED_S`. One that is only busy never is, or its share of the load would overload the next."""


class Turns:
    def __init__(self) -> None:
        self._calm_at = self._late_at = clock.now()
        self._was_late = False
        self._stopped_s = 0.0
        self._resumed_at = self._starved_until = -math.inf
        self._rest, self._is_timing = Rest(), True
        self._rest.allow(True)

    def note_use(self) -> None:
        """A client has connected, or sent a request."""
        self._rest.stir()
        if not self._is_timing:
            self._is_timing, self._calm_at = True, clock.now()
            self._late_at = self._calm_at + _TICK_S + _LATE_S

    async def await_use(self) -> None:
        """A process that no client uses has nothing to refuse, and nobody asks it whether it is starved."""
        if self._rest.is_resting and not self._was_late:
            self._is_timing = False
            await self._rest.wait(math.inf)

    @property
    def is_starved(self) -> bool:
        return clock.now() < self._starved_until

    async def tick(self) -> None:
        """Call it over and over."""
        began, ran_s = clock.now(), time.process_time()
        self._late_at = began + _TICK_S + _LATE_S
        await asyncio.sleep(_TICK_S)
        self._was_late = clock.now() > self._late_at
        if not self._was_late:
            self._calm_at = clock.now()
        elif (ran_s := time.process_time() - ran_s) < (took_s := clock.now() - began) / 3 and took_s > _STOP_S:
            self._note_stop(began, took_s - ran_s)

    def _note_stop(self, began: float, seconds: float) -> None:
        again = began - self._resumed_at < seconds
        self._stopped_s, self._resumed_at = again * self._stopped_s + seconds, clock.now()
        if again and self._stopped_s > _STARVED_S:
            self._starved_until = clock.now() + _STARVED_FOR_S

    def long_for_s(self) -> float:
        """0 unless the last turn was long, or this one is. One turn may bring thousands of requests."""
        now = clock.now()
        return now - self._calm_at if self._was_late or now > self._late_at else 0
