"""Has the auditors take the scrubber's walks a step at a time, and adds up what they say."""

import asyncio
import contextlib
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from siteswitch.guard.errors import WrongSite
from siteswitch.operations.walkers import Walker, Walkers
from siteswitch.protocol.cases import DAMAGE
from siteswitch.protocol.messages.scrubbing import Coverage, Scrub, WalkName
from siteswitch.protocol.transactions import is_row
from siteswitch.recovery.repair.means import Means, repair_writer
from siteswitch.recovery.repair.page import repair_keys
from siteswitch.runtime import clock
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import regardless
from siteswitch.site import Site

log = logging.getLogger(__name__)

_FINISHED = "finished"
_RETRY_S = 30
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 2.0
_PAGE = 1000
_LEAST_REST_S, _MOST_REST_S = 30, 3600


def _name(place: str, call: Scrub) -> str:
    return " ".join(filter(None, ["scrub", place, call.walk, str(call.part), call.store]))


@dataclass
class Walks:
    site: Site
    terms: Scrub
    """What all the calls have in common."""
    cursors: dict[str, str]
    """Where each walk has got to, and what they have come upon. If the caller stores them, another controller can
    carry on."""
    after_step: Callable[[], Awaitable[None]]
    keys: int = 0
    found: Counter[str] = field(default_factory=Counter)
    _sound: int = field(default=0, init=False)
    """The walks that are under way, less those whose step has been failing for long."""
    _retried_at: list[float] = field(default_factory=list, init=False)
    """When each try that is under way began, of those others."""
    _compared_files: dict[tuple[str, int], int] = field(default_factory=dict, init=False)
    """By site and cell, the turn of the auditor that did. It may have noted the cell's links meanwhile."""
    _walkers: dict[object, Walkers] = field(default_factory=lambda: defaultdict(Walkers), init=False)

    def total(self, of: str) -> int:
        """How many bodies were `unread`, or were compared in one of the ways in `Coverage`, under any controller."""
        return int(self.cursors.get(f"scrub {of}", 0))

    async def take(
        self, walks: Iterable[WalkName], places: Iterable[str], parts: Collection[int] | None = None
    ) -> None:
        """To their ends, in every cell at once. One that fails lets the others finish before it raises."""
        calls = [(place, call) for walk in walks for place in places for call in self._calls(walk, place)]
        await regardless(self._walk(place, call) for place, call in calls if parts is None or call.part in parts)

    def unfinished(self, walk: WalkName, place: str) -> set[int]:
        """The cells in which it has not ended."""
        return {call.part for call in self._calls(walk, place) if self.cursors.get(_name(place, call)) != _FINISHED}

    def with_unstamped(self) -> set[int]:
        """The cells with a file that was listed, and was neither compared by its recorded ETag nor read. All of them,
        unless the cells' counts add up to the whole: an earlier release's controller counts only that."""
        counts = {cell.index: self.total(f"unstamped in {cell.index}") for cell in self.site.stores.cells}
        adds_up = 0 < self.total("size") == self.total("stamp") + self.total("stamping") + sum(counts.values())
        return {cell for cell, count in counts.items() if count or not adds_up}

    def _calls(self, walk: WalkName, place: str) -> list[Scrub]:
        stores, rate = self.site.stores_of(place), self.terms.keys_per_s
        parts = len(stores.caches if walk == "cache" else stores.cells)
        each_rate = rate if rate is None or walk == "cache" else rate / parts
        return [
            replace(self.terms, walk=walk, part=part, store=store, keys_per_s=each_rate)
            for part in range(parts)
            for store in (stores.bodies if walk in ("names", "unstamped", "bytes", "strays") else [None])
        ]

    async def _step(self, ask: Callable[[], Awaitable[Coverage]]) -> Coverage:
        """It is tried while any other walk goes on, since a walk that raised would wait until all had ended."""
        deadline, pause_s = math.inf, _FIRST_PAUSE_S
        while clock.now() < deadline:
            with contextlib.suppress(*FAULTS):
                return await ask()
            deadline = min(deadline, clock.now() + _RETRY_S)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
        self._sound -= 1
        try:
            while True:
                try:
                    return await self._retry(ask)
                except FAULTS:
                    if not await self._does_another_go_on():
                        raise
                await asyncio.sleep(_LONGEST_PAUSE_S)
        finally:
            self._sound += 1

    async def _retry(self, ask: Callable[[], Awaitable[Coverage]]) -> Coverage:
        self._retried_at.append(began := clock.now())
        try:
            return await ask()
        finally:
            self._retried_at.remove(began)

    async def _does_another_go_on(self) -> bool:
        """Another's retry is waited for until it fails, succeeds, or has lasted longer than a failure takes."""
        while not self._sound and self._retried_at and clock.now() - self._retried_at[0] < _RETRY_S:
            await asyncio.sleep(_FIRST_PAUSE_S)
        return bool(self._sound or self._retried_at)

    async def _walk(self, place: str, call: Scrub) -> None:
        self._sound += 1
        try:
            await self._take_steps(place, call)
        finally:
            self._sound -= 1

    async def _take_steps(self, place: str, call: Scrub) -> None:
        name = _name(place, call)
        # A lone cell's two stores get a core each.
        turn, among = call.part + (call.store == "content"), self._walkers[place, call.walk, call.store]
        if call.walk == "links":
            turn = self._compared_files.get((place, call.part), turn)
        with contextlib.closing(Walker(self.site, place, turn, among)) as walker:
            while (stored := self.cursors.get(name, "at ")) != _FINISHED:
                step = replace(call, cursor=stored.removeprefix("at "))
                self._note(name, call, await self._step(partial(walker.ask, step)))
                await self.after_step()
        if (call.walk, call.store) == ("names", "blobs"):
            self._compared_files[place, call.part] = walker.turn
        log.info("cell %d: comparison finished (%s)", call.part, name)

    def _note(self, name: str, call: Scrub, coverage: Coverage) -> None:
        self.cursors[name] = _FINISHED if coverage.cursor is None else f"at {coverage.cursor}"
        self.keys += coverage.keys
        counts = Counter({"unread": coverage.unread, **coverage.compared})
        if unstamped := counts["size"] and counts["size"] - counts["stamp"] - counts["stamping"]:
            counts[f"unstamped in {call.part}"] = unstamped
        for of, bodies in counts.items():
            self.cursors[f"scrub {of}"] = str(self.total(of) + bodies)
        self.found.update(coverage.found)


