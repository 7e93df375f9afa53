"""Records the stamps of the bodies that an auditor has read or written. `stores/stamps.py` says what for."""

from siteswitch.protocol.versions import Version
from siteswitch.runtime.tasks import regardless
from siteswitch.site import Site
from siteswitch.stores.stamps import Sightings


async def record_stamps(site: Site) -> None:
    """A record that is lost is made again when its body is next read."""
    stores = site.stores
    by_shard: dict[int, dict[Version, bytes | None]] = {}
    for bodies in dict.fromkeys(bodies for cell in stores.cells for bodies in cell.bodies.values()):
        sightings: Sightings | None = getattr(bodies, "sightings", None)
        for (key, version), record in sightings.take().items() if sightings else ():
            by_shard.setdefault(stores.shard_index(key), {})[version] = record
    await regardless(stores.rows[shard].set_stamps(records) for shard, records in by_shard.items())
