"""The circuit breaker: callers pass over whatever has just failed, and one of them tries it again now and then."""

import math

from siteswitch.runtime import clock


class Breaker:
    """It opens at a failure and closes at a success. While it is open, trials come ever more rarely."""

    def __init__(self, first_rest_s: float = 0.25, most_rest_s: float = 2.0) -> None:
        self._first_rest_s, self._most_rest_s = first_rest_s, most_rest_s
        self._rest_s = 0.0
        self._trial_at = -math.inf

    @property
    def is_open(self) -> bool:
        return self._rest_s > 0

    @property
    def is_resting(self) -> bool:
        """It is open, and no trial is due."""
        return self._rest_s > 0 and clock.now() < self._trial_at

    def allows(self) -> bool:
        """Whether to call. While it is open, a true answer makes this caller's request the trial."""
        if self.is_resting:
            return False
        if self.is_open:
            self._rest_s = min(2 * self._rest_s, self._most_rest_s)
            self._trial_at = clock.now() + self._rest_s
        return True

    def failed(self) -> None:
        self._rest_s = self._rest_s or self._first_rest_s
        self._trial_at = clock.now() + self._rest_s

    def succeeded(self) -> None:
        self._rest_s = 0.0
