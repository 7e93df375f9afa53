"""Adopts buckets: each object is copied into the harness's blob store, and left where it is."""

from functools import partial
from operator import itemgetter
from typing import Any

from siteswitch.adoption.job import Job, Refusal, patiently
from siteswitch.guard.originals import Bucket, Originals, is_reachable
from siteswitch.protocol.keys import MAX_NAME_BYTES, Head
from siteswitch.runtime.tasks import each, each_by_size
from siteswitch.stores.base import StoreError
from siteswitch.stores.wholeness import load_body

_SMALL_BYTES = 1 << 20
_PAGE = 1000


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
        if await _copy(job, originals, kind):
            await job.await_standby()  # Its watermark moves only past objects whose digests it has checked.
            for tables in job.sites.values():
                await patiently(partial(tables.expect_copy, kind))
                await patiently(partial(tables.mark_whole, kind))


async def _copy(job: Job, originals: Originals, kind: str) -> bool:
    tally = job.buckets[kind] = {"objects": 0, "copied": 0}
    too_long, unread, sent = [], [], 0

    async def copy(item: Any) -> None:
        key = kind, item["path"]
        if await patiently(partial(originals.copy, key)):
            tally["copied"] += 1
        elif item["size"] and not await patiently(partial(job.site.stores.heads, [key])):
            unread.append(item["path"])  # An empty one is a folder's marker.

    async for page in originals.buckets[kind].pages():
        unfit = {item["path"] for item in page if len(item["path"].encode()) > MAX_NAME_BYTES}
        too_long += sorted(unfit)
        heads = await patiently(partial(job.site.stores.heads, [(kind, item["path"]) for item in page]))
        if new := [item for item in page if (kind, item["path"]) not in heads and item["path"] not in unfit]:
            await each_by_size(new, itemgetter("size"), copy, 128, _SMALL_BYTES)
            await job.pace("blobs", sent)
            sent = job.site.journal.tip.last
        tally["objects"] += len(page)
        job.progress(f"{kind}: {tally['objects']:,} objects listed, {tally['copied']:,} copied")
    if too_long:
        job.problems.append(
            f"{len(too_long):,} names in {kind}'s bucket are over {MAX_NAME_BYTES} bytes, such as {too_long[0]!r}. "
            "Rename them."
        )
    if unread:
        job.problems.append(
            f"{len(unread):,} objects in {kind}'s bucket cannot be read under the names that are listed, such as "
            f"{unread[0]!r}. Rename any whose name begins or ends with a slash."
        )
    return not too_long and not unread


async def give_back(job: Job, kind: str) -> bool:
    """Makes the original bucket hold each file as it now is. False if one could not be read, or written."""
    bucket, stores = Bucket(job.site.config, kind), job.site.stores
    tally = job.buckets[kind] = {"objects": 0}
    missing, misnamed = [], []

    async def write(head: Head) -> None:
        payload = await load_body(stores, (head.key, head.version), head.body) if head.body else None
        if head.body and not payload:
            missing.append(head.key[1])
        elif is_reachable(head.key[1]):
            await bucket.write(head.key[1], payload)
            tally["objects"] += bool(payload)
        elif payload:
            misnamed.append(head.key[1])

    for rows in stores.rows:
        after = kind, ""
        while heads := [head for head in await patiently(partial(rows.scan, after, _PAGE)) if head.key[0] == kind]:
            await each(heads, lambda head: patiently(partial(write, head)), at_once=32)
            after = heads[-1].key
            job.progress(f"{kind}: {tally['objects']:,} objects written back")
    if missing:
        job.problems.append(f"{len(missing):,} files of {kind} are missing, such as {missing[0]!r}. Run `audit`.")
    if misnamed:
        job.problems.append(
            f"{len(misnamed):,} files of {kind} have names that cannot be written to a bucket, such as "
            f"{misnamed[0]!r}. Save them under other names, and delete them."
        )
    return not missing and not misnamed
