"""Which of the other site's losses did not matter, for a site that can no longer read that in the journal."""

from collections.abc import Sequence

from siteswitch.protocol.cases import LOST, newest_by_key
from siteswitch.protocol.journal import Loss
from siteswitch.protocol.versions import Version
from siteswitch.site import Site
from siteswitch.stores.base import Rows


async def moot_among(site: Site, source: Rows, page: Sequence[Loss]) -> list[Version]:
    """Those that it has released, and that no finding covers. This site may hold the only copy of any other."""
    unreleased = await source.losses(page[0].intent.version - 1, len(page), unreleased=True)
    kept = {loss.intent.version for loss in unreleased}
    # Losses that have come since the page was read may have crowded the last ones out of this answer.
    through = max(kept) if len(kept) == len(page) else page[-1].intent.version
    released = [loss.intent for loss in page if loss.intent.version not in kept and loss.intent.version <= through]
    keys = list(dict.fromkeys(intent.key for intent in released))
    for stores in (site.stores, site.peer) if keys else ():
        covered = newest_by_key(f for f in await stores.findings_of(keys) if f.finding in LOST)
        released = [intent for intent in released if intent.version > covered.get(intent.key, 0)]
    return [intent.version for intent in released]
