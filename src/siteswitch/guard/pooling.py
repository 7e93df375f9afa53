"""Sends a guard's frequent database calls through the site's relays, so that it needs no connections of its own."""

import asyncio
import contextlib
import copy
import zlib
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, TypeVar, cast

from siteswitch.network.calls import NotDelivered, Unreachable
from siteswitch.protocol.keys import Head, Key, Revision, Verdict, Write
from siteswitch.protocol.messages import Call
from siteswitch.protocol.messages.auditors import Ping
from siteswitch.protocol.messages.relays import Commit, ReadHeads, ReadRevisions, StoreFailure
from siteswitch.protocol.versions import Version
from siteswitch.runtime.retry import repeat
from siteswitch.site import Site
from siteswitch.stores.base import Floors, NotSent, Rows, StoreError

R = TypeVar("R")

_CALL_S = 15.0
_SLOW_S = 0.3
_PING_S = 0.6


def through_relays(site: Site, holder_name: str) -> Site:
    if not site.config.places[site.name].relays:
        return site
    relays, stores = _Relays(site, zlib.crc32(holder_name.encode())), copy.copy(site.stores)
    stores.rows = [cast(Rows, _PooledRows(relays, shard, rows)) for shard, rows in enumerate(stores.rows)]
    return replace(site, stores=stores)


class _Relays:
    def __init__(self, site: Site, luck: int) -> None:
        self._site = site
        self._failed: dict[str, None] = {}
        names, shards = list(site.config.places[site.name].relays), len(site.stores.rows)
        # As few relays as keep them all busy serve each shard, which makes the batches large.
        firsts = [(shard + shards * (luck % -(-len(names) // shards))) % len(names) for shard in range(shards)]
        others = names[luck % len(names) :] + names[: luck % len(names)]
        self._order = [list(dict.fromkeys([names[first], *others])) for first in firsts]
        site.tasks.spawn(repeat("looking for relays that are back", self._probe, 1))

    async def call(self, shard: int, call: Call[R | StoreFailure], *, repeatable: bool = True) -> R | None:
        """None if no relay takes the call."""
        for relay in self._order[shard]:
            if relay in self._failed:
                continue
            try:
                reply = await self._call(relay, call, repeatable)
            except Unreachable as error:
                self._failed[relay] = None
                if repeatable or isinstance(error, NotDelivered):
                    continue
                raise StoreError(str(error)) from error
            if isinstance(reply, StoreFailure):
                raise (NotSent if reply.not_sent else StoreError)(reply.reason)
            return reply
        return None

    async def _call(self, relay: str, call: Call[R], repeatable: bool) -> R:
        """A slow database is waited for. A silent relay is not, if another can be asked the same."""
        network = self._site.network
        if not repeatable:
            return await network.call(relay, call, _CALL_S)
        answer = self._site.tasks.spawn(network.call(relay, call, _CALL_S))
        try:
            while not (await asyncio.wait([answer], timeout=_SLOW_S))[0]:
                await network.call(relay, Ping(), _PING_S)
            return answer.result()
        finally:
            answer.cancel()

    async def _probe(self) -> None:
        for relay in list(self._failed):
            with contextlib.suppress(Unreachable):
                await self._site.network.call(relay, Ping(), _PING_S)
                del self._failed[relay]


class _PooledRows:
    """Rare calls go straight to the database, and so do all while no relay answers."""

    def __init__(self, relays: _Relays, shard: int, direct: Rows) -> None:
        self._relays, self._shard, self._direct = relays, shard, direct

    def __getattr__(self, name: str) -> Any:
        return getattr(self._direct, name)

    async def heads(self, keys: Sequence[Key]) -> tuple[Floors, dict[Key, Head]]:
        if reply := await self._relays.call(self._shard, ReadHeads(self._shard, list(keys))):
            return Floors(reply[0], reply[1]), {head.key: head for head in reply[2]}
        return await self._direct.heads(keys)

    async def revisions(self, versions: Sequence[Version]) -> list[Revision]:
        reply = await self._relays.call(self._shard, ReadRevisions(self._shard, list(versions)))
        return await self._direct.revisions(versions) if reply is None else reply

    async def preview(self, write: Write, floors: Floors) -> Verdict:
        call = Commit(self._shard, [write], (floors.tombstones, floors.rows), preview=True)
        reply = await self._relays.call(self._shard, call)
        return reply[0] if reply else await self._direct.preview(write, floors)

    async def commit(self, writes: Sequence[Write], floors: Floors) -> list[Verdict]:
        call = Commit(self._shard, list(writes), (floors.tombstones, floors.rows))
        return await self._relays.call(self._shard, call, repeatable=False) or await self._direct.commit(writes, floors)
