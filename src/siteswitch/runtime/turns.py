"""How long the event loop's turns take, which is how a process shows that it is offered more than it can do."""

import asyncio

from siteswitch.runtime import clock

_TICK_S = 0.02
_LATE_S = 0.02


class Turns:
    def __init__(self) -> None:
        self._calm_at = self._late_at = clock.now()
        self._was_late = False

    async def tick(self) -> None:
        """Call it over and over."""
        self._late_at = clock.now() + _TICK_S + _LATE_S
        await asyncio.sleep(_TICK_S)
        self._was_late = clock.now() > self._late_at
        if not self._was_late:
            self._calm_at = clock.now()

    def long_for_s(self) -> float:
        """0 unless the last turn was long, or this one is. One turn may bring thousands of requests."""
        now = clock.now()
        return now - self._calm_at if self._was_late or now > self._late_at else 0
