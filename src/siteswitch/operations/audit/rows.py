"""Compares one shard's rows between the sites, and each site's bodies with its rows."""

import contextlib
import json
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from siteswitch.config import BodyStore
from siteswitch.guard.errors import WrongSite
from siteswitch.operations.audit.scope import Scope
from siteswitch.protocol.cases import Finding
from siteswitch.protocol.journal import Intent, Loss, Store
from siteswitch.protocol.keys import Head, Key, Revision
from siteswitch.protocol.messages.scribes import Lose
from siteswitch.protocol.messages.scrubbing import Digests
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.recovery.repair.means import Means
from siteswitch.recovery.repair.page import repair_keys
from siteswitch.runtime.tasks import each, together
from siteswitch.stores.base import ObjectId
from siteswitch.stores.wholeness import in_runs

_DIGESTED_BYTES_PER_S = 5e6


@dataclass
class _Page:
    after: Key | None
    through: Key | None
    heads: list[dict[Key, Head]]
    """Each site's, this one's first."""


class RowsAudit:
    def __init__(self, scope: Scope, means: Means, shard: int) -> None:
        self._scope, self._means, self._shard = scope, means, shard
        self._rows = {site: stores.rows[shard] for site, stores in scope.sites.items()}
        self._id = scope.run.operation.id

    async def run(self) -> None:
        await self._scope.walker.walk(f"rows {self._shard}", self._read, self._check, paced_as="rows")

    async def _read(self, cursor: str) -> tuple[str, int, _Page]:
        """One range of keys, as far as every site's page reaches."""
        after, size = tuple(json.loads(cursor)) if cursor else None, self._scope.walker.page_size
        scans = await together(rows.scan(after, size) for rows in self._rows.values())
        through = min((scan[-1].key for scan in scans if len(scan) == size), default=None)
        heads = [{head.key: head for head in scan if not through or head.key <= through} for scan in scans]
        return json.dumps(through) if through else "", max(map(len, heads)), _Page(after, through, heads)

    async def _check(self, page: _Page) -> None:
        ours, theirs, size = page.heads[0], page.heads[-1], self._scope.walker.page_size
        unlike = [key for key, head in ours.items() if theirs.get(key) != head] + list(theirs.keys() - ours.keys())
        differing = {key for key in unlike if self._differ([ours.get(key), theirs.get(key)])}
        after, more = page.after, True
        while more:
            found = await together(rows.damaged(after, page.through, size) for rows in self._rows.values())
            after = min((keys[-1] for keys in found if len(keys) == size), default=None)
            more = after is not None
            damaged = {
                site: {key for key in keys if not after or key <= after}
                for site, keys in zip(self._rows, found, strict=True)
            }
            suspects = {key for key in differing if not after or key <= after}.union(*damaged.values())
            differing -= suspects
            ours = {key: head for key, head in ours.items() if key not in suspects} if suspects else ours
            await self._settle(sorted(suspects), damaged, [] if more else list(ours.values()))

    async def _settle(self, suspects: list[Key], damaged: dict[str, set[Key]], sound: list[Head]) -> None:
        mended: list[Finding] = []

        async def mend(key: Key) -> None:
            mended.extend(await self._mend(key, {site for site, keys in damaged.items() if key in keys}))

        try:
            await each(suspects, mend, at_once=16)
            await self._check_bodies([*sound, *(await self._scope.site.stores.heads(suspects)).values()])
        finally:
            await self._scope.report(mended)

    def _differ(self, heads: Sequence[Head | None]) -> bool:
        """The sites are read at different moments, and the lanes are still carrying whatever is newer."""
        newest = max((head.version for head in heads if head), default=0)
        return newest <= self._scope.horizon and len(set(heads)) > 1

    async def _mend(self, key: Key, damaged: set[str]) -> list[Finding]:
        scope = self._scope
        found = await together(rows.heads([key]) for rows in self._rows.values())
        heads = {site: stored.get(key) for site, (_, stored) in zip(self._rows, found, strict=True)}
        if not damaged and not self._differ(list(heads.values())):
            return []
        histories = await together(rows.history(key) for rows in self._rows.values())
        good = {revision.version: revision for history in histories for revision in history}

        # What every site's head says is true, even if no site has the revision any more.
        def agreed(versions: set[Version]) -> Version:
            return version if len(versions) == 1 and (version := min(versions)) <= scope.horizon else 0

        if last_delete := agreed({head.last_delete if head else 0 for head in heads.values()}):
            good.setdefault(last_delete, Revision(key, last_delete, deleted=True))
        current = agreed({head.version if head else 0 for head in heads.values()})
        if current > max(good, default=0):
            await scope.report([Finding(self._id, key, current, "lost", ("rows",), note="no site has a good copy")])
            if scope.acting:
                body = next(head.body for head in heads.values() if head)  # So that it goes with the loss.
                loss = Loss(Intent(key, current, body=body), True)
                await scope.site.journal.amend(Lose(scope.site.name, [loss]))

        findings = []
        for site, head in heads.items():
            due = [
                r for _, r in sorted(good.items()) if r.version <= scope.horizon or (head and r.version == head.version)
            ]
            needed = due[-1:] + [revision for revision in due if revision.deleted][-1:]
            behind = any(
                r.version > (0 if not head else head.last_delete if r.deleted else head.version) for r in needed
            )
            if site not in damaged and not behind:
                continue
            if scope.acting:
                scope.confirm()
                await self._rows[site].mend([key], needed)
                await scope.sites[site].evict([(key, NEWER_THAN_ANY)], failed=set())
            version = due[-1].version if due else head.version if head else 0
            note = f"{site}'s row was {'changed behind the guard' if site in damaged else 'behind'}"
            if due and due[-1].deleted and head and not head.deleted:
                findings.append(Finding(self._id, key, version, "resurrected", ("rows",), "removed", note))
            elif current <= max(good, default=0):
                findings.append(
                    Finding(self._id, key, version, "stale", ("rows",), "restored" if due else "removed", note)
                )
        return findings

    async def _check_bodies(self, heads: list[Head]) -> None:
        scope = self._scope
        faults: dict[Head, set[Store]] = {}

        async def at(site: str, store: BodyStore) -> None:
            bodies = [(h, h.body) for h in heads if h.body and h.body.store == store and h.version <= scope.horizon]
            ask = partial(self._digests, site, store, sum(body.size for _, body in bodies))
            digests = await in_runs(ask, (((head.key, head.version), body) for head, body in bodies))
            bad = [head for (head, body), digest in zip(bodies, digests, strict=True) if digest != body.digest]
            for head in bad:
                faults.setdefault(head, set()).add(store)
            if scope.acting:
                # The entry of a body too large to cache says that it is whole, and the rows that list it believe that.
                await scope.sites[site].evict([(head.key, head.version + 1) for head in bad], failed=set())

        await together(at(site, store) for site, stores in scope.sites.items() for store in stores.bodies)
        # The auditors report a row that no site has, but cannot know which others list it.
        links = [(head, link) for head in heads for link in head.links if 0 < link.version <= scope.horizon]
        listed = await scope.site.stores.heads(link.key for _, link in links)
        for head, link in links:
            if head.version <= scope.horizon and (link.key not in listed or listed[link.key].version < link.version):
                faults.setdefault(head, set()).add("rows")
        # A body may rightly have gone since its head was read. The other site may know of that delete first.
        for stores in reversed(scope.sites.values()):
            now = await stores.heads(head.key for head in faults)
            faults = {h: at_fault for h, at_fault in faults.items() if now.get(h.key, h).version <= h.version}
        dangling = [Finding(self._id, h.key, h.version, "dangling", tuple(at_fault)) for h, at_fault in faults.items()]
        await scope.report(dangling)
        await repair(scope, self._means, dangling)

    async def _digests(self, site: str, store: BodyStore, size: int, objects: list[ObjectId]) -> list[bytes | None]:
        if site == self._scope.site.name:
            return await self._scope.site.stores.bodies[store].digests(objects)
        return await self._scope.ask_peer(Digests(store, objects), 30 + size / _DIGESTED_BYTES_PER_S)


async def repair(scope: Scope, means: Means, dangling: list[Finding]) -> None:
    """What cannot be repaired from here stays open, for `reconcile`."""
    if dangling and scope.acting:
        with contextlib.suppress(WrongSite):
            await scope.site.stores.casebook.record(await repair_keys(means, dangling))
