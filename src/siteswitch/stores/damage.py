from collections.abc import Sequence

from msgspec.structs import replace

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


async def record_losses(stores: Stores, findings: Sequence[Finding]) -> None:
    """The same report may have listed such a write before, for its body. That finding must not outrank its loss."""
    known = await stores.findings_of(list({finding.key: None for finding in findings}))
    beneath = {line.identity: line.reopened + 1 for line in known if not line.is_loss}
    await stores.casebook.record([replace(f, reopened=beneath.get(f.identity, f.reopened)) for f in findings])
