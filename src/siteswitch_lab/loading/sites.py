"""Both sites' stores, through the product's own adapters."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from siteswitch import config
from siteswitch.stores.connect import SiteStores, connect
from siteswitch_lab.folder import Folder
from siteswitch_lab.plan import SITES


@asynccontextmanager
async def both_sites(folder: Folder) -> AsyncIterator[list[SiteStores]]:
    places = config.load(folder.config).places
    sites = [connect(places[site]) for site in SITES]
    try:
        yield sites
    finally:
        await asyncio.sleep(0.1)  # For connections that a failed query left closing, which complain if cut short.
        await asyncio.gather(*(site.close() for site in sites))
