"""How a process's loops slow down while the deployment has nothing to do.

A process rests only while it is told that it may, and nothing has stirred it lately. Its loops then keep to one slow
beat, so that they wake it once. Once the rest has ended, each runs no later than if it had never rested.
`protocol/rest.py` says who decides that a deployment may rest.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator

from siteswitch.runtime import clock
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Signal

QUIET_S = 3.0
BEAT_S = 1.0
"""At rest, between the rounds of a loop whose findings must stay fresh."""
CHORE_S = 4.0
"""And between those of any other."""
_LATE_S = 0.5


def until_beat(beat_s: float = BEAT_S) -> float:
    """A timer may fire a little early, which must not make two beats of one."""
    return beat_s + 0.05 - (clock.now() + 0.05) % beat_s


class Rest:
    def __init__(self) -> None:
        self.on_stir: Callable[[], None] = lambda: None
        """It is called when this process finds work while it may rest."""
        self._is_allowed = False
        self._stirred_at, self._ended_at = clock.now(), -math.inf
        self._ended = Signal()

    @property
    def is_calm(self) -> bool:
        """As far as this process knows by itself."""
        return clock.now() - self._stirred_at >= QUIET_S

    @property
    def is_resting(self) -> bool:
        return self._is_allowed and self.is_calm

    def has_rested_within(self, seconds: float) -> bool:
        return self.is_resting or clock.now() - self._ended_at < seconds

    def allow(self, is_allowed: bool) -> None:
        was_resting, self._is_allowed = self.is_resting, is_allowed
        if was_resting and not is_allowed:
            self._end()

    def stir(self) -> None:
        """There is work, or something is wrong."""
        was_resting, self._stirred_at = self.is_resting, clock.now()
        if was_resting:
            self._end()
        if self._is_allowed:
            self.on_stir()

    def _end(self) -> None:
        self._ended_at = clock.now()
        self._ended.notify()

    @contextlib.contextmanager
    def expecting(self, held_s: float = 0) -> Iterator[None]:
        """Around a call that is answered after so long while all is well. A late answer or a failure stirs."""
        late = asyncio.get_running_loop().call_later(held_s + _LATE_S, self.stir) if self.is_resting else None
        try:
            yield
        except Exception:
            self.stir()
            raise
        finally:
            if late:
                late.cancel()

    async def wait(self, timeout_s: float) -> None:
        """For so long, or until the rest ends."""
        await self._ended.until(lambda: not self.is_resting, timeout_s)

    async def repeat(
        self,
        name: str,
        work: Callable[[], Awaitable[object]],
        pause_s: float,
        beat_s: float = CHORE_S,
        keeps_pace: Callable[[], bool] = bool,
    ) -> None:
        """Like `retry.repeat`, but at rest it pauses until the next beat, unless it `keeps_pace`. Failure stirs."""

        async def round_() -> None:
            try:
                await work()
            except Exception:
                self.stir()
                await asyncio.sleep(pause_s)
                raise
            began = clock.now()
            if slows := self.is_resting and not keeps_pace():
                await self.wait(until_beat(beat_s))
            if pause_s and not (slows and self.is_resting):
                await asyncio.sleep(pause_s - (clock.now() - began) % pause_s)

        await repeat(name, round_, 0)
