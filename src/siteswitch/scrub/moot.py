"""How the other site's losses ended, for a site that can no longer read that in the journal."""

from collections.abc import Sequence

from siteswitch.protocol.findings import End
from siteswitch.protocol.journal import Loss
from siteswitch.protocol.lost_writes import dossiers
from siteswitch.site import Site
from siteswitch.stores.base import Rows


async def moot_among(site: Site, source: Rows, page: Sequence[Loss]) -> list[End]:
    """Less those that an unsettled finding needs. This site may hold the only copy of such a write."""
    keys = {loss.intent.version: loss.intent.key for loss in page}
    ends = await source.ends(list(keys))
    for stores in (site.stores, site.peer) if ends else ():
        known = dossiers(await stores.findings_of(list({keys[end.version]: None for end in ends}), "open", "conflict"))
        ends = [end for end in ends if not known[keys[end.version]].needs(end.version)]
    return ends
