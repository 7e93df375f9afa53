"""The requests that a web process has in hand, and whether its processor has room for another."""

from collections.abc import Callable
from itertools import islice

from siteswitch.runtime import clock

_PLACE_S = 0.75
"""A request counts against a processor for only so long, which is longer than any takes in a flood. After that it is
waiting for a store or a busy machine, and refusing others would not hasten it."""


class _Place:
    __slots__ = ("_taken",)

    def __init__(self, taken: "dict[_Place, float]") -> None:
        self._taken = taken
        taken[self] = clock.now()

    def __enter__(self) -> None:
        pass

    def end(self, *_: object) -> None:
        del self._taken[self]

    __exit__ = end


class Places:
    def __init__(self, always_admitted: int, is_late: Callable[[], object]) -> None:
        self._always_admitted, self._is_late = always_admitted, is_late
        self._taken: dict[_Place, float] = {}

    @property
    def in_hand(self) -> int:
        return len(self._taken)

    @property
    def is_jammed(self) -> bool:
        """Whether a further request should be refused at once."""
        if len(self._taken) < self._always_admitted or not self._is_late():
            return False
        newest_first = reversed(self._taken.values())
        return next(islice(newest_first, self._always_admitted - 1, None)) + _PLACE_S > clock.now()

    def live(self) -> _Place:
        """A request is in hand, from now until the block ends or `end` is called."""
        return _Place(self._taken)
