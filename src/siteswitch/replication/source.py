"""Where copies come from: a cell's stores, or the other site's auditors, which read that site's cell on the spot.

Reading a store across the link costs a round trip or more for each body. An auditor sends hundreds in one compressed
reply. When no auditor answers, the stores are read directly, so a repair needs nothing of the old site but its stores.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import zstandard
from msgspec import msgpack

from siteswitch.network.calls import StoreFailed, Unreachable
from siteswitch.payload import Payload
from siteswitch.protocol.keys import Key, Revision
from siteswitch.protocol.messages.transfers import Absent, Fetch, FetchStranded, Part, Wanted
from siteswitch.replication.allowance import Allowance
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import fitting
from siteswitch.runtime.faults import no_room
from siteswitch.runtime.limiter import Priority
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.site.auditors import in_turn
from siteswitch.stores.base import ObjectId
from siteswitch.stores.cell import Cell

_READS_ACROSS_THE_LINK = {"content": 128, "blobs": 16}
"""Each file in flight takes a connection, and so as large a share of the link as the journal has."""
_HELD_S = 20.0
_ROW_BYTES = 4 << 10
"""A guess, since a head does not give its row's size."""
_POLL_S = 0.01
_STANDBY_S = 10.0
_PATIENCE_S = 300.0
"""Replies queue for the link. The network itself notices an auditor that has died."""

_decode_parts = msgpack.Decoder(list[Part | Absent]).decode


class Source(Protocol):
    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        """An answer for each of the first few, which are all from one store. Any failure raises.

        It answers at least one, and stops with the one that reaches `max_bytes`.
        """


class Nowhere:
    """The source while the other site is away."""

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        return [Absent.MISSING] * len(wanted)


@dataclass
class _Held:
    loading: asyncio.Task[Payload | Absent]
    readers: int = 0
    expiry: asyncio.TimerHandle | None = None


