"""Compares how both sites would read a few keys of each cell. It runs at the standby, and changes nothing."""

import random

from siteswitch.protocol.journal import whole_through
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.versions import Version, epoch_of, pack, sequence_of, show
from siteswitch.runtime.tasks import each, together
from siteswitch.site import Site
from siteswitch.site.wholeness import is_whole
from siteswitch.stores.sharded import Stores

_RUN = 8
"""How many neighbouring keys are taken from each starting point."""
_RANDOM_RUNS = 3
_RECENT_VERSIONS = 200
_LARGEST_BYTES = 4 << 20


async def compare_reads(site: Site) -> tuple[int, list[str]]:
    """How many keys were compared, and a phrase for each that differs."""

    async def in_cell(cell: int) -> tuple[int, list[str]]:
        keys = await _choose(site, cell)
        # A key that is deleted between the looks at its row and at its body differs only once.
        unlike = await _differences(site, cell, list(await _differences(site, cell, keys)))
        return len(keys), [f"{kind} {name!r} {how}" for (kind, name), how in unlike.items()]

    cells = await each(range(len(site.stores.cells)), in_cell, at_once=8)
    return sum(count for count, _ in cells), [phrase for _, phrases in cells for phrase in phrases]


async def _verified_through(site: Site, cell: int) -> Version:
    return whole_through({lane: min(marks) for lane, marks in (await site.stores.rows[cell].marks()).items()})


async def _choose(site: Site, cell: int) -> list[Key]:
    """From the writer's: the first of each kind, some that were written lately, and some from random moments."""
    rows, through = site.peer.rows[cell], await _verified_through(site, cell)
    epoch, sequence = epoch_of(through), sequence_of(through)
    starts = [pack(random.randint(0, epoch), random.randint(0, sequence)) for _ in range(_RANDOM_RUNS)]
    starts.append(pack(epoch, max(sequence - _RECENT_VERSIONS, 0)))
    firsts = await together(rows.scan((kind, ""), _RUN) for kind in site.config.kinds)
    written = await together(rows.between(start, through + 1, _RUN) for start in starts)
    return sorted({head.key for run in firsts for head in run} | {write.key for run in written for write in run})


async def _differences(site: Site, cell: int, keys: list[Key]) -> dict[Key, str]:
    """A key whose newest write lies above the standby's watermarks may only be trailing, and does not count."""
    through = await _verified_through(site, cell)
    _, here = await site.stores.rows[cell].heads(keys)
    _, there = await site.peer.rows[cell].heads(keys)
    settled = [key for key in keys if all(heads[key].version <= through for heads in (here, there) if key in heads)]
    found = await each(settled, lambda key: _difference(site, here.get(key), there.get(key)), at_once=8)
    return {key: how for key, how in zip(settled, found, strict=True) if how}


async def _difference(site: Site, here: Head | None, there: Head | None) -> str:
    own, theirs = (f"at {show(head.version)}" if head and not head.deleted else "absent" for head in (here, there))
    if own != theirs:
        return f"is {own}, not {theirs}"
    if here and not here.deleted and not await _can_serve(here, site.stores) and await _can_serve(here, site.peer):
        return "is missing its data"
    return ""


async def _can_serve(head: Head, stores: Stores) -> bool:
    object_ = head.key, head.version
    if not await stores.shard(head.key).revisions([head.version]):
        return False
    if head.body and head.body.size > _LARGEST_BYTES:
        return await stores.bodies[head.body.store].size(object_) == head.body.size
    return await is_whole(stores, object_, head.body)
