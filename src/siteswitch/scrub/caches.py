"""Compares one cache node's entries with its own site's rows, and evicts those that are wrong. Only an audit asks."""

from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.scrub.walk import Job, Walk
from siteswitch.stores.cached import CachedRow, intact
from siteswitch.stores.sharded import cache_name


async def check_cache(job: Job, node: int, cursor: str) -> Walk:
    while True:
        cursor, keys = await job.site.stores.caches[node].keys(cursor)
        await _check(job, node, keys)
        yield cursor or None, len(keys)
        if not cursor:
            return


async def _check(job: Job, node: int, keys: list[Key]) -> None:
    site, stores, cache = job.site, job.site.stores, job.site.stores.caches[node]
    evicted_through = min(site.journal.state.sites[site.name].marks.get("cache", 0), job.horizon)
    # The entries are read first, so a true one cannot be newer than its head.
    _, entries = await cache.get(keys)
    cached = {key: intact(key, entry) for key, entry in zip(keys, entries, strict=True) if entry is not None}
    rows = {key: found[0] if found else None for key, found in cached.items()}
    heads = await stores.heads(rows)
    with_data = [(key, row.head.version) for key, row in rows.items() if row and row.data is not None]
    data = {revision.version: revision.data for revision in await stores.revisions(with_data)}
    findings, note = [], f"evicted from {site.name}'s {cache_name(node)}"
    for key, row in rows.items():
        head = heads.get(key) or Head(key, 0, True, 0, None, ())
        if row and not _is_wrong(row, head, data.get(row.head.version), evicted_through):
            continue
        if row and not row.head.deleted and row.head.version < head.last_delete:
            findings.append(Finding(job.operation, key, head.version, "resurrected", ("cache",), "removed", note))
        else:
            findings.append(Finding(job.operation, key, head.version, "stale", ("cache",), "restored", note))
    await job.report(findings)
    if job.acting:
        await cache.evict([(finding.key, NEWER_THAN_ANY) for finding in findings])


def _is_wrong(row: CachedRow, head: Head, data: bytes | None, evicted_through: Version) -> bool:
    if row.head.version < head.version:
        return head.version <= evicted_through
    same = [(h.version, h.deleted, h.body, h.links) for h in (row.head, head)]
    return same[0] != same[1] or (data is not None and data != row.data)
