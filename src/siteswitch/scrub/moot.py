"""How the other site's losses ended, for a site that can no longer read that in the journal."""

from collections.abc import Sequence

from siteswitch.protocol.findings import End
from siteswitch.protocol.journal import Loss
from siteswitch.protocol.keys import Key
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version
from siteswitch.site import Site
from siteswitch.stores.base import Rows


async def moot_among(site: Site, source: Rows, page: Sequence[Loss]) -> list[End]:
    """Less those whose write is stranded here and needed by an unsettled finding, since this may be its only copy.
    One that was replayed stays too, until both sites have the replay."""
    keys = {loss.intent.version: loss.intent.key for loss in page}
    ends = await source.ends(list(keys))
    needed = {end.version for end in ends if end.state == "restored" and not is_row(keys[end.version])}
    for stores in (site.stores, site.peer) if ends else ():
        known = dossiers(await stores.findings_of(list({keys[end.version]: None for end in ends}), "open", "conflict"))
        needed |= {end.version for end in ends if known[keys[end.version]].needs(end.version)}
    asked = sorted({keys[version] for version in needed})
    here = await site.stores.shard(asked[0]).stranded(asked) if asked else []
    kept = needed.intersection(revision.version for revision in here)
    if replaced := {e.version: keys[e.version] for e in ends if e.version in kept and e.outcome == "replaced"}:
        kept -= await _never_listed(site, replaced)
    return [end for end in ends if end.version not in kept]


async def _never_listed(site: Site, keys: dict[Version, Key]) -> set[Version]:
    """Such a write was replaced by one that arrived, so no finding can need it. A site that follows the journal drops
    it at once. A copied site must too, or it would list the write as lost once the later one had been retired."""
    unlisted = set(keys)
    for stores in (site.stores, site.peer):
        known = dossiers(await stores.findings_of(sorted(set(keys.values()))))
        unlisted -= {version for version, key in keys.items() if known[key].of_write(version)}
    return unlisted
