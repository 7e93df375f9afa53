"""Adopts buckets: each object is copied into the harness's blob store, and left where it is."""

from functools import partial

from siteswitch.adoption.first_copy import FirstCopy, files_of, record_finished
from siteswitch.adoption.job import Job, Refusal, patiently
from siteswitch.guard.originals import Bucket, Originals, is_reachable
from siteswitch.protocol.keys import Head
from siteswitch.protocol.originals import Original
from siteswitch.runtime.tasks import each
from siteswitch.stores.base import StoreError
from siteswitch.stores.wholeness import load_body


async def check(job: Job) -> None:
    for kind, source in job.site.config.adopt.buckets.items():
        try:
            await anext(Bucket(job.site.config, kind).pages(), None)
        except StoreError as error:
            fix = f"Correct `adopt.buckets.{kind}`, or let the key of `places.{source.site}.blobs` read it."
            raise Refusal(f"{error}. {fix}") from error


async def observe(job: Job) -> None:
    """Nothing can watch a bucket, but the guard never writes to this one, so any recent change bypassed it."""
    for kind in job.site.config.adopt.buckets:
        objects, latest = 0, 0.0
        async for page in Bucket(job.site.config, kind).pages():
            objects += len(page)
            latest = max(latest, *(item["last_modified"].timestamp() for item in page))
        job.buckets[kind] = {"objects": objects, "latest": latest or None}


async def announce(job: Job) -> None:
    """From here on, the standby's first copy is unfinished. The writer's is not, so that it can be switched back to."""
    for kind in job.site.config.adopt.buckets:
        for site, tables in job.sites.items():
            await patiently(tables.install)
            if site != job.site.name:
                await patiently(partial(tables.expect_copy, kind))


async def adopt(job: Job) -> None:
    originals = Originals(job.site, job.writer)
    for kind in originals.buckets:
        if await FirstCopy(job, originals, kind).run():
            await job.await_standby()  # Its watermark moves only past objects whose digests it has checked.
            await record_finished(job, kind, finished=True)
            for tables in job.sites.values():
                await patiently(partial(tables.expect_copy, kind))
                await patiently(partial(tables.mark_whole, kind))


async def give_back(job: Job, kind: str) -> bool:
    """Makes the original bucket hold each file as it now is. False if one could not be read, or written."""
    bucket, stores = Bucket(job.site.config, kind), job.site.stores
    tally = job.buckets[kind] = {"objects": 0}
    missing, misnamed = [], []

    async def write(head: Head, original: Original | None) -> None:
        payload = await load_body(stores, (head.key, head.version), head.body) if head.body else None
        if head.body and not payload:
            missing.append(head.key[1])
        elif is_reachable(head.key[1]):
            await bucket.write(head.key[1], payload, original)
            tally["objects"] += bool(payload)
        elif payload:
            misnamed.append(head.key[1])

    async for page in files_of(job, kind):
        await each(page, lambda file: patiently(partial(write, *file)), at_once=32)
        job.progress(f"{kind}: {tally['objects']:,} objects written back")
    if missing:
        job.problems.append(f"{len(missing):,} files of {kind} are missing, such as {missing[0]!r}. Run `audit`.")
    if misnamed:
        job.problems.append(
            f"{len(misnamed):,} files of {kind} have names that cannot be written to a bucket, such as "
            f"{misnamed[0]!r}. Save them under other names, and delete them."
        )
    return not missing and not misnamed
