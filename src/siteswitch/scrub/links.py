"""Finds the rows that cannot be served for want of a key that they list. It may be in any cell."""

import asyncio

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import STORES
from siteswitch.protocol.keys import Head, Key
from siteswitch.replication.evict import evict_if_possible
from siteswitch.runtime.retry import Headway
from siteswitch.scrub.pace import give_way
from siteswitch.scrub.walk import Job, Walk, cursor_of, key_of
from siteswitch.site.wholeness import with_broken_links
from siteswitch.stores.damage import record_damage

_HURRIED_PAGE = 10_000
"""Each page costs two calls to every shard that it lists a key of."""


async def check_links(job: Job, cursor: str) -> Walk:
    """It runs once every cell's bodies have been compared, and takes their findings for what is missing."""
    size = _HURRIED_PAGE if job.is_hurried else job.page_size

    def read(after: Key | None) -> asyncio.Task[tuple[Key | None, list[Head]]]:
        return job.site.tasks.spawn(Headway().step(job.cell.rows.linking, after, size))

    reading = read(key_of(cursor))
    try:
        while last := (page := await reading)[0]:
            reading = read(last)
            if heads := [head for head in page[1] if head.version <= job.horizon]:
                await _check(job, heads)
            await give_way(job.site, job.busy)
            yield cursor_of(last), len(heads)
    finally:
        reading.cancel()


async def _check(job: Job, heads: list[Head]) -> None:
    stores = job.site.stores
    links = dict.fromkeys(link for head in heads for link in head.links if link.version)
    keys = list(dict.fromkeys(link.key for link in links))
    listed = await stores.heads(keys)
    # An audit names a damaged file once, not with every row that lists it.
    lines = [] if job.audit or not keys else await stores.findings_of(keys, "open")
    damaged = {line.key for line in lines if line.operation == job.operation}
    doubtful = {k for k in links if k.key in damaged or k.key not in listed or listed[k.key].version < k.version}
    suspects = await job.unreported([head for head in heads if not doubtful.isdisjoint(head.links)])
    faults = await with_broken_links(
        stores, (replace(head, links=tuple(filter(doubtful.__contains__, head.links))) for head in suspects)
    )
    if not faults:
        return
    now = await stores.heads(faults)
    await job.confirm(*(stores.cells[index] for index in sorted({stores.shard_index(k.key) for k in doubtful})))
    findings = [
        Finding(job.operation, head.key, head.version, "dangling", tuple(s for s in STORES if s in faults[head.key]))
        for head in suspects
        if head.key in faults and now.get(head.key) == head
    ]
    job.found.update(finding.finding for finding in findings)
    if job.acting:
        await record_damage(stores, findings)
        await evict_if_possible(stores, [(finding.key, finding.version + 1) for finding in findings])
