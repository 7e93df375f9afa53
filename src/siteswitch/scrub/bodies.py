"""Finds the bodies that a cell's rows name and its stores lack.

A listing is quick, but shows only which names are there, and at most whether their sizes and stamps have changed. So a
sample is read too, and everything if that fails. Only a read confirms a difference, and a read that fails confirms
nothing.
"""

import asyncio
import contextlib
import dataclasses
import logging
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from msgspec import json
from msgspec.structs import replace

from siteswitch.config import BodyStore
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.naming import shard_name
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import each_streamed, together, worked_ahead
from siteswitch.scrub.by_rows import Terms, sorted_runs
from siteswitch.scrub.compare import RANGES, Doubts, Progress, Sampler, expected
from siteswitch.scrub.listing import can_follow_rows, has_stamps, take_inventory
from siteswitch.scrub.pace import Pace, sharing_the_loop
from siteswitch.scrub.walk import Job, Walk, cursor_of, heads_of, key_of, outlined, pages
from siteswitch.site.wholeness import flaws_of_each
from siteswitch.stores.base import Outline, StoreError

log = logging.getLogger(__name__)
_READING = "reading "
"""Begins the cursor of a comparison whose sample has failed."""
_AFTER = "after "
"""Begins that of one which follows the rows."""
_SAMPLED_AHEAD = 3
"""Runs of pages. One slow read then holds up neither the others nor the listing."""
_SAMPLED_TOGETHER, _SAMPLES_AT_ONCE = 4, 12
_READ_PAGE = 500
_PAGES_AT_ONCE, _FORESEEN_AT_ONCE = 3, 6
_MOST_FORESEEN_BYTES = 256 << 20
_FEW_UNSTAMPED = 5_000
"""A failover's comparison reads so many of a cell's bodies that have no stamp as it meets them. The last writes before
a power cut always leave some, and `read_unstamped` would go through every row again to find them."""


@dataclass
class Damage:
    gone: list[Head] = field(default_factory=list)
    """The store said that it has none, or gave other bytes."""
    unreadable: list[Head] = field(default_factory=list)
    """Every read fails, though the store answers others. The bytes may be whole."""

    def __bool__(self) -> bool:
        return bool(self.gone or self.unreadable)


OnDamage = Callable[[Job, Damage], Awaitable[object]]


async def read(job: Job, heads: Sequence[Head]) -> Damage:
    """Raises if a whole store fails."""
    damage = Damage()
    for store, bodies in job.cell.bodies.items():
        ours = [head for head in heads if head.body and head.body.store == store]
        found = await flaws_of_each(bodies, ours)
        for head in (head for head in ours if head.version in found):
            (damage.unreadable if found[head.version] == "unreadable" else damage.gone).append(head)
    return damage


async def still_named(job: Job, damage: Damage) -> Damage:
    """Less what a write has replaced or deleted meanwhile."""
    if not (keys := [head.key for head in damage.gone + damage.unreadable]):
        return damage
    site, state = job.site, job.site.journal.state
    # A removal can reach the standby's content store ahead of its delete.
    shards = [job.cell.rows] + ([] if state.writer == site.name else [site.peer.cells[job.cell.index].rows])
    (_, here), *others = await together(rows.heads(keys) for rows in shards)
    await job.confirm(job.cell)

    def is_named(head: Head) -> bool:
        newest = max((there.get(head.key, head).version for _, there in others), default=0)
        return head.key in here and here[head.key].version == head.version >= newest

    return Damage([*filter(is_named, damage.gone)], [*filter(is_named, damage.unreadable)])


async def examine(job: Job, heads: Sequence[Head]) -> Damage:
    return await still_named(job, await read(job, heads))


def judged(job: Job, store: BodyStore, heads: Sequence[Head]) -> list[Head]:
    return [head for head in heads if head.body and head.body.store == store and head.version <= job.horizon]


