"""Compares one cache node's entries with its own site's rows, and evicts those that are wrong."""

from siteswitch.guard.reads import CachedRow, intact
from siteswitch.operations.audit.scope import Scope
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.stores.sharded import cache_name


class CacheAudit:
    def __init__(self, scope: Scope, site: str, index: int) -> None:
        self._scope, self._stores, self._name = scope, scope.sites[site], f"{site}'s {cache_name(index)}"
        self._cache = self._stores.caches[index]
        self._evicted_through = min(scope.marks[site].get("cache", 0), scope.horizon)

    async def run(self) -> None:
        await self._scope.walker.walk(self._name, self._read, self._check)

    async def _read(self, cursor: str) -> tuple[str, int, list[Key]]:
        cursor, keys = await self._cache.keys(cursor)
        return cursor, len(keys), keys

    async def _check(self, keys: list[Key]) -> None:
        # The entries are read first, so a true one cannot be newer than its head.
        _, entries = await self._cache.get(keys)
        cached = {key: intact(key, entry) for key, entry in zip(keys, entries, strict=True) if entry is not None}
        rows = {key: found[0] if found else None for key, found in cached.items()}
        heads = await self._stores.heads(rows)
        with_data = [(key, row.head.version) for key, row in rows.items() if row and row.data is not None]
        data = {revision.version: revision.data for revision in await self._stores.revisions(with_data)}
        findings = []
        for key, row in rows.items():
            head = heads.get(key) or Head(key, 0, True, 0, None, ())
            if row is None or self._is_wrong(row, head, data.get(row.head.version)):
                findings.append(self._finding(row, head))
        await self._scope.report(findings)
        if self._scope.acting:
            await self._cache.evict([(finding.key, NEWER_THAN_ANY) for finding in findings])

    def _is_wrong(self, row: CachedRow, head: Head, data: bytes | None) -> bool:
        if row.head.version < head.version:
            return head.version <= self._evicted_through
        same = [(h.version, h.deleted, h.body, h.links) for h in (row.head, head)]
        return same[0] != same[1] or (data is not None and data != row.data)

    def _finding(self, row: CachedRow | None, head: Head) -> Finding:
        operation, note = self._scope.run.operation.id, f"evicted from {self._name}"
        if row and not row.head.deleted and row.head.version < head.last_delete:
            return Finding(operation, head.key, head.version, "resurrected", ("cache",), "removed", note)
        return Finding(operation, head.key, head.version, "stale", ("cache",), "restored", note)
