"""Keeps a process that is offered more than it can do answering quickly: what it cannot do in time, it refuses.

Such a process shows it in long turns of its event loop. A write takes many turns, so without this every request would
be slow, and then too late. A read costs little more than its refusal, so reads alone are refused only in a flood.
"""

import asyncio
import socket
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, suppress

from siteswitch.guard import Unavailable
from siteswitch.runtime import clock

_TICK_S = 0.02
_LATE_S = 0.02
_BURST_S = 1.0
_BURST = 1_000
"""A burst is soon worked off, so nothing is refused until turns have been long for so long, or so much is in hand."""
_ALWAYS_ADMITTED = 64
_ACCEPTS_PER_TURN = 256
_REFUSAL = "This server is overloaded."


class _InHand:
    count = 0

    def __enter__(self) -> None:
        self.count += 1

    def __exit__(self, *_: object) -> None:
        self.count -= 1


class Overload:
    """A request counts as in hand for the length of its block."""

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
        now = clock.now()
        if self._is_late(now) and (self._is_full(now) or self._reads.count >= _BURST):
            raise Unavailable(_REFUSAL)
        return self._reads

    def admit_write(self) -> AbstractContextManager[None]:
        now, in_hand = clock.now(), self._writes.count
        lasting = now - self._calm_at > _BURST_S or in_hand + self._reads.count > _BURST
        if self._is_late(now) and (self._is_full(now) or (lasting and in_hand >= _ALWAYS_ADMITTED)):
            self._refusing_until = now + _BURST_S
            raise Unavailable(_REFUSAL)
        return self._writes

    def _is_full(self, now: float) -> bool:
        """While writes are being refused, reads share their few places. More reads would leave them no time at all."""
        return now < self._refusing_until and self._reads.count + self._writes.count >= _ALWAYS_ADMITTED

    def _is_late(self, now: float) -> bool:
        return self._late or now > self._late_at  # One turn may bring thousands of requests, so this one counts too.
