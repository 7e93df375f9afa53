"""How long requests take. The library's histogram takes two locks for each, which is a tenth of a held read's cost."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from prometheus_client import REGISTRY
from prometheus_client.core import HistogramMetricFamily
from prometheus_client.registry import Collector
from prometheus_client.utils import INF, floatToGoString

from siteswitch.guard.http import READS, WRITES

_BOUNDS = (0.002, 0.01, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 5, 30, INF)
_METHODS = frozenset(READS + WRITES)
_tallies = defaultdict[tuple[str, int], list[float]](lambda: [0] * (len(_BOUNDS) + 1))
"""By method and status: the count in each bucket, and then the seconds in all."""


def note_request(method: str, status: int, seconds: float) -> None:
    tally = _tallies[method if method in _METHODS else "other", status]
    tally[bisect_left(_BOUNDS, seconds)] += 1
    tally[-1] += seconds


class _Requests(Collector):
    def collect(self) -> Iterator[HistogramMetricFamily]:
        family = HistogramMetricFamily(
            "lorewiki_request_seconds", "Time to answer a request.", labels=["method", "status"]
        )
        for (method, status), (*counts, seconds) in list(_tallies.items()):
            buckets = list(zip(map(floatToGoString, _BOUNDS), accumulate(counts), strict=True))
            family.add_metric([method, str(status)], buckets, seconds)
        yield family


REGISTRY.register(_Requests())
