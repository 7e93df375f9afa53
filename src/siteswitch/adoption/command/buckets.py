"""Adopts buckets: each object is copied into the harness's blob store, and left where it is."""

from functools import partial

from siteswitch.adoption.buckets.originals import Originals
from siteswitch.adoption.command.files import Files
from siteswitch.adoption.command.first_copy import FirstCopy
from siteswitch.adoption.command.give_back import GiveBack
from siteswitch.adoption.command.job import Job, Refusal, patiently
from siteswitch.stores.adopted_bucket import Rejected
from siteswitch.stores.base import StoreError


def _files(job: Job) -> list[Files]:
    originals = Originals(job.site, job.writer)
    return [Files(job, originals, kind) for kind in originals.buckets]


async def _is_gone(files: Files) -> bool:
    """A bucket may be removed once its first copy is finished. Any other failure to list it is raised."""
    try:
        await anext(files.bucket.pages(), None)
    except Rejected as error:
        if error.code == "NoSuchBucket" and await files.was_finished() and not await files.was_another():
            return True
        raise
    return False


async def check(job: Job) -> None:
    for files in _files(job):
        try:
            await _is_gone(files)
        except StoreError as error:
            site = job.site.config.adopt.buckets[files.kind].site
            fix = f"Correct `adopt.buckets.{files.kind}`, or let the key of `places.{site}.blobs` read it."
            raise Refusal(f"{error}. {fix}") from error


async def observe(job: Job) -> None:
    """Nothing can watch a bucket, but the guard never writes to this one, so any recent change bypassed it."""
    for files in _files(job):
        objects, latest = 0, 0.0
        if not await _is_gone(files):
            async for page in files.bucket.pages():
                objects += len(page)
                latest = max(latest, *(item.modified for item in page))
        job.buckets[files.kind] = {"objects": objects, "latest": latest or None}


async def announce(job: Job) -> None:
    """From here on, the standby's first copy is unfinished. The writer's is not, so that it can be switched back to."""
    for files in _files(job):
        kind, afresh = files.kind, await files.was_another()
        job.changes.append(f"A switch is refused until the files of {kind} are copied.")
        for site, tables in job.sites.items():
            await patiently(tables.install)
            if afresh:
                await patiently(partial(tables.copy_afresh, kind, as_writer=site == job.site.name))
            if site != job.site.name:
                await patiently(partial(tables.expect_copy, kind))


async def adopt(job: Job) -> None:
    for files in _files(job):
        finished = await files.was_finished()
        copy = FirstCopy(job, files, finished=finished)
        if (
            await patiently(partial(_is_gone, files))
            or await job.while_whole(copy.run)
            or (finished and not await files.was_another())
        ):
            await job.await_standby()  # Its watermark moves only past objects whose digests it has checked.
            await files.record_finished(finished=True)
            for tables in job.sites.values():
                await patiently(partial(tables.expect_copy, files.kind))
                await patiently(partial(tables.mark_whole, files.kind))


async def give_back(job: Job, kind: str) -> bool:
    """Makes the original bucket hold what was written through the guard. False if it has left out a file."""
    files = Files(job, Originals(job.site, job.writer), kind)
    if whole := await job.while_whole(GiveBack(job, files, finished=await files.was_finished()).run):
        await files.record_finished(finished=False)
    return whole
