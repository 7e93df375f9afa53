from collections.abc import Sequence

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import lines_for
from siteswitch.stores.sharded import Stores


async def record_damage(stores: Stores, sightings: Sequence[Finding]) -> list[Finding]:
    """Report damage that a read has just confirmed, even if it was reported and repaired before.

    Returns the lines that are new. A sighting may be open, or already put right.
    """
    if not sightings:
        return []
    lines = lines_for(sightings, await stores.findings_of([finding.key for finding in sightings]))
    await stores.casebook.record(lines)
    return lines
