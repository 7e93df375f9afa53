"""When too few keepers can vouch for the journal, the site's database may know more than they do.

Its own keeper may have been stopped while the others carried on, or have come back with an old disk. Versions that the
keepers lack are void, but not those that the database is known to hold whole. The new epoch starts the journal afresh
above them, so any store that has not got that far is copied in full.
"""

import asyncio
import contextlib

from siteswitch.protocol.journal import State
from siteswitch.protocol.versions import ORIGIN, Version, epoch_of, show
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Extent
from siteswitch.stores.sharded import Stores

_PEER_S = 2.0


async def newest_safe(site: Site) -> Version:
    """The database knows only of versions that were safe, so keepers that lack this one have forgotten it."""
    return await _newest_in(site.stores)


async def _newest_in(stores: Stores) -> Version:
    extents = await together(rows.extent() for rows in stores.rows)
    return max(*(extent.newest for extent in extents), *(await stores.marks()).values())


async def highest_epoch(site: Site) -> int:
    """That the database has heard of."""
    return max(epoch_of(await newest_safe(site)), *(extent.epoch for extent in await _extents(site)))


async def without_journal(site: Site) -> str:
    """For when the keepers are empty: why this is no first start, if it is not. The other site need not answer."""
    newest = await newest_safe(site)
    with contextlib.suppress(*FAULTS):
        async with asyncio.timeout(_PEER_S):
            newest = max(newest, await _newest_in(site.peer))
    if newest <= ORIGIN:
        return ""
    return f"The keepers are empty, but the databases hold writes up to {show(newest)}, so the journal has been lost."


async def bridge(site: Site, state: State, last: Version) -> Version:
    """Ends the site's commits. Returns what the next epoch must build on: `last`, unless the database is ahead."""
    stores, published = site.stores, state.sites[site.name]
    lives, before = await stores.lives(), await _extents(site)
    await stores.fence(epoch := max(extent.epoch for extent in before), writable=False)
    marks = await stores.marks()
    whole = min(marks["rows"], marks["tombstones"])
    intact = marks["rows"] >= published.rows_floor
    if intact and all(extent.writable and extent.epoch == epoch for extent in before):
        # A writer's database holds every commit, however far its auditors trail.
        whole = max(whole, *(extent.newest for extent in await _extents(site)))
    if whole <= last:
        return last
    for lane in ("tombstones", "rows"):
        await stores.advance(lane, marks[lane], whole, lives)
    return whole


async def _extents(site: Site) -> list[Extent]:
    return await together(rows.extent() for rows in site.stores.rows)
