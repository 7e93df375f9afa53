"""The full copy of one shard's bodies: it adds those that the rows name, and clears away those that they do not."""

import math
from collections.abc import AsyncIterator
from functools import partial

from siteswitch.auditor.strays import unclaimed
from siteswitch.config import BodyStore
from siteswitch.protocol.keys import Head
from siteswitch.protocol.versions import ORIGIN, Version
from siteswitch.replication.bodies import intents_of
from siteswitch.replication.ensure import ensure
from siteswitch.replication.vanished import restore, unexplained, unwhole
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.stores.base import Bodies, Garbage, ObjectId, StoreError

_RETRY_S = 60


class _Trail:
    """Rising numbers, left in the store as the copy goes on. A store that is wiped or restored loses the newest.

    They take two places in turn, so that the last one can still be looked for once the next is written.
    """

    def __init__(self, bodies: Bodies, name: str) -> None:
        self._bodies, self._places = bodies, (f"{name}-a", f"{name}-b")
        self._last = 0

    async def extend(self) -> None:
        if not await persist(self._step, _RETRY_S):
            raise StoreError("the store went back during its full copy")

    async def _step(self) -> bool:
        bodies, last = self._bodies, self._last
        number = (last or max([await bodies.beacon(place) for place in self._places])) + 1
        await bodies.set_beacon(number, self._places[number % 2])
        unbroken = not last or await bodies.beacon(self._places[last % 2]) == last
        self._last = number
        return unbroken


async def rebuild_bodies(
    site: Site, store: BodyStore, shard: int, slice_: int, pages: AsyncIterator[list[Head]], settled: Version
) -> None:
    trail = _Trail(site.stores.bodies[store], f"-copy-{shard}-{slice_}")
    await trail.extend()
    await _clear_strays(site, store, shard, settled)
    async for heads in pages:
        ours = [head for head in heads if head.body and head.body.store == store]
        missing = await persist(partial(_copy, site, store, ours), _RETRY_S)
        await trail.extend()
        # The trail cannot show a loss of just what came after its last number.
        missing = await persist(partial(_copy, site, store, missing), _RETRY_S)
        await persist(partial(_copy_over_removals, site, missing), _RETRY_S)
    await trail.extend()


async def _copy(site: Site, store: BodyStore, heads: list[Head]) -> list[Head]:
    """Returns those that were missing."""
    missing = await unwhole(site.stores, heads)
    await ensure(site, store, intents_of(missing, store), 0, overdue_at=-math.inf)
    return missing


async def _copy_over_removals(site: Site, heads: list[Head]) -> None:
    """In the content store, a plain copy loses to a removal that was made by hand."""
    await restore(site, await unexplained(site, await unwhole(site.stores, heads)))


async def _clear_strays(site: Site, store: BodyStore, shard: int, settled: Version) -> None:
    """Bodies from before the copy have lost their rows and their places in the removal queue."""
    stores = site.stores

    async def clear(page: list[ObjectId | str]) -> None:
        ours = [o for o in page if not isinstance(o, str) and o[1] <= settled and stores.shard_index(o[0]) == shard]
        heads = await stores.heads(key for key, _ in ours)
        # What is older than the journal may be a load that has yet to add its rows.
        suspects = [o for o in ours if o[1] > ORIGIN or (o[0] in heads and o[1] < heads[o[0]].version)]
        if site.journal.state.sites[site.peer_name].standing == "member":
            strays = await unclaimed(stores, site.peer, store, suspects)
        else:
            strays = [(key, version) for key, version in suspects if key in heads and version < heads[key].last_delete]
            strays = await unclaimed(stores, stores, store, strays)
        await stores.discard(Garbage(store, object_) for object_ in strays)

    async def next_page(cursor: str) -> tuple[str, list[ObjectId | str]] | None:
        return await anext(stores.bodies[store].scan(cursor), None)

    cursor = ""
    while found := await persist(partial(next_page, cursor), _RETRY_S):
        cursor, page = found
        await persist(partial(clear, page), _RETRY_S)