async def unlisted(job: Job, store: BodyStore) -> AsyncIterator[list[Head]]:
    """The heads whose bodies the store does not list, unconfirmed."""
    low = 0
    while low < RANGES:
        inventory = await take_inventory(job, store, low)
        async for _, outlines in outlined(job, store):
            yield await heads_of(job, inventory.sort(outlines)[2])
        low = inventory.high


@dataclass
class _Foreseen:
    """A page of rows that was read while the store was being listed."""

    after: Key | None
    last: Key
    expected: bytes | None
    sample: list[Outline]
    unsound: list[Outline]
    """Those of its sample that have not been read whole."""


def _begun(job: Job, store: BodyStore) -> Progress:
    reads_few = has_stamps(job.cell, store) and job.is_hurried and not job.audit
    return Progress(Sampler(job.listed_after), _FEW_UNSTAMPED if reads_few else 0)


async def _resumed(job: Job, store: BodyStore, cursor: str) -> Progress:
    """What has been compared counts only if the store has not gone backwards since."""
    owed = (await job.cell.rows.record()).owed[store]
    if cursor and (progress := json.decode(cursor.removeprefix(_AFTER), type=Progress)).owed == owed:
        return progress
    return replace(_begun(job, store), owed=owed)


class _Pass:
    """Confirms by reads whatever a listing does not show as the rows have it, and a sample of the rest."""

    def __init__(self, job: Job, store: BodyStore, on_damage: OnDamage, progress: Progress) -> None:
        self._job, self._store, self._on_damage, self._progress = job, store, on_damage, progress
        self._stamped, self._headway = has_stamps(job.cell, store), Headway()
        self._sampling = asyncio.Semaphore(_SAMPLES_AT_ONCE)
        self.keys, self.believed = 0, True
        """Whether the listing can still be believed."""

    async def _suspects(self, picked: list[Outline]) -> list[Outline]:
        """Of a sample, those that are still to be read."""
        with self._job.waiting_for("the sample"):
            return await self._headway.step(self._read_sample, picked) if self._job.is_hurried else picked

    async def _confirm(self, doubts: Doubts, suspects: list[Outline]) -> None:
        self._count(doubts.names, doubts.sizes, doubts.stamps)
        self._job.compared.update(stamping=doubts.stamping)
        with self._job.waiting_for("confirming"):
            await self._headway.step(self._check, suspects, doubts.absent, doubts.changed)

    async def _read_sample(self, picked: list[Outline]) -> list[Outline]:
        """Those that were not read whole. A hurried sample is a small and steady load, so it does not take turns
        with a repair, whose rests would set the pace of the whole comparison."""
        job, heads = self._job, await heads_of(self._job, picked)
        unhindered = dataclasses.replace(job, cell=job.cell.at(Priority.LIVE))

        async def read_some(some: Sequence[Head]) -> Damage:
            async with self._sampling:
                return await read(unhindered, some)

        damages = await together(map(read_some, batches(heads, _SAMPLED_TOGETHER)))
        failed = {head.version for damage in damages for head in damage.gone + damage.unreadable}
        job.compared.update(bytes=len(heads) - len(failed))
        return [outline for outline in picked if outline[1] in failed]

    async def _check(self, *groups: list[Outline]) -> None:
        job, store = self._job, self._store
        listed, absent, changed = [await heads_of(job, group) for group in groups]
        damage = await examine(job, wanted := await job.unreported(absent + listed + changed))
        if unsure := set(absent).intersection(damage.unreadable):
            raise StoreError(f"the {store} store neither lists {min(h.key for h in unsure)}, nor says that it is gone")
        await self._on_damage(job, damage)
        job.compared.update(bytes=len(wanted))
        if self.believed and not set(listed).isdisjoint(damage.gone + damage.unreadable):
            log.warning("the %s of %s list bodies that they lack, so all are read", store, shard_name(job.cell.index))
            self.believed = False

    def _count(self, names: int, sizes: int, stamps: int) -> None:
        self.keys += names
        self._job.compared.update(name=names)
        if self._stamped:
            self._job.compared.update(size=sizes, stamp=stamps)


