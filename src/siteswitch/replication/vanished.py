"""Bodies that a site once had, and has lost: their watermark says that they are there.

A store that loses a node's worth may keep its beacon, and S3 cannot be asked about its nodes. So the evidence is the
bodies themselves. Stores place them by a hash, which makes any run of keys a fair sample of the nodes.
"""

from collections.abc import AsyncIterator, Sequence
from functools import partial

from siteswitch.protocol.cases import newest_by_key
from siteswitch.protocol.keys import Head
from siteswitch.replication.bodies import body_size, fetch_bodies, intents_of, missing_bodies
from siteswitch.runtime.retry import persist
from siteswitch.runtime.tasks import each, together
from siteswitch.site import Site
from siteswitch.stores.sharded import Stores

_HASHED_BYTES = 8 << 20
"""Of one glance. A store's index can outlive the bytes, so some must be read."""
_RETRY_S = 60


async def heads_of_kind(stores: Stores, kind: str, count: int) -> AsyncIterator[list[Head]]:
    for rows in stores.rows:
        after = kind, ""
        while page := [h for h in await persist(partial(rows.scan, after, count), _RETRY_S) if h.key[0] == kind]:
            yield page
            after = page[-1].key


async def unwhole(stores: Stores, heads: Sequence[Head]) -> list[Head]:
    """Those whose bodies are absent or corrupt."""
    missing = await together(missing_bodies(stores, store, intents_of(heads, store)) for store in stores.bodies)
    versions = {intent.version for intents in missing for intent in intents}
    return [head for head in heads if head.version in versions]


async def glance(stores: Stores, heads: Sequence[Head]) -> list[Head]:
    """Like `unwhole`, at a bounded cost: past a few megabytes, only the sizes are compared."""
    hashed, measured, left = list[Head](), list[Head](), _HASHED_BYTES
    for head in heads:
        if body_size(head) <= left:
            hashed.append(head)
            left -= body_size(head)
        else:
            measured.append(head)

    async def fits(head: Head) -> bool:
        assert head.body
        return await stores.bodies[head.body.store].size((head.key, head.version)) == head.body.size

    sound = await each(measured, fits, at_once=16)
    return await unwhole(stores, hashed) + [head for head, fit in zip(measured, sound, strict=True) if not fit]


async def unexplained(site: Site, heads: Sequence[Head]) -> list[Head]:
    """Less those that a write has replaced or deleted, or that an open finding already stands for."""
    if not (keys := [head.key for head in heads]):
        return []
    # A removal can reach the standby's content store ahead of its delete.
    sites = [site.stores] if site.journal.state.writer == site.name else [site.stores, site.peer]
    here, *others = await together(stores.heads(keys) for stores in sites)
    listed = newest_by_key(await site.stores.findings_of(keys, "open"))
    return [
        head
        for head in heads
        if here.get(head.key) == head
        and listed.get(head.key, 0) < head.version
        and all(there.get(head.key, head).version <= head.version for there in others)
    ]


async def restore(site: Site, heads: Sequence[Head]) -> None:
    """Copy these back, or record them dangling. The copy wins over a removal, so they must be `unexplained`."""
    peer = site.peer if site.journal.state.sites[site.peer_name].standing in ("member", "rejoining") else None
    for store in site.stores.bodies:
        if intents := intents_of(heads, store):
            await fetch_bodies(site, peer, store, intents, {intent.version: True for intent in intents})
