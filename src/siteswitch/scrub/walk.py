"""What all the scrubber's walks share.

A walk is a generator that starts at a cursor, and gives the next one after each page. Its caller may stop there, store
the cursor, and go on in another process. So every page is safe to do twice.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, contextmanager
from dataclasses import dataclass, field
from functools import partial

from msgspec import json

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import DAMAGE, Finding, newest_by_key
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.messages.scrubbing import Coverage, WalkName
from siteswitch.protocol.naming import shard_name
from siteswitch.protocol.trust import Verified
from siteswitch.protocol.versions import Version
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.faults import Fault
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import together
from siteswitch.scrub.pace import AFTER_FAILOVER, URGENT
from siteswitch.site import Site
from siteswitch.site.guest import is_guest
from siteswitch.stores.base import Outline, Rows
from siteswitch.stores.cell import Cell

Walk = AsyncGenerator[tuple[str | None, int]]
"""After each page, the cursor that resumes behind it, and how many keys it had. The last cursor may be None."""

_PAGE, _MOST_PASSED_OVER = 2_500, 20_000
_HURRIED_LINKS_PAGE = 10_000
"""Each page costs two calls to every shard that it lists a key of."""
STEP_S = 1.0
_AT = "at "


class Unsettled(Fault):
    """The rows cannot be taken at their word just now."""


@dataclass
class Job:
    site: Site
    cell: Cell
    operation: str
    """Whose report gets the findings."""
    horizon: Version
    """Later writes are not judged."""
    listed_after: Version = 0
    """A listing that began before this entry of the journal is too old to share."""
    keys_per_s: float = math.inf
    audit: bool = False
    """An operator asked, so it lists what other reports have too, and removes all that no row needs."""
    acting: bool = True
    busy: float = URGENT
    """The pace of a comparison of names."""
    found: Counter[str] = field(default_factory=Counter)
    unread: int = 0
    compared: Counter[str] = field(default_factory=Counter)
    waited: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    """Seconds, by what it waited for. Several waits may go side by side."""
    until_heeded: Callable[[], Awaitable[object]] = field(default_factory=lambda: partial(asyncio.sleep, 0))
    """A walk awaits it before it works further ahead. It holds while no controller asks about the walk."""
    account: str = ""
    """For the end of its line in the log."""

    @property
    def page_size(self) -> int:
        return int(max(min(self.keys_per_s, _PAGE), 1))

    @property
    def is_hurried(self) -> bool:
        return self.keys_per_s == math.inf and self.busy >= AFTER_FAILOVER

    @property
    def with_peer(self) -> bool:
        return self.site.journal.state.sites[self.site.peer_name].standing == "member"

    async def step(self, walk: Walk) -> Coverage:
        """Walk for about a second, at the job's pace."""
        began, keys, cursor = clock.now(), 0, None
        async with aclosing(walk):
            async for reached, count in walk:
                keys += count
                await asyncio.sleep(began + keys / self.keys_per_s - clock.now())
                if reached is None or clock.now() - began >= STEP_S:
                    cursor = reached
                    break
        return self.coverage(cursor, keys)

    def coverage(self, cursor: str | None, keys: int) -> Coverage:
        return Coverage(cursor, keys, dict(self.found), self.unread, dict(self.compared))

    @contextmanager
    def waiting_for(self, what: str) -> Iterator[None]:
        began = clock.now()
        try:
            yield
        finally:
            self.waited[what] += clock.now() - began

    async def confirm(self, *cells: Cell, through: Version = 0) -> None:
        """Call this after reading these cells' rows, at either site, and before acting on what they said.

        Rows that have gone backwards name bodies that were rightly removed, and fail to name others.
        """
        if (state := self.site.journal.state).failover and (self.audit or not state.waiting):
            raise Unsettled("a failover is under way")
        for cell, record in zip(cells, await together(watch.admitted(self.site, cell) for cell in cells), strict=True):
            rows = record.state("rows", self.site.journal.tip.start)
            if not (state.is_promoted(cell.index) and isinstance(rows, Verified) and rows.through >= through):
                raise Unsettled(f"a database of {shard_name(cell.index)} is behind, or has gone backwards")

    async def trusted(self, store: BodyStore) -> Version:
        """How far the store is trusted, by its own word just now."""
        if (through := (await watch.look(self.site, self.cell))[store].through) is None:
            raise Unsettled(f"{self.site.name}'s {store} store does not answer")
        return through

    async def unreported(self, heads: Sequence[Head]) -> list[Head]:
        """Less those that an operation's open finding stands for. Its repair sees to the writer's stores."""
        if self.audit or not heads or self.site.journal.state.writer != self.site.name:
            return list(heads)
        lines = await self.site.stores.findings_of([head.key for head in heads], "open")
        listed = newest_by_key(line for line in lines if line.operation != DAMAGE)
        return [head for head in heads if listed.get(head.key, 0) < head.version]

    async def report(self, findings: Sequence[Finding]) -> None:
        """A key has one line, so one that is open is not replaced by the news of a lesser repair."""
        self.found.update({finding.key: finding.finding for finding in findings}.values())
        if findings and self.acting and not is_guest(self.site):
            casebook, keys = self.site.stores.casebook, [finding.key for finding in findings]
            unsettled = {line.key for line in await casebook.findings(self.operation, ["open"], keys=keys)}
            await casebook.record([finding for finding in findings if finding.key not in unsettled])


