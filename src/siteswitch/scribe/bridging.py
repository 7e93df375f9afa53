"""When too few keepers can vouch for the journal, the site's database may know more than they do.

Its own keeper may have been stopped while the others carried on, or have come back with an old disk. Versions that the
keepers lack are void, but not those that the database is known to hold whole. The new epoch starts the journal afresh
above them, so any store that has not got that far is copied in full.
"""

import asyncio
from collections.abc import Sequence

from siteswitch.protocol.journal import State
from siteswitch.protocol.versions import ORIGIN, Version, epoch_of, show
from siteswitch.replication.trust.gaps import ROW_LANES, note_gap
from siteswitch.runtime.tasks import regardless, together
from siteswitch.site import Site
from siteswitch.stores.base import Extent, Rows

_SHARD_S = 2.0


async def _newest_in(shards: Sequence[Rows]) -> Version:
    marks = [min(slices) for one in await together(rows.marks() for rows in shards) for slices in one.values()]
    return max(*marks, *(extent.newest for extent in await _extents(shards)))


async def answering(site: Site, shards: Sequence[Rows]) -> list[Rows]:
    asked = [site.tasks.spawn(rows.extent()) for rows in shards]
    await asyncio.wait(asked, timeout=_SHARD_S)
    return [rows for rows, task in zip(shards, asked, strict=True) if task.done() and not task.exception()]


async def highest_epoch(shards: Sequence[Rows]) -> int:
    """That these have heard of."""
    return max(epoch_of(await _newest_in(shards)), *(extent.epoch for extent in await _extents(shards)))


async def without_journal(shards: Sequence[Rows]) -> str:
    """For when the keepers are empty: why these shards show that this is no first start, if they do."""
    newest = await _newest_in(shards)
    if newest <= ORIGIN:
        return ""
    return f"The keepers are empty, but the databases hold writes up to {show(newest)}, so the journal has been lost."


async def bridge(site: Site, shards: Sequence[Rows], state: State, last: Version) -> Version:
    """Ends these shards' commits. Returns what the next epoch must build on: `last`, unless they are ahead."""
    records, before = await together(rows.record() for rows in shards), await _extents(shards)
    epoch = max(extent.epoch for extent in before)
    await regardless(rows.fence(epoch, writable=False) for rows in shards)
    after = await together(rows.marks() for rows in shards)
    marks = {lane: min(min(one[lane]) for one in after) for lane in ROW_LANES}
    whole = min(marks.values())
    intact = marks["rows"] >= state.sites[site.name].rows_floor
    if intact and all(extent.writable and extent.epoch == epoch for extent in before):
        # A writer's database holds every commit, however far its auditors trail.
        whole = max(whole, *(extent.newest for extent in await _extents(shards)))
    if whole <= last:
        return last
    if not state.opened:
        await together(note_gap(rows, one, whole) for rows, one in zip(shards, after, strict=True))
    for lane, mark in marks.items():
        await together(rows.advance(lane, None, mark, whole, r.life) for rows, r in zip(shards, records, strict=True))
    return whole


async def _extents(shards: Sequence[Rows]) -> list[Extent]:
    return await together(rows.extent() for rows in shards)
