"""Takes in the bodies that the writer's guards forward, and stores each once its put has a safe intent.

Until then a body is only in a temporary file. If the put is refused afterwards, the lane for tombstones removes its
body, as it does at the writer.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import suppress

import zstandard

from siteswitch.payload import Payload
from siteswitch.protocol.messages.uploads import PIECE_BYTES, Abandon, Deposit, Forward, TryLane
from siteswitch.protocol.versions import epoch_of
from siteswitch.runtime.faults import Busy, Fault, Undeletable, no_room
from siteswitch.runtime.tasks import Signal
from siteswitch.site import Site

_MOST_UPLOADS, _MOST_BYTES = 500, 8 << 30
_SILENT_S = 90.0
"""Longer than a client may pause in its upload."""
_LAST_PIECES_S = 5.0


class _Spool:
    def __init__(self) -> None:
        self.size = 0
        self._pieces: dict[int, bytes] = {}
        """By offset, until they are in the file."""
        self._taken, self._total = 0, -1
        self._changed = Signal()
        self.payload: asyncio.Task[Payload]

    def add(self, offset: int, piece: bytes) -> None:
        if offset >= self._taken and offset not in self._pieces:
            self._pieces[offset], self.size = piece, self.size + len(piece)
            self._changed.notify()

    def end_at(self, size: int) -> None:
        self._total = size
        self._changed.notify()

    async def gather(self) -> Payload:
        try:
            return await Payload.gather(self._in_order(), lambda size: size <= 2 * PIECE_BYTES)
        except OSError as error:
            raise no_room(error) from error

    async def _in_order(self) -> AsyncIterator[bytes]:
        def is_whole() -> bool:
            return 0 <= self._total <= self._taken

        while not is_whole():
            if not await self._changed.until(lambda: self._taken in self._pieces or is_whole(), _SILENT_S):
                raise Fault("an upload has broken off")
            if piece := self._pieces.pop(self._taken, None):
                self._taken += len(piece)
                yield piece


class Deposits:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._spools: dict[str, _Spool] = {}

    async def handle(self, call: Forward | Deposit | Abandon | TryLane) -> bool | None:
        if isinstance(call, Deposit):
            return await self._deposit(call)
        if isinstance(call, Forward):
            self._take(call)
        elif isinstance(call, Abandon):
            self._drop(call.upload)
        elif call.store != "rows":
            with suppress(Undeletable):
                await self._site.stores.cells[call.cell].bodies[call.store].try_write(secrets.token_hex(8))
        return None

    def _take(self, call: Forward) -> None:
        if call.upload not in self._spools and not call.offset and len(self._spools) < _MOST_UPLOADS:
            self._open(call.upload)
        if not (spool := self._spools.get(call.upload)):
            raise Fault("the beginning of this upload is not here")
        if sum(one.size for one in self._spools.values()) > _MOST_BYTES:
            self._drop(call.upload)
            raise Busy("this auditor holds too many uploads")
        spool.add(call.offset, zstandard.decompress(call.packed, PIECE_BYTES))

    def _open(self, upload: str) -> None:
        def forget(_: object) -> None:
            if self._spools.get(upload) is spool:
                del self._spools[upload]

        spool = self._spools[upload] = _Spool()
        spool.payload = self._site.tasks.spawn(spool.gather())
        spool.payload.add_done_callback(forget)

    def _drop(self, upload: str) -> None:
        if spool := self._spools.pop(upload, None):
            spool.payload.cancel()

    async def _deposit(self, call: Deposit) -> bool:
        try:
            if self._is_over(call):
                return False
            payload = await self._whole(call) if call.body.size else Payload()
        finally:
            self._drop(call.upload)
        if not payload.matches(call.body):
            raise Fault("an upload was changed on its way")
        await self._site.stores.cell(call.key).bodies[call.body.store].put((call.key, call.version), payload)
        return True

    def _is_over(self, call: Deposit) -> bool:
        """A stalled link may deliver a call long after its put has ended, and a report has looked for its body."""
        state = self._site.journal.state_if_known()
        return state is not None and (call.version <= state.settled or epoch_of(call.version) < state.epoch)

    async def _whole(self, call: Deposit) -> Payload:
        if spool := self._spools.get(call.upload):
            spool.end_at(call.body.size)
            await asyncio.wait([spool.payload], timeout=_LAST_PIECES_S)
            if spool.payload.done() and not spool.payload.cancelled():
                return spool.payload.result()
        raise Fault("a part of this upload is not here")
