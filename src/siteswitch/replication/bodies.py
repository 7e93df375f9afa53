"""Finds the bodies that a site lacks, and records as dangling those that the other site lacks too."""

from collections.abc import Iterable, Sequence

from siteswitch.config import BodyStore
from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.versions import Version
from siteswitch.replication.tombstones import undeleted
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.guest import is_guest, lists_damage, note_lacking
from siteswitch.site.notices import doubt_keys
from siteswitch.site.wholeness import Flaw, flaws, flaws_of_each, is_whole
from siteswitch.stores.base import Garbage, Rows
from siteswitch.stores.cell import Cell
from siteswitch.stores.damage import record_damage
from siteswitch.stores.sharded import Stores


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


async def is_superseded(stores: Stores, intent: Intent) -> bool:
    """By a newer version that is whole there."""
    head = (await stores.heads([intent.key])).get(intent.key)
    return bool(head and head.version > intent.version and await is_whole(stores, (head.key, head.version), head.body))


async def missing_bodies(stores: Stores, store: BodyStore, intents: Sequence[Intent]) -> list[Intent]:
    """Those that cannot be served from there."""

    async def look(_: Rows, part: list[Intent]) -> dict[Version, Flaw]:
        return await flaws_of_each(stores.cell(part[0].key).at(Priority.RECOVERY).bodies[store], part)

    flawed = set[Version]().union(*await stores.by_shard(intents, lambda intent: intent.key, look))
    return [intent for intent in intents if intent.version in flawed]


async def record_dangling(
    site: Site, cell: Cell, store: BodyStore, intents: Sequence[Intent], *, abandoned: bool
) -> None:
    """The other site lacks these bodies, or has been given up on. Those that a key still needs get a finding."""
    await undeleted(site.stores, intents)
    flawed = await flaws(cell.bodies[store], intents)
    lacking = [intent for intent in intents if intent.version in flawed]
    sites = (site.stores,) if abandoned else (site.stores, site.peer)
    found = await together(stores.heads(intent.key for intent in lacking) for stores in sites)
    current = [i for i in lacking if max((h[i.key].version for h in found if i.key in h), default=0) == i.version]
    if is_guest(site):
        await note_lacking(site, cell, [intent.key for intent in current])
    if not lists_damage(site):
        return
    lines = await record_damage(site.stores, [Finding(DAMAGE, i.key, i.version, "dangling", (store,)) for i in current])
    await doubt_keys(site, [line.key for line in lines])
