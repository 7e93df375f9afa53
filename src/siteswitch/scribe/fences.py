"""A switch moves every shard's fence at once, and logging in to forty databases then would stall the scribe."""

import asyncio
import itertools

from siteswitch.site import Site
from siteswitch.stores.base import Rows

_IDLE_S = 10.0


async def try_fence(rows: Rows) -> None:
    """It moves nothing, since no fence goes back. It leaves a connection open, with that statement prepared."""
    await rows.fence(0, writable=False)


async def keep_connected(site: Site) -> None:
    for rows in itertools.cycle(site.stores.rows):
        await asyncio.sleep(_IDLE_S / len(site.stores.rows))
        site.tasks.spawn(try_fence(rows))