class _Round(_Pass):
    """Compares one range of tokens. A hurried one reads the rows and their sample beside the listing. That only ever
    clears a page: one with any difference is read again once the listing has ended, and is judged like any other."""

    async def run(self, low: int) -> int:
        """Returns where its range of tokens stops."""
        job, listed = self._job, asyncio.Event()
        foreseen = deque[_Foreseen]()

        async def list_store() -> None:
            with job.waiting_for("the listing"):
                self._inventory = await take_inventory(job, self._store, low)
            listed.set()

        await together([list_store(), self._foresee(foreseen, listed)] if job.is_hurried else [list_store()])
        at_once = _PAGES_AT_ONCE if job.busy >= _PAGES_AT_ONCE else 1
        pace = Pace(job.busy, len(job.site.stores.cells), at_once, job.site)

        async def judge(page: tuple[list[Outline], _Foreseen | None]) -> None:
            await asyncio.sleep(0)  # The next page is asked for first, so that the database works meanwhile.
            await self._judge(*page)
            await pace.rest(job.page_size)

        await each_streamed(self._uncleared(foreseen), judge, at_once)
        return self._inventory.high

    async def _foresee(self, foreseen: deque[_Foreseen], listed: asyncio.Event) -> None:
        """Until the listing ends, or memory would. A fault here must not cost the listing, so it only ends this."""
        job = self._job

        async def read_rows() -> AsyncIterator[_Foreseen]:
            size = 0
            async for last, outlines in outlined(job, self._store, None, self._headway):
                after, picked = foreseen[-1].last if foreseen else None, self._progress.sampler.pick(outlines)
                async with sharing_the_loop():
                    page = _Foreseen(after, last, expected(outlines, stamped=self._stamped), picked, picked)
                    foreseen.append(page)
                yield page
                if (size := size + len(page.expected or b"")) > _MOST_FORESEEN_BYTES or listed.is_set():
                    return

        async def sample(page: _Foreseen) -> None:
            page.unsound = await self._headway.step(self._read_sample, page.sample)

        with contextlib.suppress(*FAULTS):
            await each_streamed(read_rows(), sample, _FORESEEN_AT_ONCE)

    async def _uncleared(self, foreseen: deque[_Foreseen]) -> AsyncIterator[tuple[list[Outline], _Foreseen | None]]:
        """Every page that is not cleared, as it is now, and as it was foreseen."""
        job, reached = self._job, foreseen[-1].last if foreseen else None
        while foreseen:
            page = foreseen.popleft()
            async with sharing_the_loop():
                counts = page.expected and not page.unsound and self._inventory.has_all(page.expected)
            if counts and not 0 < counts[0] - counts[1] <= self._progress.may_read:
                self._count(counts[0], *counts)
                continue
            async for last, outlines in outlined(job, self._store, page.after, self._headway):
                yield [outline for outline in outlines if outline[0] <= page.last], page
                if last >= page.last:
                    break
        async for _, outlines in outlined(job, self._store, reached, self._headway):
            yield outlines, None

    async def _judge(self, outlines: list[Outline], foreseen: _Foreseen | None) -> None:
        same, changed, absent = self._inventory.sort(outlines)
        picked = self._sample_again(foreseen, same) if foreseen else self._progress.sampler.pick(same)
        self._progress.note(doubts := Doubts(), picked, (same, changed, absent))
        await self._confirm(doubts, await self._suspects(picked))

    def _sample_again(self, page: _Foreseen, same: list[Outline]) -> list[Outline]:
        """Only a body that is listed as it was can show that the listing lies. Others take the place of the rest."""
        sampled = {outline[1] for outline in page.sample}
        failed = {outline[1] for outline in page.unsound}
        fresh = [outline for outline in same if outline[1] not in sampled]
        lacking = len(sampled) - (len(same) - len(fresh))
        others = Sampler(self._job.listed_after).pick(fresh)[::-1][:lacking]  # The large ones come last.
        return [outline for outline in same if outline[1] in failed] + others


