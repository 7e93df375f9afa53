"""Finds the rows that a site lacks, and fetches them or records them lost."""

from collections.abc import Iterable, Sequence

from siteswitch.protocol.cases import DAMAGE, Finding
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Head, Revision
from siteswitch.protocol.versions import Version
from siteswitch.replication.tombstones import discard_bodies, lose, objects_of, undeleted
from siteswitch.runtime.batcher import runs_of
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import ObjectId
from siteswitch.stores.sharded import Stores

_PART_BYTES = 2 << 20
_ROW_BYTES = 1024
"""What a row costs in memory besides its data."""
_FEW = 4
"""So few are not worth a round trip for their sizes."""


async def missing_rows(stores: Stores, intents: Sequence[Intent]) -> list[Intent]:
    held = await stores.holds(objects_of(intents))
    await undeleted(stores, [intent for intent in intents if intent.body and intent.version in held])
    return [intent for intent in intents if intent.version not in held]


async def copy_rows(source: Stores, target: Stores, wanted: Iterable[Intent | Head]) -> set[Version]:
    """Those that the source had. They go in parts of a few megabytes, a few at a time."""
    objects = [(item.key, item.version) for item in wanted]
    sizes = await source.sizes(objects) if len(objects) > _FEW else {}
    copied: set[Version] = set()

    async def copy(part: list[ObjectId]) -> None:
        async with target.copying:
            await target.copy_in(revisions := await source.revisions(part))
            copied.update(revision.version for revision in revisions)

    await together(map(copy, runs_of(objects, lambda o: _ROW_BYTES + sizes.get(o[1], 0), _PART_BYTES)))
    return copied


async def fetch_rows(site: Site, peer: Stores | None, intents: Sequence[Intent]) -> None:
    puts = [intent for intent in intents if not intent.deleted]
    versions = await copy_rows(peer, site.stores, puts) if peer else set()
    lacking = [intent for intent in puts if intent.version not in versions]
    # Asking about the deletes too means that a tombstone's row counts as arrived only while the peer can be reached.
    heads = await peer.heads(i.key for i in intents if i.version not in versions) if peer else {}
    newer = {i.key: heads[i.key] for i in lacking if i.key in heads and heads[i.key].version >= i.version}
    if peer:
        await copy_rows(peer, site.stores, newer.values())
    await site.stores.copy_in(
        Revision(i.key, i.version, True, conditional=bool(i.expected)) for i in intents if i.deleted
    )
    heads = await site.stores.heads(intent.key for intent in lacking)
    # The peer has collected these rows, so none here will ever name a body that was copied ahead of them.
    await discard_bodies(site.stores, [i for i in lacking if i.key in heads and heads[i.key].version > i.version])
    if gone := [i for i in lacking if i.key not in heads or heads[i.key].version < i.version]:
        await _record_lost(site, peer, gone)


async def _record_lost(site: Site, peer: Stores | None, gone: list[Intent]) -> None:
    """One that a site has set aside meanwhile has its finding. A second would be repaired apart from the first."""
    earlier = await together(stores.lost(objects_of(gone)) for stores in (site.stores, peer) if stores)
    known = {loss.intent.version for part in earlier for loss in part}
    losses = [Loss(intent, certain=True) for intent in gone]
    findings = [Finding(DAMAGE, loss.intent.key, loss.intent.version, loss.finding, ("rows",)) for loss in losses]
    await site.stores.casebook.record([finding for finding in findings if finding.version not in known])
    await lose(site, losses)
