"""Lets go of adopted tables and kinds. The writer stops making revisions first, and they are forgotten last."""

from functools import partial

from siteswitch.adoption.command import rewrites
from siteswitch.adoption.command.job import LOCK_S, Job, Refusal, patiently
from siteswitch.adoption.tables.database import Tables
from siteswitch.protocol.transactions import TABLE, table_of

_PAGE = 1_000


async def check_writer(job: Job, kinds: list[str]) -> None:
    """Its tables are the ones that the application goes on with."""
    if len(job.sites) == 1:
        return
    ours, theirs = await job.here.adopted(), await job.there.adopted()
    lacking = [
        table_of(kind)
        for kind in kinds
        if kind.startswith(TABLE) and kind in theirs and theirs[kind].is_complete
        if not (kind in ours and ours[kind].whole)
    ]
    if lacking or (await job.behind() is job.here and await job.here.installed()):
        what = ", ".join(lacking) or "the tables"
        raise Refusal(f"{job.site.name}'s database has gone backwards, and may lack rows of {what}. Run `adopt` first.")


async def let_go(job: Job, kinds: list[str]) -> None:
    sites = job.sites
    await job.await_writer()
    await job.follow_releases()
    await job.share_numbers()
    await rewrites.put_back(job, kinds)
    for site, at in reversed(sites.items()):
        if site != job.site.name:
            await job.await_standby()
        for kind in kinds if await at.installed() else ():
            await patiently(partial(at.call, "let_go", kind, timeout_s=LOCK_S))
    # The writer's own auditors would put back the revisions of any transactions that they have not passed.
    version = await job.await_writer()
    releases = dict.fromkeys(kinds, version)
    for at in sites.values():
        await patiently(partial(at.note_releases, releases))
    await job.publish(raised=bool(releases))
    await job.await_readers()  # A guard that is running must stop taking its copies of a bucket's files on trust.
    for at in sites.values():  # The writer last, so that it never looks as if a stopped removal had ended.
        await _forget(job, at, kinds)


async def _forget(job: Job, at: Tables, kinds: list[str]) -> None:
    if (await at.standing()).unfilled:
        await patiently(at.install)  # Its database was lost, and has only the revisions back.
    for kind in kinds if await at.installed() else ():
        after = ""
        while after := await patiently(partial(at.call, "forget_page", kind, after, _PAGE)):
            job.progress(f"Forgetting the revisions of {table_of(kind)}")
    if await at.installed():
        remains = any(kind.startswith(TABLE) for kind in await at.adopted())
        if not remains:
            await patiently(partial(at.keep_sequences, {}, parity=0))
        await patiently(partial(at.set_patterns, job.site.config.adopt.patterns if remains else []))
    if not await at.adopted():
        await patiently(at.uninstall)
