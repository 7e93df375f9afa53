"""Zipf's distribution over any number of keys: by a table for the first ranks, and by an integral beyond."""

import itertools
import math
from bisect import bisect

_TABLED = 200_000


class Zipf:
    def __init__(self, count: int, skew: float) -> None:
        self._count, self._skew, self._tabled = count, skew, min(count, _TABLED)
        self._sums = list(itertools.accumulate(rank**-skew for rank in range(1, self._tabled + 1))) or [0.0]
        self._start = self._area(self._tabled + 0.5)
        self.total = self._sums[-1] + (self._area(count + 0.5) - self._start)

    def rank(self, luck: float) -> int:
        """Counting from 0, given a number from 0 up to 1."""
        weight = luck * self.total
        if weight < self._sums[-1]:
            return bisect(self._sums, weight)
        area, power = self._start + weight - self._sums[-1], 1 - self._skew
        return min(self._count, round((area * power) ** (1 / power) if power else math.exp(area))) - 1

    def ranks_above(self, share: float) -> int:
        """How many keys each get more than this share of the draws."""
        return int((share * self.total) ** (-1 / self._skew)) if self._skew else 0

    def _area(self, rank: float) -> float:
        power = 1 - self._skew
        return float(rank**power / power) if power else math.log(rank)
