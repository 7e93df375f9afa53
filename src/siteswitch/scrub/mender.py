"""The damage that an auditor has come upon by itself, or that reads have met: when to mend it, and when to stop
trusting the store that it is in."""

import asyncio
from collections import Counter
from dataclasses import replace

from siteswitch.config import BodyStore
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.owed import may_be_owed
from siteswitch.protocol.versions import NEWER_THAN_ANY
from siteswitch.replication.trust import watch
from siteswitch.runtime import clock
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import regardless
from siteswitch.scrub.bodies import Damage, examine, judged
from siteswitch.scrub.mend import Mended, can_fetch, mend
from siteswitch.scrub.walk import (
    Job,
    Unsettled,
    may_scrub,
    operation_in_force,
)
from siteswitch.site import Site
from siteswitch.stores.cell import Cell

_GRACE_S = 60.0
"""For a few bodies that nobody has asked for. The store may bring them back, from a hint or a refilling node."""
_AGAIN_S = 20.0
_FEW = 10
_MANY, _MANY_S = 25, 3.0
"""A store is no longer trusted if it lacks so many bodies, and they cannot be fetched in so long."""
_TOO_MANY = 10_000
"""Nor if one comparison finds so many."""
_MOST_WAITING = 1_000


class Mender:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._move = ""
        self._waiting: dict[Key, float] = {}
        """Damage that is yet to be mended, and when it is due."""
        self._hurried_until = 0.0
        self._found: Counter[tuple[int, BodyStore]] = Counter()

    def hurry(self) -> None:
        """A move is near, and should not find damage waiting."""
        self._waiting = dict.fromkeys(self._waiting, 0)

    def begin_count(self, cell: Cell, store: BodyStore) -> None:
        self._found[cell.index, store] = 0

    async def mend_due(self) -> None:
        if self._move != (move := self._site.journal.state.operation):
            self._move = move
            self.hurry()
        if due := [key for key, due_at in self._waiting.items() if due_at <= clock.now()]:
            await self.now(due)

    async def note(self, job: Job, damage: Damage, *, is_sign: bool = False) -> None:
        """Damage that a walk has come upon."""
        if not (heads := [head for head in damage.gone + damage.unreadable if head.key not in self._waiting]):
            return
        assert heads[0].body
        store, site = heads[0].body.store, self._site
        # What lies above the mark that the store itself keeps is the follower's to copy again.
        through = await job.trusted(store)
        known = {(line.key, line.version) for line in await site.stores.findings_of([h.key for h in heads], "open")}
        heads = [head for head in heads if head.version <= through]
        news = [head for head in heads if (head.key, head.version) not in known and head not in damage.unreadable]
        if news and is_sign:
            await job.cell.rows.set_bookmark(f"alarm {store}", "due")
        self._found[job.cell.index, store] += len(news)
        if self._found[job.cell.index, store] >= _TOO_MANY and job.with_peer:
            self._found[job.cell.index, store] = 0
            await watch.report_loss(site, job.cell, store)
            raise Unsettled("a full copy takes over")
        after_a_move = job.listed_after == site.journal.state.opened
        self._waiting |= {head.key: clock.now() + _GRACE_S for head in heads}
        if len(self._waiting) >= _FEW:
            self._hurried_until = clock.now() + _AGAIN_S
        if after_a_move or clock.now() < self._hurried_until or not can_fetch(job):
            await self.now(list(self._waiting))

    async def now(self, keys: list[Key], *, missed: bool = False) -> list[Key]:
        """Returns those that are back."""
        site = self._site
        by_cell: dict[int, list[Key]] = {}
        for key in keys:
            if ready := may_scrub(site, index := site.stores.shard_index(key)):
                by_cell.setdefault(index, []).append(key)
            if key in self._waiting or len(self._waiting) < _MOST_WAITING:
                self._waiting[key] = clock.now() + _AGAIN_S * ready  # In case this try fails.
        cells = [site.stores.cells[index].at(Priority.RECOVERY) for index in by_cell]
        jobs = [Job(site, cell, operation_in_force(site), NEWER_THAN_ANY) for cell in cells]
        whole = await regardless(self._mend_cell(job, by_cell[job.cell.index], missed=missed) for job in jobs)
        return [key for part in whole for key in part]

    async def _mend_cell(self, job: Job, keys: list[Key], *, missed: bool) -> list[Key]:
        heads = [head for head in (await job.cell.rows.heads(keys))[1].values() if head.body]
        owed = await self._fetch_owed(job, heads)
        heads = [head for head in heads if head.key not in owed]
        if heads and self._site.journal.state.writer != self._site.name:
            # The key may have a newer write by now. If that one's body is only on its way, it is no damage.
            stores = dict.fromkeys(head.body.store for head in heads if head.body)
            job.horizon = min([await job.trusted(store) for store in stores])
        damage = await examine(job, heads if can_fetch(job) else await job.unreported(heads))
        try:
            async with asyncio.timeout(_MANY_S if len(damage.gone) >= _MANY and job.with_peer else None):
                mended = await mend(job, damage)
        except TimeoutError:
            mended = Mended(damage.gone, damage.gone, [])
        for key in set(keys).difference(head.key for head in mended.failed[:_MANY]):
            self._waiting.pop(key, None)
        for store in job.cell.bodies:
            if missed and judged(job, store, mended.reported):
                await job.cell.rows.set_bookmark(f"alarm {store}", "due")
            if len(failed := judged(job, store, mended.failed)) >= _MANY and job.with_peer:
                through = await job.trusted(store)
                # What a failover has reported is its repair's to fetch, and that may be what made this try late.
                if sum(head.version <= through for head in await job.unreported(failed)) >= _MANY:
                    await watch.report_loss(self._site, job.cell, store)
        # One that was not damaged has come back by itself, or has been replaced.
        left = {head.key for head in mended.left} | {key for key, is_here in owed.items() if not is_here}
        return [key for key in keys if key not in left] if can_fetch(job) else []

    async def _fetch_owed(self, job: Job, heads: list[Head]) -> dict[Key, bool]:
        """Whether each body that a switch may still owe this site is here now. Its absence was no damage."""
        site, state, unlisted = self._site.name, self._site.journal.state, replace(job, horizon=0)
        if not (owed := [h for h in heads if h.body and may_be_owed(state, site, h.version, [h.body.store])]):
            return {}
        mended = await mend(unlisted, await examine(unlisted, owed))
        return {head.key: head not in mended.left for head in owed}
