"""A slow walk through a body store, for deleted and superseded bodies that came back after their last sweep.

Nobody is watching, so it is more careful than an audit: it takes only a body that a newer revision has replaced.
"""

import asyncio
import logging
from functools import partial

from siteswitch.auditor.strays import sift, unclaimed
from siteswitch.config import BodyStore
from siteswitch.runtime import clock
from siteswitch.runtime.retry import persist
from siteswitch.site import Site
from siteswitch.stores.base import Garbage, ObjectId

log = logging.getLogger(__name__)
_LEAST_REST_S = 3600
_MOST_REST_S = 24 * 3600
_PAGE = 1000
_NAMES_PER_S = 5000
_RETRY_S = 3600


async def patrol(site: Site, store: BodyStore) -> None:
    took_s = 0.0
    while True:
        await asyncio.sleep(min(max(100 * took_s, _LEAST_REST_S), _MOST_REST_S))
        began = clock.now()
        await walk(site, store)
        took_s = clock.now() - began


async def walk(site: Site, store: BodyStore) -> None:
    cursor = ""
    while cursor := await persist(partial(_clear_page, site, store, cursor), _RETRY_S):
        pass


async def _clear_page(site: Site, store: BodyStore, after: str) -> str:
    await asyncio.sleep(_PAGE / _NAMES_PER_S)
    cursor, _, left = await sift(site.stores, store, after, _PAGE)
    if strays := await _replaced(site, store, [item for item in left if not isinstance(item, str)]):
        log.info("removing %d stray bodies from %s", len(strays), store)
        await site.stores.discard(Garbage(store, object_) for object_ in strays)
    return cursor


async def _replaced(site: Site, store: BodyStore, objects: list[ObjectId]) -> list[ObjectId]:
    state = site.journal.state
    if state.failover or any(one.standing != "member" for one in state.sites.values()):
        return []
    heads, settled = await site.stores.heads(key for key, _ in objects), state.verified_everywhere()
    older = [(key, version) for key, version in objects if key in heads and version < heads[key].version <= settled]
    # A repair may have to fall back on an older body, but never on a deleted one.
    if older and any(state == "open" for _, state in await site.stores.casebook.counts()):
        older = [(key, version) for key, version in older if version < heads[key].last_delete]
    return await unclaimed(site.stores, site.peer, store, older, acting=False)
