"""An auditor's duties besides the lanes: the schema and replication, watermarks, beacons and old revisions."""

import asyncio
import contextlib
import logging

from siteswitch.config import BodyStore
from siteswitch.protocol.messages.scribes import Marks
from siteswitch.protocol.versions import Version, sequence_of, show
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Busy, StoreError

log = logging.getLogger(__name__)
_CACHE_GRACE = 200_000
"""How many versions a cache node may trail before readers go past it, so as to forget older deletes."""
_BATCH = 2_000


async def install(site: Site) -> None:
    for rows in site.stores.rows:
        await rows.install(site.config.slices)
    await site.stores.casebook.install()
    for bodies in site.stores.bodies.values():
        await bodies.install()
    if tables := site.stores.tables():
        await tables.tend_sequences(site.config.parity_of(site.name))


async def close_fence(site: Site) -> None:
    if (state := site.journal.state).writer != site.name:
        await site.stores.fence(state.epoch, writable=False)


async def replicate(site: Site, shard: int) -> None:
    if site.journal.state.sites[site.peer_name].standing in ("member", "rejoining"):
        await site.stores.rows[shard].follow(site.peer.rows[shard])


class Publisher:
    """Tells the scribe this site's watermarks, and through it every reader which deletes it may forget."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._cache_marks = [0] * len(site.stores.caches)

    async def note_cache(self, index: int) -> None:
        with contextlib.suppress(StoreError):
            self._cache_marks[index], _ = await self._site.stores.caches[index].get([])

    async def publish(self) -> None:
        marks = await self._site.checked_marks()
        applied = marks["tombstones"]
        close = [mark for mark in self._cache_marks if mark and sequence_of(applied) - sequence_of(mark) < _CACHE_GRACE]
        await self._site.journal.amend(Marks(self._site.name, marks, min([applied, *close])))


async def tend_beacon(site: Site, store: BodyStore) -> None:
    """Keep the store's watermark inside the store, and take the lane back if the store turns out older than that.

    It begins by undoing all that was checked since the last beacon, since a store that failed may have been restored.
    One that says it is busy has not been, and could least afford to have that checked again.
    """
    bodies = site.stores.bodies[store]
    expected: Version | None = None
    while True:
        with contextlib.suppress(Busy):
            found = await bodies.beacon()
            if expected is None or found < expected:
                if expected is not None:
                    log.warning("%s went back from %s to %s", store, show(expected), show(found))
                await together(rows.rewind(store, found) for rows in site.stores.rows)
            mark = max((await site.stores.marks())[store], 1)  # Above what an empty store answers.
            expected = min(found, mark)  # The write may or may not land.
            await bodies.set_beacon(mark)
            expected = mark
        await asyncio.sleep(1)


async def retire(site: Site, shard: int) -> None:
    """Remove deleted and superseded revisions."""
    rows, state = site.stores.rows[shard], site.journal.state
    deleted_through = min((await rows.marks())["tombstones"])
    # A repair may have to fall back on an older revision.
    repairing = state.failover or any(s == "open" for _, s in await site.stores.casebook.counts())
    # Until a site has rejoined, what supersedes a revision here may be a lost write that it has yet to set aside.
    # And the other site may turn out to have declared one lost, in a failover that has been voided.
    rejoining = state.sites[site.name].standing != "member" or state.sites[site.peer_name].standing == "rejoining"
    superseded_through = 0 if repairing or rejoining else state.verified_everywhere()
    while await rows.retire(deleted_through, superseded_through, site.config.retention.revisions, _BATCH) >= _BATCH:
        pass
