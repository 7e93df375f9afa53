"""Keeps a process's held copies in step with its keys while nobody reads them."""

import asyncio
from typing import Any

from siteswitch.guard.errors import GuardError, Missing, NotFound
from siteswitch.guard.held import Form
from siteswitch.guard.lease import Lease
from siteswitch.guard.reads import MOST_HELD_BYTES, Reader
from siteswitch.protocol.keys import Head, Key
from siteswitch.protocol.shares import Share
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.retry import persist, repeat
from siteswitch.runtime.tasks import each
from siteswitch.site import Site

_PAGE = 1000
_FIRST_AT_ONCE = 500
_LATER_AT_ONCE = 50
"""Clients are being served by then, and each key in hand lengthens a turn of the event loop."""
_PATIENCE_S = 30.0
"""How long the first pass waits for stores, in all."""
_AGAIN_S = 0.25
_KEYS_PER_S = 1000
_BETWEEN_PASSES_S = 10.0
_BETWEEN_SWEEPS_S = 60.0


class Filler:
    """Reads every key of a kind in its share: once at full speed, and then slowly for ever.

    The later passes bring in what has been edited and renew the cache's pointers. So a standby that gets no reads can
    take them all at any moment.
    """

    def __init__(self, site: Site, lease: Lease, reader: Reader, kind: str, form: Form[Any], share: Share) -> None:
        self._lease, self._reader, self._kind, self._form, self._share = lease, reader, kind, form, share
        self._cells, self._rows = len(site.stores.cells), site.stores.cells[share.cell].rows
        self._after: Key = kind, ""
        self._patience_s = _PATIENCE_S
        self.filled = False
        reader.freshness.favour(share.cell)
        site.tasks.spawn(repeat(f"filling with keys of kind {kind}", self._pass, _BETWEEN_PASSES_S))

    async def _pass(self) -> None:
        while True:
            while not await self._lease.changed.until(lambda: self._lease.valid, 60):
                pass
            began, heads = clock.now(), await persist(lambda: self._rows.scan(self._after, _PAGE), 60)
            keys = [head.key for head in heads if self._is_to_hold(head)]
            await (each(keys, self._read, _LATER_AT_ONCE) if self.filled else self._insist(keys))
            full = not self.filled and not self._reader.held.has_room(self._form)
            if full or not heads or heads[-1].key[0] != self._kind:
                self._after, self.filled = (self._kind, ""), True
                return
            self._after = heads[-1].key
            if self.filled:
                await asyncio.sleep(len(heads) / _KEYS_PER_S - (clock.now() - began))

    def _is_to_hold(self, head: Head) -> bool:
        small = not head.body or head.body.size <= MOST_HELD_BYTES
        return head.key[0] == self._kind and not head.deleted and small and self._share.has(head.key, self._cells)

    async def _insist(self, keys: list[Key]) -> None:
        """Stores that start with this process need a moment. One that stays down must not keep it from serving."""
        while keys:
            began = clock.now()
            if self._patience_s <= 0 or await self._reader.freshness.can_fill(keys[0]):
                answered = await each(keys, self._read, _FIRST_AT_ONCE)
                keys = [key for key, done in zip(keys, answered, strict=True) if not done and self._patience_s > 0]
            if keys:
                await asyncio.sleep(_AGAIN_S)
                self._patience_s -= clock.now() - began

    async def _read(self, key: Key) -> bool:
        """False if a store did not answer. A key that cannot be read is left to the next pass."""
        held = self._reader.held
        try:
            if held.has_room(self._form) or held.peek(key, self._form):
                await self._reader.read(key, self._form, filling=True)
        except GuardError as error:
            return isinstance(error, Missing | NotFound)
        return True


async def drop_unheard_deletes(site: Site, lease: Lease, reader: Reader) -> None:
    """A process that was paused or cut off may never hear of some deletes. It could not serve those keys, since the
    stores have applied the deletes by then, but their bytes must leave it too."""
    swept = 0
    while True:
        if await lease.changed.until(lambda swept=swept: lease.holder.gaps > swept, 3600):  # type: ignore[misc]
            swept = lease.holder.gaps
            for keys in batches(reader.held.keys(), _PAGE):
                heads = await persist(lambda keys=keys: site.stores.heads(keys), float("inf"))  # type: ignore[misc]
                for key in keys:
                    reader.held.drop_others(key, heads[key].version if key in heads else 0)
                await asyncio.sleep(len(keys) / _KEYS_PER_S)
            if reader.held:
                await asyncio.sleep(_BETWEEN_SWEEPS_S)