def may_scrub(site: Site, cell: int) -> bool:
    """Not while a report or a rejoin is accounting for what is missing, unless that waits for another cell's shard."""
    state = site.journal.state
    reporting = state.failover and not (state.waiting and state.is_promoted(cell))
    return not reporting and (state.sites[site.name].standing == "member" or is_guest(site))


def operation_in_force(site: Site) -> str:
    """Where damage is listed when nobody has asked: in the failover's report until the old site is back."""
    state = site.journal.state
    return state.operation if state.sites[site.peer_name].standing == "fenced" else DAMAGE


def cursor_in(bookmarks: dict[str, str], walk: WalkName, store: BodyStore) -> str | None:
    """None if no such walk is under way."""
    return stored.removeprefix(_AT) if (stored := bookmarks.get(f"{walk} {store}")) else None


async def note_cursor(rows: Rows, walk: WalkName, store: BodyStore, cursor: str | None) -> None:
    await rows.set_bookmark(f"{walk} {store}", "" if cursor is None else _AT + cursor)


async def begin(rows: Rows, walk: WalkName, store: BodyStore) -> None:
    """Have the cell's scrubber take this walk from its start."""
    await note_cursor(rows, walk, store, "")


def cursor_of(key: Key) -> str:
    return json.encode(key).decode()


def key_of(cursor: str) -> Key | None:
    return json.decode(cursor, type=Key) if cursor else None


async def outlined(
    job: Job, store: BodyStore, after: Key | None = None, headway: Headway | None = None
) -> AsyncIterator[tuple[Key, list[Outline]]]:
    """Each page's last key, and its outlines, which cost a fraction of what heads do. A walk that is in a hurry
    takes longer pages while they have none, as when it looks for pages among ten times as many files."""
    size = job.page_size
    while True:
        with job.waiting_for("rows"):
            after, outlines = await (headway or Headway()).step(job.cell.rows.outlines, after, size, store)
        if after is None:
            return
        size = min(2 * size, _MOST_PASSED_OVER) if job.is_hurried and not outlines else job.page_size
        yield after, [outline for outline in outlines if outline[1] <= job.horizon]


async def linking(job: Job, after: Key | None) -> AsyncGenerator[tuple[Key, list[Head]]]:
    """Each page's last key, and those of its heads that list other keys."""
    size, headway = _HURRIED_LINKS_PAGE if job.is_hurried else job.page_size, Headway()
    while True:
        with job.waiting_for("rows"):
            after, heads = await headway.step(job.cell.rows.linking, after, size)
        if not after:
            return
        yield after, [head for head in heads if head.version <= job.horizon]


async def heads_of(job: Job, outlines: Sequence[Outline]) -> list[Head]:
    """Less those that have been replaced since."""
    heads = (await job.cell.rows.heads([key for key, *_ in outlines]))[1] if outlines else {}
    return [heads[key] for key, version, *_ in outlines if key in heads and heads[key].version == version]


async def pages(rows: Rows, after: Key | None, size: int) -> AsyncIterator[list[Head]]:
    """The heads in order. A kind's bodies may have been written to another store than they are now, so only a head
    says where its body is."""
    while page := await Headway().step(rows.scan, after, size):
        yield page
        after = page[-1].key
