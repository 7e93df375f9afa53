"""A full copy, for a store whose mark is older than the journal: it is new, was wiped, or was away too long.

The mark stays low until the copy is done, so the site serves no rows and cannot become the writer meanwhile. The copy
only adds rows: whatever the source lacks is left alone.
"""

import logging
from collections.abc import AsyncIterator
from functools import partial

from siteswitch.auditor.moot import moot_among
from siteswitch.auditor.rebuild_bodies import rebuild_bodies
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Intent, Lane
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.messages.scribes import Distrust
from siteswitch.protocol.versions import ORIGIN, Version
from siteswitch.replication.rows import copy_rows
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.stores.base import Rows
from siteswitch.stores.losses import pages_of_losses
from siteswitch.stores.sharded import cache_name

log = logging.getLogger(__name__)
_PAGE = 5_000
_RETRY_S = 60


async def scan(rows: Rows) -> AsyncIterator[list[Head]]:
    page = await rows.scan(None, _PAGE)
    while page:
        yield page
        page = await persist(partial(rows.scan, page[-1].key, _PAGE), _RETRY_S)


async def rebuild(site: Site, lane: Lane, shard: int, slice_: int) -> None:
    rows, start = site.stores.rows[shard], site.journal.tip.start
    life, marks = await rows.life(), {name: min(slices) for name, slices in (await rows.marks()).items()}
    if marks[lane] >= start:
        return
    required = site.journal.state.sites[site.name].required.get(lane, 0)
    if lane == "rows" or (lane == "tombstones" and marks["rows"] >= start):
        mark = await _copy_rows(site, shard)
        await rows.advance("tombstones", None, 0, mark, life)
    elif (mark := min(marks["rows"], marks["tombstones"])) < max(start, required):
        return  # The rows come first, since they say what else there must be.
    elif lane == "cache":
        for index in range(len(site.stores.caches)):
            await site.journal.amend(Distrust(site.name, cache_name(index)))
    elif lane != "tombstones" and lane in site.stores.bodies:
        log.warning("checking all of shard %d's %s", shard, lane)
        await rebuild_bodies(site, lane, shard, slice_, scan(rows), mark)
    await rows.advance(lane, None, 0, mark, life)


async def _copy_rows(site: Site, shard: int) -> Version:
    state, rows, source = site.journal.state, site.stores.rows[shard], site.peer.rows[shard]
    theirs = await source.marks()
    mark = min(*theirs["rows"], *theirs["tombstones"])
    if mark < ORIGIN and not state.intents and site.name == site.config.first_writer:
        return ORIGIN  # Nothing has ever been written, and the first writer's rows are the truth.
    if mark < site.journal.tip.start or state.sites[site.peer_name].standing != "member":
        raise Unreachable(f"{site.peer_name} has no whole copy of the rows to give")
    log.warning("copying shard %d from %s", shard, site.peer_name)
    for above, below in state.voids:
        await rows.void(above, below)
    async for losses in pages_of_losses(source, _PAGE):
        await rows.strand(losses)
        await rows.release(await moot_among(site, source, losses))
    request = b""
    while requests := await source.requests(request, 10 * _PAGE):
        await rows.apply([Intent(("", ""), request=hashed, origin=version) for hashed, version in requests])
        request = requests[-1][0]

    async for heads in scan(source):
        await rows.copy_in([Revision(head.key, head.last_delete, deleted=True) for head in heads if head.last_delete])
        await persist(
            partial(copy_rows, site.peer, site.stores, [head for head in heads if not head.deleted]), _RETRY_S
        )
    return mark
