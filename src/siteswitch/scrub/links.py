"""Finds the rows that cannot be served for want of a key that they list. It may be in any cell."""

from collections.abc import Sequence
from contextlib import aclosing

from msgspec.structs import replace

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.findings import UNSETTLED
from siteswitch.protocol.journal import STORES
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.links import unmet, until
from siteswitch.replication.evict import evict_if_possible
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.retry import Headway
from siteswitch.runtime.tasks import worked_ahead
from siteswitch.scrub.foreseen_links import ForeseenLinks
from siteswitch.scrub.walk import Job, Walk, cursor_of, key_of, linking
from siteswitch.site.links import faults, judge_links
from siteswitch.stores.damage import record_damage

_HURRIED_AT_ONCE = 4
"""Pages. Each waits for the slowest of the shards that it lists a key of."""


async def check_links(job: Job, cursor: str, foreseen: ForeseenLinks | None = None) -> Walk:
    """It runs once every cell's bodies have been compared, and takes their findings for what is missing."""
    after, headway = key_of(cursor), Headway()

    async def check_keys(keys: Sequence[Key]) -> None:
        heads = (await job.cell.rows.heads(keys))[1].values()
        if linked := [head for head in heads if head.links and head.version <= job.horizon]:
            await _check(job, linked)

    if foreseen and not cursor:
        with job.waiting_for("the reports"):
            after, rows, suspects = await headway.step(foreseen.suspects)
        for keys in batches(sorted(suspects), job.page_size):
            await headway.step(check_keys, keys)
        job.account = f"; {rows} had been noted beforehand, and {len(suspects)} keys were suspect"
        if after:
            yield cursor_of(after), rows

    async def check(page: tuple[Key, list[Head]]) -> tuple[str, int]:
        if page[1]:
            await _check(job, page[1])
        return cursor_of(page[0]), len(page[1])

    async with aclosing(worked_ahead(linking(job, after), check, 1 if job.audit else _HURRIED_AT_ONCE)) as runs:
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
