"""Chooses the puts whose data rides in the journal, and seals that and each write's actor."""

import asyncio
import math

from msgspec.structs import replace

from siteswitch.protocol.early import allows_early
from siteswitch.protocol.journal import Carriage, State
from siteswitch.protocol.keys import Write
from siteswitch.protocol.versions import Version
from siteswitch.protocol.writing import is_repair
from siteswitch.replication.bodies import body_size
from siteswitch.replication.parcels import Contents, carries, pack
from siteswitch.runtime import clock, sealing
from siteswitch.site import Site
from siteswitch.stores.carrying import can_carry, carrying

_RENDERED_TIMES = 8
"""A rendered body may be so many times larger. It repeats its row, so the two compress to little more than the row."""
_KEY_S, _NO_KEY_S, _FIRST_KEY_S = 60.0, 0.5, 0.25


class Packer:
    def __init__(self, site: Site) -> None:
        self._site, self._most_bytes = site, site.config.carry_bytes
        self._keys: dict[int, bytes] = {}
        """By shard."""
        self._shared: set[int] = set()
        """The shards whose key the other site has held. It could open no other's parcels."""
        self._generations: dict[int, int] = {}
        self._asking: dict[int, asyncio.Task[None]] = {}
        self._asked_at: dict[int, float] = {}

    async def wish(self, put: Write, state: State | None, *, doubted: bool = False) -> Carriage:
        """The scribe may grant less. An earlier try has `doubted` its condition."""
        if not (self.is_small(put) and await self.can_seal(put, state)):
            return Carriage.BARE
        early = self._site.config.acknowledge_early and not (put.basis or doubted or (put.condition and is_repair(put)))
        return Carriage.EARLY if early and state and allows_early(state) else Carriage.CARRIED

    def is_small(self, put: Write) -> bool:
        kind = self._site.config.kinds.get(put.revision.key[0])
        times = _RENDERED_TIMES if kind and kind.render else 1
        return max(len(put.revision.data), body_size(put.revision) / times, 1) <= self._most_bytes

    async def can_seal(self, put: Write, state: State | None) -> bool:
        """Whether a parcel of it would be of use to the other site."""
        site, key = self._site, put.revision.key
        if put.revision.deleted or key[0] not in site.config.kinds or (state and state.alone) or not carries(site):
            return False
        return await self._has_key(shard := site.stores.shard_index(key)) and shard in self._shared

    def pack(self, put: Write, version: Version, body: bytes | None) -> bytes:
        revision = replace(
            put.revision,
            version=version,
            conditional=bool(put.condition or put.basis),
            request=put.request,
            origin=put.origin,
            basis=put.basis,
        )
        key = self._keys[self._site.stores.shard_index(revision.key)]
        state = self._site.stores.known_state()
        return pack(key, Contents(revision, body), level=state.level if state else 1)

    async def seal_actor(self, actor: str) -> bytes:
        """With the first shard's key, as a transaction's is. A write does not fail for want of it, and names nobody."""
        if actor and can_carry(self._site.stores) and await self._has_key(0):
            return sealing.seal_actor(self._keys[0], actor)
        return b""

    async def _has_key(self, shard: int) -> bool:
        """One that has been replaced seals nothing more, once the journal has told of that."""
        wanted = state.keys if (state := self._site.stores.known_state()) else 0

        def is_current() -> bool:
            return self._generations.get(shard, -1) >= wanted

        asking, age_s = self._asking.get(shard), clock.now() - self._asked_at.get(shard, -math.inf)
        kept_s = _KEY_S if shard in self._shared and is_current() else _NO_KEY_S
        if not asking or (asking.done() and age_s > kept_s):
            asking = self._asking[shard] = self._site.tasks.spawn(self._read_key(shard))
            self._asked_at[shard], age_s = clock.now(), 0
        if not is_current() and age_s < _FIRST_KEY_S:
            await asyncio.wait([asking], timeout=_FIRST_KEY_S - age_s)
        return is_current()

    async def _read_key(self, shard: int) -> None:
        if key := sealing.agreed(keys := await carrying(self._site.stores, shard).sealing_keys()):
            self._keys[shard], self._generations[shard] = key, sealing.generation(keys)
            (self._shared.add if sealing.is_shared(keys) else self._shared.discard)(shard)
