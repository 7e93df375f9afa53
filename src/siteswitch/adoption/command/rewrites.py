"""Undoes what a schema change has done a second time, at a writer that a restore or a failover had left behind it.

It had got the rows as the first run had left them. See adoption/tables/sql/rewrites.sql.
"""

from collections.abc import AsyncIterator
from functools import partial

from siteswitch.adoption.command.job import Job, Refusal, patiently
from siteswitch.adoption.tables.database import Change, Tables
from siteswitch.protocol.transactions import table_of
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version


async def check(job: Job, kinds: list[str]) -> dict[str, list[Change]]:
    """Returns the changes that the writer was restored to before, unless putting its rows back would lose values."""
    forgotten = {kind: some for kind, some in (await patiently(job.here.forgotten_changes)).items() if kind in kinds}
    if forgotten and job.site.peer_name in job.sites:
        witnessed = (await patiently(job.there.changed)).keys() - await patiently(job.there.forgotten_changes)
        for kind in sorted(forgotten.keys() & witnessed):
            await _expect_no_conversion_lost(job, kind, forgotten[kind])
    return forgotten


async def put_back(job: Job, kinds: list[str]) -> None:
    """For a restored writer, which then serves and commits again. The standby's rows are put back by its audit."""
    owed = (await patiently(job.site.stores.rows[0].record)).owed["rows"]
    for kind, changes in (await check(job, kinds)).items():
        async for names in _converted(job.here, kind, changes[0].since, NEWER_THAN_ANY):
            await job.here.place(kind, names, patiently)
        await patiently(partial(job.here.call, "pass_restores", kind, owed))


async def _expect_no_conversion_lost(job: Job, kind: str, changes: list[Change]) -> None:
    """The standby has run a change that `adopt` has not taken in, so the heads lack what it has done."""
    writer, standby, latest = job.site.name, job.site.peer_name, changes[-1]
    way_out = f"fail over to {standby}, rejoin {writer} and run `adopt`"
    if kind not in await patiently(job.here.changed):
        raise Refusal(
            f"{writer} was restored to before a change to {table_of(kind)}. Run it again there, or {way_out}."
        )
    # The rows that followed that very change may have reached the standby before its own run.
    is_pending = latest.rewritten and (await patiently(job.there.descriptions))[kind].compared_at < latest.noted
    async for names in _converted(job.there, kind, 0, latest.since if is_pending else NEWER_THAN_ANY):
        kept = await patiently(partial(job.here.call, "converted", kind, names, 0, changes[0].since))
        if lost := sorted(set(names) - set(kept)):
            raise Refusal(
                f"Since {writer} was restored, only {standby} has converted rows of {table_of(kind)}, such as "
                f"{lost[0]}, once for each change. To keep its values, {way_out}."
            )


async def put_back_inherited(job: Job) -> None:
    """For a writer that took over between the two sites' runs of a rewrite. Nothing has held it, so its own rows stand.

    The other site's table must still be the one that its run made. Then the heads that it wrote since are right.
    """
    if not (arrived := await patiently(job.here.arrived_changes)):
        return
    theirs, restored = await patiently(job.there.descriptions), await patiently(job.there.forgotten_changes)
    for kind in sorted(arrived.keys() & theirs.keys() - restored.keys()):
        if last := next((one for one in arrived[kind] if one.rewritten and one.file == theirs[kind].file), None):
            async for _, differing, _ in job.here.compared(kind, patiently):
                names = await patiently(
                    partial(job.here.call, "converted_since", kind, differing, last.since, last.noted)
                )
                await job.here.place(kind, names, patiently)


async def _converted(tables: Tables, kind: str, since: Version, below: Version) -> AsyncIterator[list[str]]:
    async for _, differing, _ in tables.compared(kind, patiently):
        yield await patiently(partial(tables.call, "converted", kind, differing, since, below))