class _ByRows(_Pass):
    """Compares the rows with what the store lists where their bodies should be."""

    async def run(self) -> Walk:
        """Every row that a cursor has passed has been judged. It ends early if the listing cannot be believed."""
        job, site = self._job, self._job.site
        pace = Pace(job.busy, len(site.stores.cells), site=site)
        terms = Terms(job.cell.index, self._store, job.horizon, job.page_size, self._progress)
        place = site.config.site(site.name) if site.reconnect else None
        runs = sorted_runs(job.cell.rows, job.cell.bodies[self._store], terms, place)

        async def paced() -> AsyncGenerator[tuple[Doubts, str]]:
            async with contextlib.aclosing(runs):
                async for run in runs:
                    job.account = run.account
                    for what, seconds in run.waited.items():
                        job.waited[what] += seconds
                    yield run.doubts, _AFTER + json.encode(run.progress).decode()
                    with job.waiting_for("its pace"):
                        await pace.rest(run.doubts.names)
                    await job.until_heeded()

        async def sample(run: tuple[Doubts, str]) -> tuple[Doubts, list[Outline], str]:
            return run[0], await self._suspects(run[0].picked), run[1]

        async with contextlib.aclosing(worked_ahead(paced(), sample, _SAMPLED_AHEAD)) as sampled:
            async for ready in sampled:
                for doubts, suspects, cursor in ready:
                    await self._confirm(doubts, suspects)
                    yield cursor if self.believed else _READING, doubts.names
                    if not self.believed:
                        return


async def compare_names(job: Job, store: BodyStore, cursor: str, on_damage: OnDamage) -> Walk:
    """It can resume after any rows that it follows, after each round of a listing, and anywhere once it is reading
    everything."""
    if job.is_hurried and can_follow_rows(job.site, job.cell, store) and (not cursor or cursor.startswith(_AFTER)):
        by_rows = _ByRows(job, store, on_damage, await _resumed(job, store, cursor))
        async with contextlib.aclosing(by_rows.run()) as steps:
            async for step in steps:
                yield step
        if by_rows.believed:
            return
        cursor = _READING
    while not cursor.startswith(_READING):
        round_ = _Round(job, store, on_damage, _begun(job, store))
        reached = str(high) if (high := await round_.run(int(cursor) if cursor.isdigit() else 0)) < RANGES else None
        yield (reached := reached if round_.believed else _READING), round_.keys
        if reached is None:
            return
        cursor = reached
    async for reached, keys in read_all(job, store, cursor.removeprefix(_READING), on_damage):
        yield f"{_READING}{reached}", keys


async def read_unstamped(job: Job, store: BodyStore, cursor: str, on_damage: OnDamage) -> Walk:
    """A listing says nothing of the bytes of a body with no recorded stamp. Reading it records one."""
    if not has_stamps(job.cell, store):
        return
    pace = Pace(job.busy, len(job.site.stores.cells), site=job.site)
    async for last, outlines in outlined(job, store, key_of(cursor)):
        for part in batches(await heads_of(job, [one for one in outlines if one[3] == b""]), _READ_PAGE):
            await on_damage(job, damage := await examine(job, wanted := await job.unreported(part)))
            job.compared.update(unstamped=len(wanted), spoiled=len(damage.gone + damage.unreadable))
        await pace.rest(job.page_size)
        yield cursor_of(last), len(outlines)


async def read_all(job: Job, store: BodyStore, cursor: str, on_damage: OnDamage) -> Walk:
    async for page in pages(job.cell.rows, key_of(cursor), min(job.page_size, _READ_PAGE)):
        heads = judged(job, store, page)
        await on_damage(job, await examine(job, await job.unreported(heads)))
        job.compared.update(bytes=len(heads))
        yield cursor_of(page[-1].key), len(heads)
