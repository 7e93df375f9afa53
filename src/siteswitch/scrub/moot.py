"""How the other site's losses ended, for a site that can no longer read that in the journal."""

from collections.abc import Sequence

from siteswitch.protocol.findings import End, by_key
from siteswitch.protocol.journal import Loss
from siteswitch.protocol.lost_writes import is_needed
from siteswitch.site import Site
from siteswitch.stores.base import Rows


async def moot_among(site: Site, source: Rows, page: Sequence[Loss]) -> list[End]:
    """Less those that an unsettled finding needs. This site may hold the only copy of such a write."""
    keys = {loss.intent.version: loss.intent.key for loss in page}
    ends = await source.ends(list(keys))
    for stores in (site.stores, site.peer) if ends else ():
        known = by_key(await stores.findings_of(list({keys[end.version]: None for end in ends}), "open", "conflict"))
        ends = [end for end in ends if not is_needed(end.version, known.get(keys[end.version], ()))]
    return ends
