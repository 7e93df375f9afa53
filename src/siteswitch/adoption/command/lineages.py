"""Keeps `adopt` from coming between the sites' runs of a migration that gives one column another's name.

The tables can look alike by then, so `adopt` would copy the values across, and the second run would move them again.
See adoption/tables/sql/lineage.sql.
"""

from collections.abc import Collection
from functools import partial

from siteswitch.adoption.command.job import Job, Refusal, patiently
from siteswitch.adoption.tables.database import Lineage
from siteswitch.protocol.transactions import table_of
from siteswitch.protocol.versions import Version


async def expect_alike(job: Job, kinds: Collection[str]) -> None:
    writer, standby = job.site.name, job.site.peer_name
    problems = [
        f"The name {name} in {table_of(kind)} means one column at {writer} and another at {standby}. A migration has "
        "renamed it, or dropped and added it, at only one of them. Run the same statements at the other."
        for kind, (ours, theirs) in (await _pairs(job, kinds)).items()
        if not (ours.excusable or theirs.excusable)
        for name in ours.differences(theirs)[:1]
    ]
    if problems:
        raise Refusal(*problems)


async def settle(job: Job, kinds: Collection[str], compared_at: Version) -> None:
    """For the tables that have been compared. A trade that one site has made meanwhile is left to the next `adopt`."""
    pairs = await _pairs(job, kinds)
    for kind in kinds:
        alike = kind not in pairs or not Lineage.differences(*pairs[kind])
        if alike or any(lineage.excusable for lineage in pairs[kind]):
            for tables in job.sites.values():
                await patiently(partial(tables.call, "settle_lineage", kind, compared_at, alike))
    for tables in job.sites.values():
        await patiently(partial(tables.call, "free_spellings", compared_at))


async def _pairs(job: Job, kinds: Collection[str]) -> dict[str, tuple[Lineage, Lineage]]:
    """The writer's and the standby's, for those of these tables that both have had a whole copy of."""
    ours, theirs = await patiently(job.here.lineages), await patiently(job.there.lineages)
    return {kind: (ours[kind], theirs[kind]) for kind in sorted(kinds) if kind in ours and kind in theirs}
