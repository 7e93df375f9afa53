"""The keys that one reader asks for.

In a lab with cells, the keys' hashes fall into a part for each web process, and each reader keeps to some parts. On a
tunnelled network, a machine pays for each peer's packets apart, and would do little else if every reader called it.
"""

import zlib
from collections.abc import Iterator, Sequence

import numpy as np

from siteswitch_lab.judge.zipf import Zipf
from siteswitch_lab.loading.shares import owned
from siteswitch_lab.plan import Options

_PREFIXES = "page/Page-", "media/File-"
_SHARES = 0.95, 0.05
"""Of the reads: pages, and files."""
_HOT_PER_S = 1000
"""As in deploy/haproxy-cells.cfg, a key is spread over one more part for each so many reads a second at a site."""
MOST_HOT = 256
_DRAWS = 1024

Drawn = tuple[bool, int, bool]
"""Whether it is a file, its number, and whether it is hot."""


class Demand:
    def __init__(self, options: Options, parts: Sequence[int], of: int) -> None:
        self._counts, self._parts, self._of = (options.pages, options.media), parts, of
        self._numbers = [
            np.concatenate([owned(prefix, count, part, of) for part in parts])
            for prefix, count in zip(_PREFIXES, self._counts, strict=True)
        ]
        self._weights: dict[float, list[tuple[Zipf, np.ndarray]]] = {}
        self._dice = np.random.default_rng()

    def streams(self, skew: float, site_rate: float, peers: int) -> list[tuple[float, Iterator[Drawn]]]:
        """Each with its rate. `peers` share this reader's parts."""
        if skew not in self._weights:
            self._weights[skew] = [
                (Zipf(count, skew), np.cumsum((numbers + 1.0) ** -skew))
                for count, numbers in zip(self._counts, self._numbers, strict=True)
            ]
        found = []
        for kind, (zipf, sums) in enumerate(self._weights[skew] if site_rate else ()):
            rate = site_rate * _SHARES[kind]
            hot = np.arange(min(self._counts[kind], MOST_HOT, zipf.ranks_above(_HOT_PER_S / rate)))
            ours = [w * self._share(kind, n, rate * w / zipf.total) for n, w in enumerate((hot + 1.0) ** -skew)]
            parts = [(self._numbers[kind], sums, len(hot)), (hot, np.cumsum(ours), 0)]
            for numbers, weights, least in (part for part in parts if len(part[0])):
                draws = self._draw(bool(kind), numbers, weights, least, hot=numbers is hot)
                left_out = sum((n + 1.0) ** -skew for n in numbers[numbers < least])
                found.append((rate * (weights[-1] - left_out) / zipf.total / peers, draws))
        return [(float(rate), draws) for rate, draws in found if rate > 0]

    def _share(self, kind: int, number: int, rate: float) -> float:
        """How much of a hot key's reads falls to these parts."""
        first, spread = zlib.crc32(f"{_PREFIXES[kind]}{number}".encode()), int(rate // _HOT_PER_S) + 1
        return sum(hashed % self._of in self._parts for hashed in range(first, first + spread)) / spread

    def _draw(self, is_file: bool, numbers: np.ndarray, sums: np.ndarray, least: int, *, hot: bool) -> Iterator[Drawn]:
        while True:
            drawn = numbers[np.searchsorted(sums, self._dice.random(_DRAWS) * sums[-1])]
            yield from ((is_file, number, hot) for number in drawn[drawn >= least].tolist())
