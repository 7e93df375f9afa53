"""Finds the rows that cannot be served for want of a key that they list. It may be in any cell."""

from collections.abc import AsyncIterator
from contextlib import aclosing

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.journal import STORES
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.links import unmet, until
from siteswitch.replication.evict import evict_if_possible
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import worked_ahead
from siteswitch.scrub.walk import Job, Walk, cursor_of, key_of
from siteswitch.site.links import faults, judge_links
from siteswitch.stores.damage import record_damage

_HURRIED_PAGE = 10_000
"""Each page costs two calls to every shard that it lists a key of."""
_HURRIED_AT_ONCE = 4
"""Each waits for the slowest of those shards."""


async def check_links(job: Job, cursor: str) -> Walk:
    """It runs once every cell's bodies have been compared, and takes their findings for what is missing."""
    size, headway = _HURRIED_PAGE if job.is_hurried else job.page_size, Headway()

    async def read(after: Key | None) -> AsyncIterator[tuple[Key, list[Head]]]:
        while True:
            with job.waiting_for("rows"):
                after, heads = await headway.step(job.cell.rows.linking, after, size)
            if not after:
                return
            yield after, [head for head in heads if head.version <= job.horizon]

    async def check(page: tuple[Key, list[Head]]) -> tuple[str, int]:
        if page[1]:
            await _check(job, page[1])
        return cursor_of(page[0]), len(page[1])

    at_once = 1 if job.audit else _HURRIED_AT_ONCE
    async with aclosing(worked_ahead(read(key_of(cursor)), check, at_once)) as runs:
        async for run in runs:
            yield run[-1][0], sum(keys for _, keys in run)


async def _check(job: Job, heads: list[Head]) -> None:
    stores = job.site.stores
    links = dict.fromkeys(link for head in heads for link in head.links)
    keys = list(dict.fromkeys(link.key for link in links))
    listed = {key: head.version for key, head in (await stores.heads(k.key for k in links if k.version)).items()}
    # An audit names a damaged file once, not with every row that lists it.
    lines = [] if job.audit else await stores.findings_of(keys, *UNSETTLED)
    damaged = {line.key for line in lines if line.operation == job.operation}
    doubtful = {link for link in links if link.key in damaged or listed.get(link.key, 0) < link.version}
    suspects = await job.unreported([head for head in heads if not doubtful.isdisjoint(head.links)])
    narrowed = [replace(head, links=tuple(filter(doubtful.__contains__, head.links))) for head in suspects]
    verdicts = await judge_links(stores, (link for head in narrowed for link in head.links))
    at_fault = faults(narrowed, verdicts)
    # Nothing is left to repair of a row that waits only for an operator's choice, but the report must name it.
    waiting = {head.key: unmet(head.links, verdicts) for head in narrowed if head.key not in at_fault}
    waiting = {key: awaited for key, awaited in waiting.items() if not damaged.isdisjoint(awaited)}
    if not (at_fault or waiting):
        return
    now = await stores.heads([*at_fault, *waiting])
    await job.confirm(*(stores.cells[index] for index in sorted({stores.shard_index(k.key) for k in doubtful})))
    current = [head for head in suspects if now.get(head.key) == head]
    findings = [
        Finding(job.operation, head.key, head.version, "dangling", tuple(s for s in STORES if s in at_fault[head.key]))
        for head in current
        if head.key in at_fault
    ]
    job.found.update(finding.finding for finding in findings)
    findings += [
        Finding(job.operation, head.key, head.version, "dangling", ("rows",), "restored", until(waiting[head.key]))
        for head in current
        if head.key in waiting
    ]
    if job.acting:
        await record_damage(stores, findings)
        await evict_if_possible(stores, [(finding.key, finding.version + 1) for finding in findings])
