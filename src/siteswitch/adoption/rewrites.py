"""Undoes what a schema change has done a second time, at a writer that was restored to before it.

The refill brought back the rows as the first run had left them. See sql/adopted/rewrites.sql.
"""

from collections.abc import AsyncIterator
from functools import partial

from siteswitch.adoption.job import Job, Refusal, patiently
from siteswitch.protocol.transactions import table_of
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.stores.postgres.tables import Tables


async def check(job: Job) -> None:
    """Refuses if the standby's rows have been through a change that the writer's would then lack."""
    writer, standby = job.site.name, job.site.peer_name
    forgotten = await patiently(job.here.forgotten_changes)
    if not forgotten:
        return
    restored_too, theirs = await patiently(job.there.forgotten_changes), await patiently(job.there.descriptions)
    changed_here, changed_there = await patiently(job.here.changed), await patiently(job.there.changed)
    way_out = f"fail over to {standby}, rejoin {writer} and run `adopt`"
    for kind, changes in forgotten.items():
        if kind in restored_too or kind not in changed_there:
            continue
        if kind not in changed_here:
            raise Refusal(
                f"{writer} was restored to before a change to {table_of(kind)}. Run it again there, or {way_out}."
            )
        # The heads stand for each change that `adopt` has taken in, and from its first row on for the latest.
        below = NEWER_THAN_ANY if theirs[kind].compared_at >= changes.latest else changes.latest_since
        async for names in _converted(job.there, kind, changes.since, below):
            if names:
                raise Refusal(
                    f"{table_of(kind)} has been changed more than once since {writer}'s backup, and only {standby} has "
                    f"converted rows such as {names[0]} once for each change. To keep its values, {way_out}."
                )


async def put_back(job: Job, kinds: list[str]) -> None:
    """Afterwards the writer serves and commits again. The standby's rows are put back by its audit."""
    for kind, changes in (await patiently(job.here.forgotten_changes)).items():
        if kind in kinds:
            async for names in _converted(job.here, kind, changes.since, NEWER_THAN_ANY):
                await job.here.place(kind, names, patiently)
            await patiently(partial(job.here.call, "pass_restores", kind))


async def _converted(tables: Tables, kind: str, since: Version, below: Version) -> AsyncIterator[list[str]]:
    async for _, differing, _ in tables.compared(kind, patiently):
        yield await patiently(partial(tables.call, "converted", kind, differing, since, below))