class CellSource:
    def __init__(self, cell: Cell, *, far: bool = False) -> None:
        self._cell = cell.at(Priority.RECOVERY)
        self._reading = {store: asyncio.Semaphore(limit) for store, limit in _READS_ACROSS_THE_LINK.items() if far}
        self._held: dict[ObjectId, _Held] = {}

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        if wanted[0].store == "rows":
            return await self._rows(wanted, max_bytes)
        sizes = [item.span[1] if item.span else item.size for item in wanted]
        return await together(map(self._part, wanted[: fitting(sizes, max_bytes)]))

    async def _rows(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        versions = [item.version for item in wanted]
        if len(versions) > 1:
            sizes = await self._cell.rows.sizes(versions)
            del versions[fitting([sizes.get(version, 0) for version in versions], max_bytes) :]
        found = {revision.version: revision for revision in await self._cell.rows.revisions(versions)}
        return [found.get(version, Absent.MISSING) for version in versions]

    async def _part(self, item: Wanted) -> Part | Absent:
        body = await (self._hold(item) if item.span else self._load(item))
        if isinstance(body, Absent):
            return body
        return body.piece(*item.span) if item.span else body.read()

    async def _load(self, item: Wanted) -> Payload | Absent:
        assert item.store != "rows"
        async with self._reading.get(item.store, contextlib.nullcontext()):
            try:
                payload = await self._cell.bodies[item.store].get((item.key, item.version))
            except OSError as error:
                raise no_room(error) from error
        if payload is None:
            return Absent.MISSING
        return payload if payload.digest == item.digest else Absent.CORRUPT

    async def _hold(self, item: Wanted) -> Payload | Absent:
        """A large body is read and checked once for all its pieces, and waits for the last in a temporary file."""
        assert item.span
        object_, body = (item.key, item.version), None
        if (held := self._held.get(object_)) is None:
            held = self._held[object_] = _Held(asyncio.create_task(self._load(item)))
        held.readers += 1
        try:
            body = await asyncio.shield(held.loading)
            return body
        finally:
            held.readers -= 1
            more = isinstance(body, Payload) and sum(item.span) < item.size
            if held.expiry:
                held.expiry.cancel()
            held.expiry = asyncio.get_running_loop().call_later(_HELD_S if more else 0, self._let_go, object_)

    def _let_go(self, object_: ObjectId) -> None:
        if object_ in self._held and not self._held[object_].readers:
            self._held.pop(object_).loading.cancel()


class Sender:
    """An auditor's answers to the other site."""

    def __init__(self, site: Site) -> None:
        self._rows, self._sources = site.stores.rows, [CellSource(cell) for cell in site.stores.cells]
        self._compressor = zstandard.ZstdCompressor(level=1)

    async def fetch(self, call: Fetch | FetchStranded) -> bytes:
        if isinstance(call, FetchStranded):
            return self._compressor.compress(msgpack.encode(await self._rows[call.cell].stranded(call.keys)))
        source, deadline = self._sources[call.cell], clock.now() + call.wait_s
        while Absent.MISSING in (parts := await source.read(call.wanted, call.max_bytes)) and clock.now() < deadline:
            await asyncio.sleep(_POLL_S)
        return self._compressor.compress(msgpack.encode(parts))


async def _from_standby(site: Site, cell: int, item: Wanted) -> Part | Absent:
    """For a guest. The writer may have lost a body unnoticed, and the standby may leave with the only copy."""
    state, whole = site.journal.state, site.config.whole
    standby = next(name for name in state.sites if name != state.writer)
    for auditor in in_turn(whole, standby, cell) if standby in whole.places else ():
        with contextlib.suppress(Unreachable):
            return _parts_in(await site.network.call(auditor, Fetch(cell, [item], item.size + 1, 0), _STANDBY_S))[0]
    return Absent.MISSING  # The guest then has a finding, which keeps it from taking a seat.


async def _fetch(site: Site, call: Fetch | FetchStranded) -> bytes | None:
    """None if no auditor answers."""
    auditors = site.auditors[site.peer_name]
    # Where auditors outnumber cells the stores share the work. All the pieces of a body come from the same one.
    shared = call.channel == "content" and len(auditors) > (cells := len(site.stores.cells))
    try:
        return await auditors.ask(call.cell + cells if shared else call.cell, call, _PATIENCE_S, (StoreFailed,))
    except StoreFailed:
        raise
    except Unreachable:
        return None


def _parts_in(reply: bytes) -> list[Part | Absent]:
    return _decode_parts(zstandard.decompress(reply))


class _PeerSource:
    def __init__(self, site: Site, cell: int, wait_s: float, allowance: Allowance | None) -> None:
        self._site, self._cell, self._wait_s, self._allowance = site, cell, wait_s, allowance
        self._stores = CellSource(site.peer.cells[cell], far=True)

    async def read(self, wanted: Sequence[Wanted], max_bytes: int) -> list[Part | Absent]:
        size = sum(item.span[1] if item.span else item.size or _ROW_BYTES for item in wanted) if self._allowance else 0
        paid = await self._allowance.take(size) if self._allowance else 0
        reply = await _fetch(self._site, Fetch(self._cell, list(wanted), max_bytes, self._wait_s))
        if self._allowance:
            self._allowance.settle(size, paid, size if reply is None else len(reply))
        parts = await self._stores.read(wanted, max_bytes) if reply is None else _parts_in(reply)
        if (
            wanted[0].store != "rows"
            and (state := self._site.journal.state_if_known())
            and self._site.name not in state.sites
        ):
            absent = [index for index, part in enumerate(parts) if isinstance(part, Absent)]
            found = await together(_from_standby(self._site, self._cell, wanted[index]) for index in absent)
            for index, part in zip(absent, found, strict=True):
                parts[index] = parts[index] if isinstance(part, Absent) else part
        return parts


def peer_source(site: Site, cell: Cell, wait_s: float = 0, allowance: Allowance | None = None) -> Source:
    """The other site's copy of this cell. Its auditor waits so long for a body that is missing."""
    return _PeerSource(site, cell.index, wait_s, allowance)


async def stranded_at_peer(site: Site, keys: Sequence[Key]) -> list[Revision]:
    """The keys are all of one cell."""
    cell = site.stores.shard_index(keys[0])
    if (reply := await _fetch(site, FetchStranded(cell, list(keys)))) is None:
        return await site.peer.rows[cell].stranded(keys)
    return [part for part in _parts_in(reply) if isinstance(part, Revision)]
