"""When each cell of a site that rejoins has caught up. `status` does not say so until the whole site has."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from siteswitch.protocol.journal import DURABLE
from siteswitch.protocol.versions import Version
from siteswitch.runtime.faults import FAULTS
from siteswitch.stores.base import Rows
from siteswitch_lab.folder import Folder
from siteswitch_lab.loading.sites import both_sites
from siteswitch_lab.plan import SITES

_EVERY_S, _SILENT_S = 1, 5


async def watch(
    folder: Folder, site: str, through: Version, now: Callable[[], float], ended: Callable[[], bool]
) -> dict[str, dict[str, float]]:
    """By store and cell, when its watermark was first seen at that version."""
    reached: dict[str, dict[str, float]] = {store: {} for store in DURABLE}

    async def watch_cell(cell: str, rows: Rows) -> None:
        last = False
        while not last and not all(cell in cells for cells in reached.values()):
            await asyncio.sleep(_EVERY_S)
            last = ended()
            with suppress(*FAULTS):
                marks = await asyncio.wait_for(rows.marks(), _SILENT_S)
                for store in (store for store in DURABLE if min(marks[store]) >= through):
                    reached[store].setdefault(cell, round(now(), 1))

    async with both_sites(folder) as sites:
        await asyncio.gather(*(watch_cell(str(n), rows) for n, rows in enumerate(sites[SITES.index(site)].rows)))
    return reached
