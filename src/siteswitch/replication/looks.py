"""How many of a backlog's writes are looked for at once.

One look follows another, so a page's size and the store's latency set the pace of catching up. In a store that all
cells share, each has its usual allowance, and more for as long as the store answers promptly.
"""

import math

from siteswitch.protocol.messages.transfers import Copied

_PAGE = {"rows": 1_000, "content": 400, "blobs": 96}
_LEAST_PAGE = 16
_PARTS = 4
"""In a store that many cells share, a usual page is looked for in so many parts, each of which may fail by itself."""
_WIDEST_TIMES = 4
_PROMPT_S, _SLOW_S = 1.5, 3.0
"""Cassandra gives a read up after 5 s."""


class Looks:
    def __init__(self, store: Copied, share: float) -> None:
        self._store = store
        self.usual, self.least = round(_PAGE[store] * share), math.ceil(_LEAST_PAGE * share)
        self._widest = min(_WIDEST_TIMES * self.usual, _PAGE[store])
        self.part = self.usual // _PARTS if share < 1 else self.usual
        self.page = self.usual // _PARTS

    def note_failure(self) -> None:
        self.page = max(self.page // _PARTS, self.least)

    def note_answer(self, asked: int, took_s: float) -> None:
        if self._store == "content" and took_s > _SLOW_S:
            self.page = max(self.page // 2, self.usual // _PARTS)
        elif took_s > _PROMPT_S and self.page > self.usual:
            self.page = max(self.page // 2, self.usual)
        elif asked >= self.page:
            self.page = min(2 * self.page, self._widest if took_s <= _PROMPT_S else self.usual)