async def repair_dangling(site: Site, operation: str) -> None:
    """What a copy could not mend may be rendered again, and a row may have waited for a file that it lists."""
    both = site.journal.state.sites[site.peer_name].standing == "member"
    casebook, after = site.stores.casebook, None
    with repair_writer(site) as writer, contextlib.suppress(WrongSite):
        means = Means(site, writer, site.peer if both else None)
        while page := await casebook.findings(operation, ["open"], after=after, limit=_PAGE, each=True):
            if dangling := [line for line in page if line.finding == "dangling" and not is_row(line.key)]:
                await casebook.record(await repair_keys(means, dangling))
            after = page[-1].key, page[-1].operation


async def keep_repairing_damage(site: Site, repairing: asyncio.Lock, leads: Callable[[], bool]) -> None:
    """A controller's duty. The scrubber leaves a line open when the other site is silent, and the body may come back
    by other means. It looks ever more rarely while that ends no line."""
    rest_s, left = _LEAST_REST_S, 0
    while True:
        await asyncio.sleep(rest_s)
        state, before = site.journal.state, left
        whole = not state.failover and all(one.standing == "member" for one in state.sites.values())
        if not (leads() and whole and state.writer == site.name):
            continue
        if left := (await site.stores.casebook.counts(DAMAGE)).get(("dangling", "open"), 0):
            async with repairing:
                await repair_dangling(site, DAMAGE)
        rest_s = min(2 * rest_s, _MOST_REST_S) if left == before > 0 else _LEAST_REST_S
