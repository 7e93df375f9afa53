"""Which node is asked for the next page of a listing.

A page keeps its node busy for a long time, and a starved node still answers every probe. So nodes are judged by their
pages, and each gets as many at once as it keeps up with.
"""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from siteswitch.runtime import clock

Node = TypeVar("Node", bound=Hashable)

_NEWEST_WEIGHT = 0.25
_TRIED_AGAIN_S = 5.0
"""A node that has been passed over for so long gets one page, which shows whether it is still slow."""
_LEAST_SHARE = 0.4
"""The time of a smaller page is mostly the request's own."""


@dataclass
class _Record:
    usual_s: float = 0.0
    answered_at: float = -math.inf
    asked_at: list[float] = field(default_factory=list)
    """Of each request that is under way."""

    def wait_s(self, now: float) -> tuple[float, int]:
        """How long one more page would take. A request that is overdue counts before it has ended."""
        if not self.asked_at:
            return self.usual_s * (now - self.answered_at < _TRIED_AGAIN_S), 0
        return (len(self.asked_at) + 1) * max(self.usual_s, now - self.asked_at[0]), len(self.asked_at)


class Quickest(Generic[Node]):
    def __init__(self, show: Callable[[Node], str] = str) -> None:
        self._show = show
        self._records = defaultdict[Node, _Record](_Record)
        self._pages = Counter[Node]()

    @contextlib.contextmanager
    def turn(self, nodes: Sequence[Node], share: float = 1) -> Iterator[Node | None]:
        """Around one request, for that `share` of a full page. None if no node is known."""
        if not nodes:
            yield None
            return
        began = clock.now()
        record = self._records[node := min(nodes, key=lambda node: self._records[node].wait_s(began))]
        record.asked_at.append(began)
        is_stale = began - record.answered_at >= _TRIED_AGAIN_S
        try:
            yield node
        finally:
            record.asked_at.remove(began)
            if share >= _LEAST_SHARE:
                record.answered_at = clock.now()
                took_s = (record.answered_at - began) / share
                record.usual_s += (took_s - record.usual_s) * (1 if is_stale else _NEWEST_WEIGHT)
            self._pages[node] += 1

    def account(self) -> str:
        """For a log: how many pages the busiest nodes have been asked for, and how long those have lately taken."""
        return ", ".join(
            f"{self._show(node)} {n} at {self._records[node].usual_s:.2f} s" for node, n in self._pages.most_common(4)
        )
