"""Finds the bodies that a site lacks, and fetches them or records them dangling."""

from collections.abc import Iterable, Sequence
from contextlib import nullcontext

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Body, Head, Revision
from siteswitch.protocol.versions import Version
from siteswitch.replication.tombstones import undeleted
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each_by_size, together
from siteswitch.site import Site
from siteswitch.site.pacing import Pacer
from siteswitch.stores.base import Garbage, ObjectId, Rows
from siteswitch.stores.damage import record_damage
from siteswitch.stores.sharded import Stores
from siteswitch.stores.wholeness import flaws, load_body

_AT_ONCE = {"content": 384, "blobs": 96}
"""Small bodies in flight. More would only queue in the blob store, ahead of the application's own uploads."""
_ABREAST = {"content": 16, "blobs": 1}
"""So many begin at the same moment, which lets the content store read them with one request."""
_SMALL_BYTES = 64 << 10


def body_size(write: Intent | Revision | Head | None) -> int:
    return write.body.size if write and write.body else 0


def intents_of(writes: Iterable[Head | Revision], store: BodyStore) -> list[Intent]:
    """Those whose bodies are in that store."""
    return [Intent(w.key, w.version, body=w.body) for w in writes if w.body and w.body.store == store]


async def uncollected(site: Site, intents: Sequence[Intent]) -> list[Intent]:
    """Less those whose rows have come and gone. Nothing would remove a copy of their bodies."""
    published = site.journal.state.sites[site.name].marks.get("rows", 0)

    async def collected(rows: Rows, part: list[Intent]) -> list[Version]:
        arrived = min((await rows.marks())["rows"])
        bodies = [Garbage(i.body.store, (i.key, i.version)) for i in part if i.body and i.version <= arrived]
        return [b.object[1] for b, claim in zip(bodies, await rows.claims(bodies), strict=True) if claim != "named"]

    old = [intent for intent in intents if intent.version <= published]
    gone = set().union(*await site.stores.by_shard(old, lambda intent: intent.key, collected))
    return [intent for intent in intents if intent.version not in gone]


async def flawed_bodies(stores: Stores, store: BodyStore, intents: Sequence[Intent]) -> dict[Version, bool]:
    """Whether each body that is not as it should be is corrupt, rather than absent."""
    return {version: flaw != "absent" for version, flaw in (await flaws(stores.bodies[store], intents)).items()}


async def missing_bodies(stores: Stores, store: BodyStore, intents: Sequence[Intent]) -> list[Intent]:
    """Absent or corrupt."""
    flawed = await flawed_bodies(stores, store, intents)
    return [intent for intent in intents if intent.version in flawed]


async def copy_body(
    source: Stores, target: Stores, object_: ObjectId, body: Body, *, replace: bool = False, pacer: Pacer | None = None
) -> bool:
    """False if the source has no good copy."""
    async with pacer.turn(body.size) if pacer else nullcontext():
        payload = await load_body(source, object_, body)
    if payload is None:
        return False
    await target.bodies[body.store].put(object_, payload, replace=replace)
    return True


async def fetch_bodies(
    site: Site, peer: Stores | None, store: BodyStore, intents: Sequence[Intent], is_corrupt: dict[Version, bool]
) -> None:
    lacking: list[Intent] = []

    async def fetch(intent: Intent) -> None:
        assert intent.body
        object_, replace, pacer = (intent.key, intent.version), is_corrupt[intent.version], site.pacers[store]
        if not peer or not await copy_body(peer, site.stores, object_, intent.body, replace=replace, pacer=pacer):
            lacking.append(intent)

    small = batches([i for i in intents if i.body and body_size(i) <= _SMALL_BYTES], _ABREAST[store])
    groups = small + [[intent] for intent in intents if body_size(intent) > _SMALL_BYTES]
    at_once = _AT_ONCE[store] // _ABREAST[store]
    await each_by_size(groups, lambda g: body_size(g[0]), lambda g: together(map(fetch, g)), at_once, _SMALL_BYTES)
    await undeleted(site.stores, intents)  # If a delete has overtaken the copy, its bytes need not wait for a repeat.
    if lacking := await missing_bodies(site.stores, store, lacking):
        here, there = [await stores.heads(i.key for i in lacking) for stores in (site.stores, peer or site.stores)]
        heads = [heads[i.key] for i in lacking for heads in (here, there) if i.key in heads]
        newest = {head.key: head.version for head in sorted(heads, key=lambda head: head.version)}
        current = [intent for intent in lacking if newest.get(intent.key) == intent.version]
        await record_damage(site.stores, [Finding(DAMAGE, i.key, i.version, "dangling", (store,)) for i in current])
