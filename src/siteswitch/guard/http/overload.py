"""Keeps a process that is offered more than it can do answering quickly: what it cannot do in time, it refuses.

Such a process shows it in long turns of its event loop. A write takes many turns, so without this every request would
be slow, and then too late. A read takes few, and costs little more than its refusal, so only a flood is refused.
"""

import asyncio
import socket
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, suppress

from siteswitch import clock
from siteswitch.guard import Unavailable

_TICK_S = 0.02
_LATE_S = 0.02
_BURST_S = 1.0
_BURST = 1_000
"""A burst is soon worked off, so no write is refused until turns have been long for so long, or so many are in hand."""
_WRITES_ALWAYS_ADMITTED = 64
_READS_ALWAYS_ADMITTED = 1_000
_ACCEPTS_PER_TURN = 256
_REFUSAL = "This server is overloaded."


class _InHand:
    count = 0

    def __enter__(self) -> None:
        self.count += 1

    def __exit__(self, *_: object) -> None:
        self.count -= 1


class Overload:
    """A request counts as in hand for the length of its block. Reads and writes count apart, so neither starves."""

    def __init__(self) -> None:
        self._reads, self._writes = _InHand(), _InHand()
        self._calm_at = self._late_at = clock.now()
        self._late = False
        self._refusing_until = 0.0

    async def watch(self, listeners: Sequence[socket.socket], serve: Callable[[socket.socket], object]) -> None:
        """Also accepts connections, of which uvloop takes only one in each turn. The rest would wait unanswered."""
        while True:
            self._late_at = clock.now() + _TICK_S + _LATE_S
            await asyncio.sleep(_TICK_S)
            self._late = clock.now() > self._late_at
            if not self._late:
                self._calm_at = clock.now()
            for listener in listeners:
                with suppress(OSError):
                    for _ in range(_ACCEPTS_PER_TURN):
                        serve(listener.accept()[0])

    def admit_read(self) -> AbstractContextManager[None]:
        if self._reads.count >= _READS_ALWAYS_ADMITTED and self._is_late(clock.now()):
            raise Unavailable(_REFUSAL)
        return self._reads

    def admit_write(self) -> AbstractContextManager[None]:
        in_hand, now = self._writes.count, clock.now()
        lasting = now < self._refusing_until or now - self._calm_at > _BURST_S or in_hand > _BURST
        if in_hand >= _WRITES_ALWAYS_ADMITTED and lasting and self._is_late(now):
            self._refusing_until = now + _BURST_S
            raise Unavailable(_REFUSAL)
        return self._writes

    def _is_late(self, now: float) -> bool:
        return self._late or now > self._late_at  # One turn may bring thousands of requests, so this one counts too.
