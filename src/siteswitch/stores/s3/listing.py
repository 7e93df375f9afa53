"""Lists a bucket that may hold other people's objects too.

The client library fails a whole page for a name such as `a//b`, and lists the folder marker `a/` as `a`. So the
library lists only the harness's own prefix, and a slower client lists the rest and any page that the library refuses.
"""

import asyncio
import contextlib
import math
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterable
from datetime import UTC, datetime
from os.path import commonprefix
from typing import TypeVar

import obstore
import obstore.exceptions
from obstore.store import S3Store

from siteswitch.runtime import clock
from siteswitch.runtime.tasks import Signal, together
from siteswitch.runtime.window import Window
from siteswitch.stores.adopted_bucket import ExactBucket, Listed, is_regular
from siteswitch.stores.base import NEEDED_NAMES_PER_S
from siteswitch.stores.object_names import PREFIX, object_of

T = TypeVar("T")

PAGE = 1000
END = "\U0010ffff"
_PAST_OURS = f"{PREFIX}~"
_LEAST_AT_ONCE, _MOST_AT_ONCE, _STEP = 3.0, 16.0, 0.1
_NEEDED_PER_NODE = 4
_QUEUING = 1.8
"""A store whose pages take so many times their best has no use for more requests, and its readers wait behind them."""
_RELEARNT_AFTER = 20
"""Pages that stay slow while the fewest are asked for are not queuing behind ours. They may be on a cold disk."""
_SPARE_SHARE, _SPARE_NAMES = 1.05, 8


async def next_page(store: S3Store, exact: ExactBucket, after: str) -> tuple[str, list[str]]:
    """The cursor that follows, and the names, of which there may be none."""
    if PREFIX <= after < _PAST_OURS:
        names = list(await _our_page(store, exact, after))
        return names[-1] if names else _PAST_OURS, names
    bound = PREFIX if after < PREFIX else END
    listed = [one.name for one in await exact.page_after("", after)]
    names = [name for name in listed if name <= bound]
    return names[-1] if names and names[-1] == listed[-1] > after else bound, names


class _Width:
    """How many listings go side by side. A cluster spends most of a page's time waiting for its own nodes, and gains
    from many. One busy node gains nothing.

    It narrows when pages queue, but among several nodes not below the pace that a failover needs. On busy machines a
    page's time varies so much that it would otherwise stay at its narrowest.
    """

    def __init__(self, nodes: int = 1) -> None:
        self._most_needed = min(_NEEDED_PER_NODE * nodes, _MOST_AT_ONCE) if nodes > 1 else 0
        self.limit, self._usual_s, self._best_s = _LEAST_AT_ONCE, 0.0, math.inf
        self._narrow_pages = 0

    async def timed(self, request: Awaitable[T]) -> T:
        began = clock.now()
        page = await request
        self._usual_s += (clock.now() - began - self._usual_s) * (0.1 if self._usual_s else 1)
        self._narrow_pages = self._narrow_pages + 1 if self.limit < _LEAST_AT_ONCE + 1 else 0
        self._best_s = self._usual_s if self._narrow_pages > _RELEARNT_AFTER else min(self._best_s, self._usual_s)
        self.limit += _STEP if self._usual_s < _QUEUING * self._best_s else -_STEP
        needed = min(NEEDED_NAMES_PER_S * self._usual_s / PAGE + 1, self._most_needed)
        self.limit = min(max(self.limit, needed, _LEAST_AT_ONCE), _MOST_AT_ONCE)
        return page


