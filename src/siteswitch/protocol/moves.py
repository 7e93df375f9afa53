"""When a planned switch should fence.

Every writer pays for the pause, and only the operator for the wait. So it waits for a moment at which little is left,
and accepts a longer pause only as its drain timeout nears.
"""

from dataclasses import dataclass

_QUICK_S = 0.3
_SHORT_S = 1.0
"""Accepted at once if waiting has stopped helping."""
_MARGIN = 1.5
_LAST_CHANCE = 0.9
"""The share of the drain timeout from which any pause that fits is accepted."""
_ASSUMED = 10_000, 12.5e6
"""Keys and bytes a second, until more have been seen. A round shows only what was asked of the link, not what it can
carry. A link that is slower than this shows in the rounds themselves."""


@dataclass(frozen=True)
class Round:
    """In a round, the new site comes to hold all that was committed when the round began."""

    seconds: float
    keys: int
    bytes: int
    keys_left: int
    """At its end: those committed since, and those that may commit before a fence."""
    bytes_left: int


class Approach:
    def __init__(self, drain_timeout_s: float) -> None:
        self._timeout_s = drain_timeout_s
        self._keys_per_s, self._bytes_per_s = map(float, _ASSUMED)
        self._before_s = float("inf")
        self.predicted_s = float("inf")
        """How long the rest would take to drain after a fence."""

    def may_fence(self, last: Round, waited_s: float, budget_s: float, round_trip_s: float) -> bool:
        """`budget_s` is the part of the allowed pause that draining may take."""
        self._keys_per_s = max(self._keys_per_s, last.keys / max(last.seconds, _QUICK_S))
        self._bytes_per_s = max(self._bytes_per_s, last.bytes / max(last.seconds, _QUICK_S))
        # A round begins by asking the keepers where the journal ends. It is what shows a store that lags.
        lag_s = last.seconds - round_trip_s
        self.predicted_s = max(lag_s, last.keys_left / self._keys_per_s, last.bytes_left / self._bytes_per_s)
        shrinking, self._before_s = lag_s < 0.8 * self._before_s and lag_s >= _QUICK_S, lag_s
        if max(_MARGIN * (self.predicted_s + round_trip_s), 2 * round_trip_s) > budget_s:
            return False
        if self.predicted_s < _QUICK_S:
            return True
        late = min(1.0, waited_s / (_LAST_CHANCE * self._timeout_s))
        return (late == 1 or not shrinking) and self.predicted_s <= _SHORT_S + budget_s * late**2

    @property
    def is_long(self) -> bool:
        return self.predicted_s > _SHORT_S
