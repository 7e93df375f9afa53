"""Finds the bodies that a cell's rows name and its stores lack.

A listing is quick, but shows only which names are there, and at most whether their sizes and stamps have changed. So a
sample is read too, and everything if that fails. Only a read confirms a difference, and a read that fails confirms
nothing.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from siteswitch.config import BodyStore
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.naming import shard_name
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import each_streamed, together
from siteswitch.scrub.compare import RANGES, Sampler
from siteswitch.scrub.listing import has_stamps, take_inventory
from siteswitch.scrub.pace import Pace
from siteswitch.scrub.walk import Job, Walk, cursor_of, heads_of, key_of, outlined, pages
from siteswitch.site.wholeness import flaws_of_each
from siteswitch.stores.base import Outline, StoreError

log = logging.getLogger(__name__)
_READING = "reading "
"""Begins the cursor of a comparison whose sample has failed."""
_READ_PAGE = 500
_PAGES_AT_ONCE = 3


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


async def compare_names(job: Job, store: BodyStore, cursor: str, on_damage: OnDamage) -> Walk:
    """It can resume only between the rounds of a listing, or once it is reading everything."""
    sampler, headway = Sampler(job.listed_after), Headway()

    async def check(*groups: list[Outline]) -> bool:
        """Whether the listing can still be believed."""
        listed, absent, changed = [await heads_of(job, group) for group in groups]
        damage = await examine(job, wanted := await job.unreported(absent + listed + changed))
        if unsure := set(absent).intersection(damage.unreadable):
            raise StoreError(f"the {store} store neither lists {min(h.key for h in unsure)}, nor says that it is gone")
        await on_damage(job, damage)
        job.compared.update(bytes=len(wanted))
        return set(listed).isdisjoint(damage.gone + damage.unreadable)

    async def one_round(low: int) -> tuple[int, int, bool]:
        """Where its range of hashes stops, how many keys it had, and whether the listing can be believed."""
        inventory, keys, believed = await take_inventory(job, store, low), 0, True
        at_once = _PAGES_AT_ONCE if job.busy >= _PAGES_AT_ONCE else 1
        pace = Pace(job.busy, len(job.site.stores.cells), at_once, job.site)

        async def take(page: tuple[Key, list[Outline]]) -> None:
            nonlocal keys, believed
            await asyncio.sleep(0)  # The next page is asked for first, so that the database works meanwhile.
            same, changed, absent = inventory.sort(page[1])
            keys += (count := len(same) + len(changed) + len(absent))
            job.compared.update(name=count)
            if has_stamps(job.cell, store):
                job.compared.update(size=count - len(absent), stamp=sum(one[3] != b"" for one in same + changed))
            if not await headway.step(check, sampler.pick(same), absent, changed):
                believed = False
            await pace.rest(job.page_size)

        await each_streamed(outlined(job, store, None, headway), take, at_once)
        return inventory.high, keys, believed

    while not cursor.startswith(_READING):
        high, keys, believed = await one_round(int(cursor or 0))
        if not believed:
            log.warning("the %s of %s list bodies that they lack, so all are read", store, shard_name(job.cell.index))
        cursor = str(high) if believed else _READING
        if cursor == str(RANGES):
            yield None, keys
            return
        yield cursor, keys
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
