"""Keeps the parcels of the puts that an incomplete failover left out, before the keepers erase them.

Such a put may have been acknowledged, or refused. Its parcel waits among the stranded writes, marked as no proof of a
commit. If nothing else shows how the put ended, the repair offers it as a conflict.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from siteswitch.protocol.journal import Intent
from siteswitch.protocol.transactions import is_row
from siteswitch.protocol.versions import Version
from siteswitch.replication.parcels import carries, keep_stranded, never_safe
from siteswitch.site import Site
from siteswitch.site.losses import pages_of_losses
from siteswitch.stores.cell import Cell

_PAGE = 500


async def salvage(site: Site, cell: Cell, lost: Sequence[Intent]) -> list[Intent]:
    """The cell has recorded these losses, and has none of their rows. Returns the puts whose parcels no keeper has."""
    if not carries(site):
        return []
    puts = [intent for intent in lost if not (intent.deleted or is_row(intent.key))]
    kept = await keep_stranded(site, cell, puts)
    return [put for put in puts if put.version not in kept]


async def salvage_at_rejoin(site: Site, cell: Cell, below: Version) -> None:
    """Once the voided writes are listed. A put whose parcel was never safe would have waited for its outcome."""
    if not carries(site):
        return
    async for losses in pages_of_losses(cell.rows, _PAGE, below=below, unreleased=True):
        keys = list({loss.intent.key: None for loss in losses})
        held = {row.version for stores in (site.stores, site.peer) for row in await stores.stranded(keys)}
        absent = await salvage(site, cell, [loss.intent for loss in losses if loss.intent.version not in held])
        waited = await never_safe(site, [put.version for put in absent])
        await note_waited(site, [put for put in absent if put.version in waited])


async def note_waited(site: Site, puts: Sequence[Intent]) -> None:
    """None of these lost puts can have been acknowledged without a recorded commit."""
    versions, keys = {put.version for put in puts}, list({put.key: None for put in puts})
    lines = [line for line in await site.stores.findings_of(keys, "open") if line.version in versions]
    if lines := [replace(line, not_early=True, reopened=line.reopened + 1) for line in lines if not line.not_early]:
        await site.stores.casebook.record(lines)