async def in_ranges(
    page_after: Callable[[str], Awaitable[dict[str, T]]], take: Callable[[dict[str, T]], Awaitable[None]]
) -> None:
    """Gives each of the harness's names once, in no order, from several listings side by side.

    Nobody knows beforehand where the names lie. So whenever a listing ends, another hands over the far part of its
    range. It cuts where the names that share most of its last page's prefix end, which is some tens of pages on.
    """
    ranges, width, changed, walking = [(PREFIX, _PAST_OURS)], _Width(), Signal(), 0

    async def walk(after: str, through: str) -> None:
        while names := list(page := await width.timed(page_after(after))):
            await take(page if names[-1] <= through else {name: page[name] for name in names if name <= through})
            if (after := names[-1]) >= through:
                break
            if walking > width.limit + 1:
                ranges.append((after, through))
                break
            cut = commonprefix([names[0], after])[:-1] + "~"  # noqa: RUF071
            if walking + len(ranges) + 1 <= width.limit and after < cut < through:
                ranges.append((cut, through))
                through = cut
            changed.notify()

    def has_room() -> bool:
        return bool(ranges) and walking + 1 <= width.limit

    async def work() -> None:
        nonlocal walking
        while ranges or walking:
            await changed.until(lambda: has_room() or not walking, math.inf)  # noqa: B023
            if has_room():
                walking += 1
                # `take` may time each task's requests, and must not take the wait for a range for one of them.
                await asyncio.create_task(walk(*ranges.pop()))
                walking -= 1
                changed.notify()

    await together(work() for _ in range(int(_MOST_AT_ONCE)))


class Finder:
    """Finds given names by listing only where they lie. Callers take turns, as many at once as the store gains from."""

    def __init__(self, nodes: int = 1) -> None:
        self._width = _Width(nodes)
        self._turns = Window(self._width.limit)

    async def find(
        self,
        names: Iterable[str],
        page_after: Callable[[str, int], Awaitable[dict[str, T]]],
        rest: Callable[[int], Awaitable[None]],
    ) -> dict[str, T]:
        """What the listing says of each, if it has it. `rest` is told the size of each page."""
        wanted, found = sorted(names), dict[str, T]()
        after, passed, listed = "", 0, 0
        await self._turns.acquire(1)
        try:
            while passed < len(wanted):
                # Other versions and other people's objects lie among them, so it asks for as many as have so far.
                most = round(_SPARE_SHARE * (len(wanted) - passed) * (listed + 1) / (passed + 1)) + _SPARE_NAMES
                asking = page_after(after := max(after, wanted[passed][:-1]), min(most, PAGE))
                page = await (self._width.timed(asking) if most >= PAGE else asking)
                self._turns.limit = self._width.limit
                if (last := next(reversed(page), "")) <= after:
                    break
                reached = bisect_right(wanted, last, passed)
                found |= {name: page[name] for name in wanted[passed:reached] if name in page}
                after, passed, listed = last, reached, listed + len(page)
                await rest(len(page))
        finally:
            self._turns.release(1)
        return found


async def _our_page(store: S3Store, exact: ExactBucket, after: str) -> "dict[str, obstore.ObjectMeta]":
    """Each name is above `after`, and the last is spelled exactly, so a cursor that follows them only moves on."""
    start = after if after != PREFIX else ""
    if not start or is_regular(start):
        with contextlib.suppress(obstore.exceptions.InvalidPathError):
            if _has_no_folder(page := await _list(store, PREFIX, start)):
                return page
    return {one.name: _meta(one) for one in await exact.page_after(PREFIX, start) if one.name > after}


def _has_no_folder(page: "dict[str, obstore.ObjectMeta]") -> bool:
    ends_in_a_body = all(page[name]["size"] and object_of(name) for name in list(page)[-1:])
    return ends_in_a_body and all(meta["size"] or object_of(name) for name, meta in page.items())


def _meta(one: Listed) -> "obstore.ObjectMeta":
    modified = datetime.fromtimestamp(one.modified, UTC)
    return {"path": one.name, "last_modified": modified, "size": one.size, "e_tag": one.etag, "version": None}


async def first_page(store: S3Store, prefix: str) -> "dict[str, obstore.ObjectMeta]":
    return await _list(store, prefix, "")


async def _list(store: S3Store, prefix: str, after: str) -> "dict[str, obstore.ObjectMeta]":
    """The request ends by itself even if its caller is cancelled. The library's stream must not be freed amid one: it
    can then panic with its pool's lock held, and every later request of that client fails."""

    async def read() -> "dict[str, obstore.ObjectMeta]":
        async for page in obstore.list(store, prefix, offset=after or None, chunk_size=PAGE):
            return {item["path"]: item for item in page if item["path"] != after}
        return {}

    return await asyncio.shield(read())
