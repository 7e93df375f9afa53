"""`siteswitch adopt` from end to end: observing, adopting and removing."""

from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager

from siteswitch.adoption.command import buckets, removal, rewrites, tables
from siteswitch.adoption.command.checks import chosen_tables
from siteswitch.adoption.command.job import Job, Refusal, patiently
from siteswitch.config import Config
from siteswitch.protocol.layouts import ADDED_KEY
from siteswitch.protocol.operations import Adopt
from siteswitch.protocol.transactions import TABLE, table_of
from siteswitch.recovery.repair.means import repair_writer
from siteswitch.site.wiring import open_site


@asynccontextmanager
async def open_job(config: Config, tell: Callable[[str], None]) -> AsyncIterator[Job]:
    """At whichever site is the writer."""
    for name in config.sites:
        async with open_site(config, name) as site:
            if not site.journal.decisive(await site.journal.survey(5.0)):
                raise Refusal("Too few keepers answer. See `status`.")
            if site.journal.state.writer == name:
                site.journal.watch()
                with repair_writer(site) as writer:
                    yield Job(site, writer, tell)
                return
    raise Refusal("The writer is moving. Run it again.")


async def carry_out(job: Job, order: Adopt) -> None:
    if order.add_keys:
        await add_keys(job, observing=order.observe, overwrite_standby=order.overwrite_standby)
    if order.observe:
        await observe(job)
    elif order.remove:
        await remove(job, order.names)
    else:
        await adopt(job, overwrite_standby=order.overwrite_standby)


def need_standby(job: Job, *standings: str) -> None:
    state, standby = job.site.journal.state, job.site.peer_name
    if state.failover or state.sites[standby].standing not in standings:
        raise Refusal(f"{standby} has not rejoined. Run `rejoin --site {standby}` first.")


async def _check(job: Job) -> None:
    config = job.site.config
    if not config.adopt.tables and not config.adopt.buckets and not await job.here.adopted():
        raise Refusal('The configuration names nothing to adopt. Add `[adopt]` with `tables = ["NAME", ...]`.')
    if config.adopt.tables and len(job.site.stores.rows) > 1:
        raise Refusal("Tables can be adopted only where `rows` has one shard: the application's own database.")
    await buckets.check(job)


async def add_keys(job: Job, *, observing: bool, overwrite_standby: bool) -> None:
    """Only if nothing but the keys stands in the way of what follows."""
    await _check(job)
    if not observing:
        need_standby(job, "member")
        await job.await_whole()
    async with job.turn():
        if observing:
            chosen = (await chosen_tables(job, both=False, adding_keys=True)).tables
        else:
            chosen = (await tables.plan(job, overwrite_standby=overwrite_standby, adding_keys=True)).chosen
        await tables.add_keys(job, chosen[job.site.name])


async def keys_to_add(job: Job) -> str:
    """What `add_keys` would change for the application."""
    layouts = [await patiently(at.layout) for at in job.sites.values()]
    patterns = job.site.config.adopt.patterns
    names = {name for at in layouts for name in at.matching(patterns) | at.protected if at.lacks_key(name)}
    if not names:
        return ""
    return (
        f"This adds the column {ADDED_KEY} to {', '.join(sorted(names))}. Each is locked while it is rewritten. The "
        "column then shows in SELECT * and RETURNING *, and COPY with no list of columns expects it. No two rows are "
        "alike any more, so DISTINCT, UNION, EXCEPT and NATURAL JOIN over all columns give other answers."
    )


async def observe(job: Job) -> None:
    await _check(job)
    async with job.turn():
        await tables.observe(job)
        await buckets.announce(job)
    await buckets.observe(job)


async def adopt(job: Job, *, overwrite_standby: bool) -> None:
    need_standby(job, "member")
    await _check(job)
    await job.await_whole()
    async with job.turn():
        await job.follow_releases()
        plan = await tables.plan(job, overwrite_standby=overwrite_standby)
        await buckets.announce(job)
        await tables.adopt(job, plan)
    await buckets.adopt(job)


async def remove(job: Job, names: Sequence[str]) -> None:
    """With no names, everything."""
    need_standby(job, "member", "abandoned")
    await job.await_whole()
    async with job.turn():
        await _remove(job, names)


async def _remove(job: Job, names: Sequence[str]) -> None:
    sites = job.sites
    known = {kind for at in sites.values() for kind in [*await at.adopted(), *(await at.standing()).unfilled]}
    known |= job.site.config.adopt.buckets.keys()  # Guards take a bucket's changes before any `adopt` has run.
    kinds = sorted(kind for kind in known if not names or table_of(kind) in names)
    if unknown := sorted(set(names) - set(map(table_of, known))):
        raise Refusal(
            f"Not adopted: {', '.join(unknown)}. Adopted: {', '.join(sorted(map(table_of, known))) or 'nothing'}."
        )
    await removal.check_writer(job, kinds)
    unsettled = await job.site.stores.casebook.findings(None, ["open", "conflict"], limit=1_000_000)
    if waiting := sorted({table_of(finding.key[0]) for finding in unsettled if finding.key[0] in kinds}):
        raise Refusal(f"{', '.join(waiting)} has stranded writes. Run `reconcile`, and see `conflicts list`.")
    survey, going = await job.here.survey(), set(map(table_of, kinds))
    staying = sorted(survey.keys() & set(map(table_of, known)) - going)
    if links := [(name, parent) for name in staying for parent in sorted(going.intersection(survey[name].parents))]:
        raise Refusal(
            *(f"{name} refers to {parent}, and would be copied without it. Name both." for name, parent in links)
        )
    misfits = {table_of(kind) for kind, _ in await job.here.unplaced() if kind in kinds}
    if misfits & survey.keys():
        raise Refusal(f"At {job.site.name}, {(await job.here.standing()).misfit}. It would be lost.")
    if unnamed := [kind for kind in kinds if not kind.startswith(TABLE) and kind not in job.site.config.adopt.buckets]:
        raise Refusal(f"Put `adopt.buckets.{unnamed[0]}` back in the configuration, to say where its files go.")
    await job.follow_releases()
    await rewrites.check(job, kinds)

    job.changes.append("Some of the data may no longer be fenced or copied.")
    for kind in list(kinds):
        if kind.startswith(TABLE):
            job.tables[table_of(kind)] = {}
        elif not await buckets.give_back(job, kind):
            kinds.remove(kind)
    await removal.let_go(job, kinds)
