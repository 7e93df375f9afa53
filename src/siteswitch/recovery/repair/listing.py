"""Ends the findings of rows that list other keys, once those are whole.

A page and its files are repaired side by side, often by different auditors. So a page whose own body is back waits here
while a key that it lists has an open finding, and nothing is read meanwhile.
"""

import contextlib
import math
from collections.abc import Awaitable, Callable, Container, Iterable, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from siteswitch.protocol import paces
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Head, Key, Link
from siteswitch.protocol.links import Verdict, unmet, until
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import Signal, each, together
from siteswitch.site.links import judge_links
from siteswitch.site.wholeness import unservable, verified
from siteswitch.stores.sharded import Stores

SILENT_S = 8.0
"""A repair passes over a database that has failed its calls for so long. It allows a second try after a timeout."""
_MOST_WAITING = 100_000
_PAGE, _PAGES_AT_ONCE = 2_000, 3


class Listing(NamedTuple):
    finding: Finding
    """As it ends if the links are whole."""
    links: tuple[Link, ...]


async def with_whole_links(stores: Stores, listings: Sequence[Listing]) -> list[Finding]:
    return [_noting(*ended) for ended in (await _may_end(stores, listings)).items()]


async def _may_end(
    stores: Stores, listings: Sequence[Listing], patience_s: float = 0
) -> dict[Finding, dict[Key, Verdict]]:
    """Each with the keys that its row still waits for. A cell that fails holds up only the rows that list its keys."""
    verdicts: dict[Link, Verdict] = {}

    async def check(links: list[Link]) -> None:
        with contextlib.suppress(*FAULTS):
            verdicts.update(await persist(partial(_judge, stores, links), patience_s))

    await together(map(check, _by_cell(stores, listings).values()))
    return {
        finding: unmet(links, verdicts)
        for finding, links in listings
        if all(link in verdicts and not _stays_open(finding, verdicts[link]) for link in links)
    }


async def _judge(stores: Stores, links: list[Link]) -> dict[Link, Verdict]:
    """Of one cell. Below its watermark a body is whole unless a finding is open, so only the others are read."""
    keys = list(dict.fromkeys(link.key for link in links))
    marks = await stores.marks(keys[:1])  # First, since a finding is recorded before a mark passes it.
    unsettled = {finding.key for finding in await stores.findings_of(keys, "open")}

    async def look(heads: Sequence[Head]) -> set[Version]:
        sound = {head.key for head in verified(heads, marks)} - unsettled
        return await unservable(stores, [head for head in heads if head.key not in sound])

    return await judge_links(stores, links, look)


def _stays_open(finding: Finding, verdict: Verdict) -> bool:
    """Either choice in the conflict over a key's creation mends the rows that list it, so they stay as they are.

    A listed key may stay in doubt for good, so only what a row was saved with keeps its own lost write from ending.
    """
    if verdict.lacks and not verdict.is_replaced and not (verdict.is_dead and verdict.awaits):
        return True
    return bool(verdict.fault) and not finding.is_loss


def _by_cell(stores: Stores, listings: Iterable[Listing]) -> dict[int, list[Link]]:
    parts: dict[int, list[Link]] = {}
    for link in dict.fromkeys(link for listing in listings for link in listing.links):
        parts.setdefault(stores.shard_index(link.key), []).append(link)
    return parts


