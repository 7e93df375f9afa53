"""Notices verified bodies that have vanished, by a slow walk through the keys and from readers' alarms.

A few are copied back one by one. Many mean that a node's worth is gone, and nothing can say which. Then the store's
watermark is void, as if it had all gone back, and its lanes check every body.
"""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Iterable

from siteswitch.config import BodyStore
from siteswitch.protocol.journal import HOLED
from siteswitch.protocol.keys import Head, Key
from siteswitch.replication.vanished import glance, heads_of_kind, restore, unexplained, unwhole
from siteswitch.runtime import clock, metrics
from siteswitch.runtime.faults import FAULTS
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.wholeness import verified

log = logging.getLogger(__name__)
_KEYS_PER_S = 32
_MANY = 25
_MEMORY_S = 3600
"""`_MANY` are those of one store within this time."""
_PATIENCE_S = 20.0
"""A store may still bring a body back by itself, from a hint or a node that is refilling."""
_UNREAD_PATIENCE_S = 60.0
_MOST_SUSPECTS = 200


class SpotChecks:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._suspects: dict[Key, float] = {}
        """Each with its patience."""
        self._due_at: dict[Key, float] = {}
        """The confirmed losses that are yet to be mended."""
        self._found_at: dict[BodyStore, dict[Key, float]] = {store: {} for store in site.stores.bodies}

    def suspect(self, keys: Iterable[Key], *, wanted: bool = True) -> list[Key]:
        patience_s = _PATIENCE_S if wanted else _UNREAD_PATIENCE_S
        for key in keys:
            if key in self._due_at:
                self._due_at[key] = min(self._due_at[key], clock.now() + patience_s)
            elif len(self._suspects) < _MOST_SUSPECTS:
                self._suspects[key] = min(self._suspects.get(key, patience_s), patience_s)
        return [*self._suspects, *self._due_at]

    async def walk(self, store: BodyStore) -> None:
        async def look(heads: list[Head]) -> None:
            flawed = await glance(self._site.stores, await self._verified(heads))
            self.suspect((head.key for head in flawed), wanted=False)

        for kind in (name for name, kind in self._site.config.kinds.items() if kind.body == store):
            async for heads in heads_of_kind(self._site.stores, kind, _KEYS_PER_S):
                await asyncio.sleep(max(1, sum(not head.deleted for head in heads)) / _KEYS_PER_S)
                with contextlib.suppress(*FAULTS):  # One body that always fails must not end the walk.
                    await look(heads)

    async def mend(self) -> None:
        if not self._suspects and not self._due_at:
            return
        state = self._site.journal.state
        if state.failover or state.sites[self._site.name].standing != "member":
            return  # A report or a rejoin is accounting for what is missing.
        suspects = list(self._suspects)
        for head in await self._confirmed(suspects):
            assert head.body
            log.warning("%s has lost the body of %r", head.body.store, head.key)
            metrics.VANISHED.labels(head.body.store).inc()
            self._found_at[head.body.store][head.key] = clock.now()
            self._due_at[head.key] = clock.now() + self._suspects[head.key]
        for key in suspects:
            del self._suspects[key]
        for store in self._found_at:
            await self._void_if_many(store)
        due = [key for key, due_at in self._due_at.items() if due_at <= clock.now()]
        self._due_at |= dict.fromkeys(due, clock.now() + _PATIENCE_S)  # In case this try fails.
        await restore(self._site, await self._confirmed(due))
        for key in due:
            del self._due_at[key]

    async def _void_if_many(self, store: BodyStore) -> None:
        recent = {key: at for key, at in self._found_at[store].items() if clock.now() - at < _MEMORY_S}
        if len(recent) >= _MANY:
            log.warning("%s has lost %d bodies or more, and is to be checked in full", store, len(recent))
            await together(rows.rewind(store, HOLED) for rows in self._site.stores.rows)
            recent = {}
        self._found_at[store] = recent

    async def _confirmed(self, keys: Collection[Key]) -> list[Head]:
        if not keys:
            return []
        site = self._site
        heads = await unexplained(site, await self._verified((await site.stores.heads(keys)).values()))
        heads = await unexplained(site, await unwhole(site.stores, heads))
        # A store that was restored shows it by its beacon, and then only the writes since need checking.
        return verified(heads, await site.stores.proven_marks())

    async def _verified(self, heads: Iterable[Head]) -> list[Head]:
        published = self._site.journal.state.sites[self._site.name]
        marks = await self._site.stores.marks()
        if marks["rows"] < published.rows_floor:
            return []  # Rows that have gone back name bodies that were rightly removed.
        return verified(heads, marks)
