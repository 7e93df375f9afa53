"""How long some kind of work has been under way."""

from collections.abc import Iterator
from contextlib import contextmanager

from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS


class Stopwatch:
    """Pieces that run side by side count once, and one that ends in a fault is taken off again."""

    def __init__(self) -> None:
        self._running, self._counted_s, self._counted_at = 0, 0.0, 0.0

    @property
    def seconds(self) -> float:
        return self._counted_s + (clock.now() - self._counted_at if self._running else 0)

    @contextmanager
    def running(self) -> Iterator[None]:
        began = clock.now()
        self._count(1)
        try:
            yield
        except FAULTS:
            self._counted_s = max(self.seconds - (clock.now() - began), 0)
            self._counted_at = clock.now()
            raise
        finally:
            self._count(-1)

    def _count(self, change: int) -> None:
        self._counted_s, self._counted_at = self.seconds, clock.now()
        self._running += change
