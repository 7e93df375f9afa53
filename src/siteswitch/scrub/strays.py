"""Finds the bytes that no row at either site needs, and removes them.

An audit removes them all, and reports them. When nobody has asked, only a body that a newer revision has replaced goes.
"""

import logging
from collections.abc import Sequence

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import Finding, FindingName
from siteswitch.protocol.horizon import horizon
from siteswitch.protocol.keys import MAX_NAME_BYTES
from siteswitch.runtime.tasks import each, together
from siteswitch.scrub.compare import is_replaced
from siteswitch.scrub.listing import own_part
from siteswitch.scrub.walk import Job, Unsettled, Walk
from siteswitch.stores.base import Claim, Garbage, ObjectId, Rows
from siteswitch.stores.sharded import Stores

log = logging.getLogger(__name__)


def may_clear(job: Job) -> bool:
    """While the other site is fenced or rejoining, a stray may yet turn out to be a stranded write's. A guest
    clears none, since it may still share its store with a site whose rows it does not ask."""
    sites = job.site.journal.state.sites
    return job.site.name in sites and sites[job.site.peer_name].standing in ("member", "abandoned")


async def clear_strays(job: Job, store: BodyStore, cursor: str) -> Walk:
    async for reached, page in own_part(job.site, job.cell, store, cursor):
        objects = [item for item in page if not isinstance(item, str)]
        claims = await _claims(job.site.stores, store, objects)
        unclaimed = [object_ for object_ in objects if claims[object_] is None]
        if job.audit:
            await _audit(job, store, [item for item in page if isinstance(item, str)], unclaimed)
        elif unclaimed:
            await _clear_replaced(job, store, unclaimed)
        yield reached, len(page)


async def _claims(stores: Stores, store: BodyStore, objects: Sequence[ObjectId]) -> dict[ObjectId, Claim | None]:
    async def ask(rows: Rows, part: list[ObjectId]) -> list[tuple[ObjectId, Claim | None]]:
        return list(zip(part, await rows.claims([Garbage(store, o) for o in part]), strict=True))

    return dict(pair for part in await stores.by_shard(objects, lambda o: o[0], ask) for pair in part)


async def _unnamed_at_peer(job: Job, store: BodyStore, objects: list[ObjectId]) -> list[ObjectId]:
    site = job.site
    claims = await _claims(site.peer, store, objects)
    named = [o for o in objects if claims[o] == "named" and o[1] <= job.horizon]
    if job.acting:
        # A full copy brings only the newest rows. Without its own, an older body would outlive a delete.
        await site.stores.copy_in(await site.peer.revisions(named))
    return [object_ for object_ in objects if claims[object_] != "named"]


async def _clear_replaced(job: Job, store: BodyStore, objects: list[ObjectId]) -> None:
    stores, state = job.site.stores, job.site.journal.state
    heads = await stores.heads(key for key, _ in objects)
    # A repair may have to fall back on an older body, but never on a deleted one.
    repairing = not job.with_peer or any(line == "open" for _, line in await stores.casebook.counts())
    superseded_through = 0 if repairing else horizon(state, job.site.journal.tip.start).revisions
    objects = [o for o in objects if o[0] in heads and o[1] < heads[o[0]].version]
    if job.with_peer:
        objects = await _unnamed_at_peer(job, store, objects)
    elif not may_clear(job):
        raise Unsettled(f"{job.site.peer_name} has not rejoined")
    if strays := [o for o in objects if is_replaced(o[1], heads[o[0]], superseded_through)]:
        await job.confirm(*(stores.cells[index] for index in sorted({stores.shard_index(key) for key, _ in strays})))
        log.info("removing %d stray bodies from %s", len(strays), store)
        await stores.discard(Garbage(store, object_) for object_ in strays)


async def _audit(job: Job, store: BodyStore, foreign: list[str], objects: list[ObjectId]) -> None:
    site, bodies = job.site, job.cell.bodies[store]
    # A body is stored only after its intent is safe, so a quorum knows of every true one.
    unborn = any(version > site.journal.tip.last for _, version in objects)
    if unborn and not site.journal.decisive(await site.journal.survey()):
        raise Unsettled("fewer than two places answer")
    others: list[ObjectId] = [((store, name[:MAX_NAME_BYTES]), 0) for name in foreign]
    others += [object_ for object_ in objects if object_[1] > site.journal.tip.last]
    note = f"left in place at {site.name}: the harness did not write it"
    await job.report([Finding(job.operation, *o, "orphan", (store,), "given_up", note) for o in others])

    strays = await _unnamed_at_peer(job, store, [object_ for object_ in objects if object_[1] <= job.horizon])
    sizes = await each(strays, bodies.size, at_once=64)  # It may have been removed since it was listed.
    if not (strays := sorted(o for o, size in zip(strays, sizes, strict=True) if size is not None)):
        return
    for stores in (site.stores, site.peer):
        await job.confirm(*stores.cells, through=job.horizon)
        if not any(await together(rows.scan(None, 1) for rows in stores.rows)):
            raise Unsettled("a site has no rows at all, so the audit removes no bodies")
    heads = await site.stores.heads(key for key, _ in strays)

    def finding(object_: ObjectId) -> Finding:
        key, version = object_
        name: FindingName = "resurrected" if key in heads and version < heads[key].last_delete else "orphan"
        return Finding(job.operation, key, version, name, (store,), "removed", f"removed from {site.name}")

    await job.report([finding(object_) for object_ in strays])
    if job.acting:
        await site.stores.discard(Garbage(store, object_) for object_ in strays)
        await bodies.remove(strays)
