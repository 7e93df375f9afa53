"""Both sites have been restored from backups, and the keepers are empty."""

import asyncio
import contextlib

from siteswitch.protocol.cases import Problem
from siteswitch.runtime.faults import FAULTS
from siteswitch.scribe.bridging import without_journal
from siteswitch.site import Site

_PEER_S = 2.0
_WAY_OUT = (
    "Bring back the keepers' disks. If they are gone, `failover --to SITE --accept-backup` goes on from that site's "
    "data, and gives up every later write and delete."
)


async def lost_journal(site: Site) -> Problem | None:
    """It costs nothing while any keeper has an epoch."""

    async def keepers_are_empty() -> bool:
        tips = await site.journal.survey()
        return site.journal.decisive(tips) and not any(tip.state for tip in tips.values())

    async def sign() -> str:
        if why := await without_journal(site.stores.rows):
            return why
        async with asyncio.timeout(_PEER_S):
            return await without_journal(site.peer.rows)

    if not any(tip.state for tip in site.journal.tips.values()):
        with contextlib.suppress(*FAULTS):
            # The keepers are asked again, since the first epoch may have opened while the databases answered.
            if await keepers_are_empty() and (why := await sign()) and await keepers_are_empty():
                return Problem("journal", why, _WAY_OUT, "outage")
    return None
