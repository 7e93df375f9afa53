"""Puts back missing bodies by the thousand, which is nearly all the work of a repair after a failover.

It adds only bytes that match the digest in a row of this site's, so it needs to know nothing of the other site's past.
Whatever it cannot mend is left to `page.py`, which goes key by key.
"""

import contextlib
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Head
from siteswitch.protocol.messages.transfers import Absent, Part
from siteswitch.protocol.versions import Version
from siteswitch.replication.pace import Pace
from siteswitch.replication.parcels import carries, put_back_carried
from siteswitch.replication.rendering import Rendering
from siteswitch.replication.restore import restore_bodies
from siteswitch.replication.source import Nowhere, Source, peer_source
from siteswitch.replication.transfer import Wanted
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.limiter import Priority
from siteswitch.site import Site
from siteswitch.stores.cell import Cell


@dataclass
class _Only:
    source: Source
    stores: Container[str]

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        return await (self.source if wanted[0].store in self.stores else Nowhere()).read(wanted, max_bytes)


def source_for(site: Site, cell: Cell, stores: Container[str]) -> Source:
    """It renders what it can, and asks only these stores of the other site for the rest."""
    return Rendering(site.config, cell, _Only(peer_source(site, cell), stores), at_standby=False)


def is_as_reported(finding: Finding, head: Head | None) -> bool:
    return bool(head and head.body and head.version == finding.version and finding.finding == "dangling")


async def take_arriving(site: Site, cell: Cell, flawed: Iterable[Head]) -> set[Version]:
    """From the keepers, those of these bodies that a report had no time for. Returns the versions that are back."""
    with contextlib.suppress(*FAULTS):
        return await put_back_carried(site, cell, flawed) if carries(site) else set()
    return set()


async def put_back(
    site: Site, cell: Cell, source: Source, pace: Pace, findings: Sequence[Finding]
) -> list[tuple[Finding, Head]]:
    """Those whose key is unchanged, and whose own body is now whole here."""
    cell = cell.at(Priority.RECOVERY)
    _, heads = await cell.rows.heads([finding.key for finding in findings])
    cases = [(finding, heads[finding.key]) for finding in findings if is_as_reported(finding, heads.get(finding.key))]
    named = list(dict.fromkeys(head for _, head in cases))
    flawed = await restore_bodies(source, site.stores, cell, named, pace=pace, on_failure=lambda *_: None)
    arrived = await take_arriving(site, cell, (head for head in named if head.version in flawed))
    return [(finding, head) for finding, head in cases if head.version not in flawed or head.version in arrived]