class WaitingRoom:
    """Each cell that holds a listed key is asked at its own pace, so a slow one delays only the rows that need it."""

    def __init__(self, stores: Stores, conclude: Callable[[Sequence[Finding], int], Awaitable[None]]) -> None:
        """`conclude` is given the findings that have ended, and the number of those that have been dealt with."""
        self._stores, self._conclude = stores, conclude
        self._new: list[list[Listing]] = [[] for _ in stores.cells]
        """By cell, each with its links to that cell alone."""
        self._cells_left: dict[Finding, int] = {}
        self._broken: set[Finding] = set()
        self._awaited: dict[Finding, dict[Key, Verdict]] = {}
        self._patience_s: float | None = None
        self._moved_at = clock.now()
        self._changed = Signal()

    def add(self, listings: Iterable[Listing]) -> None:
        for listing in listings:
            parts = _by_cell(self._stores, [listing]) or {self._stores.shard_index(listing.finding.key): []}
            self._cells_left[listing.finding] = self._cells_left.get(listing.finding, 0) + len(parts)
            for cell, links in parts.items():
                self._new[cell].append(Listing(listing.finding, tuple(links)))

    def close(self, patience_s: float) -> None:
        """No more will come. Those that are left are checked once none of their keys has been repaired for so long."""
        self._patience_s = patience_s
        self._changed.notify()

    async def run(self) -> None:
        await together(map(self._attend, range(len(self._new))))

    async def _attend(self, cell: int) -> None:
        round_s = paces.ask_all_cells_every_s(len(self._new))
        waiting: dict[Key, list[Listing]] = {}  # Each under one key that it waits for.
        silent = False
        while self._patience_s is None or self._new[cell] or waiting:
            closed = self._patience_s is not None
            await self._changed.until(
                lambda: self._patience_s is not None and (self._new[cell] or not waiting), round_s
            )
            listings, self._new[cell] = self._new[cell], []
            try:
                ready = [] if silent else await self._sort(listings, waiting, closed=closed)
            except FAULTS:
                ready, silent = [], True
            if silent:  # The rows that list a key there are left for a later pass.
                await self._end([*listings, *chain.from_iterable(waiting.values())], ())
                waiting.clear()
            await each(batches(ready, _PAGE), self._check, _PAGES_AT_ONCE)

    async def _sort(self, listings: list[Listing], waiting: dict[Key, list[Listing]], *, closed: bool) -> list[Listing]:
        """Returns those of both that are to be checked now, and leaves the others waiting."""
        awaited = await self._still_open(waiting)
        for key in [key for key in waiting if key not in awaited]:
            listings += waiting.pop(key)
        if listings or not closed:
            self._moved_at = clock.now()
        awaited |= await self._still_open({k.key: None for one in listings for k in one.links if k.key not in waiting})
        ready = []
        for listing in listings:
            if first := next((link.key for link in listing.links if link.key in awaited), None):
                waiting.setdefault(first, []).append(listing)
            else:
                ready.append(listing)
        if len(self._cells_left) > _MOST_WAITING or clock.now() - self._moved_at > (self._patience_s or math.inf):
            ready += chain.from_iterable(waiting.values())
            waiting.clear()
        return ready

    async def _still_open(self, keys: Iterable[Key]) -> set[Key]:
        return {
            finding.key for finding in await persist(partial(self._stores.findings_of, list(keys), "open"), SILENT_S)
        }

    async def _check(self, listings: Sequence[Listing]) -> None:
        may_end = await _may_end(self._stores, listings, SILENT_S)
        for finding, awaited in may_end.items():
            self._awaited.setdefault(finding, {}).update(awaited)
        await self._end(listings, may_end)

    async def _end(self, listings: Sequence[Listing], whole: Container[Finding]) -> None:
        done = []
        for finding, _ in listings:
            if finding not in whole:
                self._broken.add(finding)
            if left := self._cells_left.pop(finding) - 1:
                self._cells_left[finding] = left
            else:
                done.append((finding, self._awaited.pop(finding, {})))
        if done:
            ended = [_noting(finding, awaited) for finding, awaited in done if finding not in self._broken]
            self._broken.difference_update(finding for finding, _ in done)
            await self._conclude(ended, len(done))


def _noting(ended: Finding, awaited: dict[Key, Verdict]) -> Finding:
    """A line never says that its key is back without saying what keeps it from being served."""
    if not awaited or ended.state != "restored":
        return ended
    return replace(ended, note="; ".join(filter(None, [ended.note, until(awaited)])))
