"""How a session waits, with no event loop.

A session's logic is one coroutine, which `Session` steps by hand whenever bytes arrive. It suspends in only two ways:
for more bytes, or for an errand, which the session's owner runs for it. So a statement costs no task and no future.
"""

import types
from collections.abc import Awaitable, Callable, Generator, Mapping
from typing import Any, TypeVar

from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.backend import Backend
from siteswitch.frontends.gateway.sql.inbox import LOGGED_IN, Inbox
from siteswitch.frontends.gateway.sql.wire import Fatal

T = TypeVar("T")
Errand = Callable[[], Awaitable[Any]]


@types.coroutine
def _suspend(errand: Errand | None) -> Generator[Errand | None, Any, Any]:
    return (yield errand)


async def outside(errand: Callable[[], Awaitable[T]]) -> T:
    result: T = await _suspend(errand)
    return result


class Channel:
    def __init__(self) -> None:
        self.inbox, self.backend = Inbox(), Backend()
        self.client_gone = self.server_gone = self.stopping = False
        self.committing = False
        """Nothing that the client does, or fails to do, may stop or hold up a commit."""

    def more(self) -> Awaitable[None]:
        if self.server_gone or (self.client_gone and not self.committing):
            raise ConnectionError
        return _suspend(None)

    async def request(self, limits: Mapping[int, int] = LOGGED_IN) -> bytes:
        """It first drops whatever is left of the last one."""
        if self.inbox.rest:
            await self.pass_rest(drop=True)
        while not (request := self.inbox.take(limits)):
            if self.stopping:
                raise Fatal("57P01", "The gateway is stopping.")
            await self.more()
        if request[0] == wire.TERMINATE:
            raise ConnectionError
        return request

    async def pass_rest(self, *, drop: bool = False) -> None:
        while self.inbox.rest:
            if not (piece := self.inbox.take_rest()):
                await self.more()
            elif not drop:
                self.backend.to_server.append(piece)

    async def replies(self) -> None:
        """Wait for all that are due."""
        backend = self.backend
        backend.flush()
        while backend.due:
            if backend.copying and (request := self.inbox.take(LOGGED_IN)):
                await self._copy(request)
            else:
                await self.more()

    async def _copy(self, request: bytes) -> None:
        """libpq sends a Sync before it knows of the COPY. The server ignores that, so it must not pass for a commit."""
        if request[0] == wire.COPY_DATA:
            self.backend.to_server.append(request)
            await self.pass_rest()
        elif request[0] in (wire.COPY_DONE, wire.COPY_FAIL):
            self.backend.to_server += (request, wire.message(wire.FLUSH))
            self.backend.copying = False
        elif request[0] not in (wire.SYNC, wire.FLUSH):
            raise Fatal("08P01", f"A message of type {chr(request[0])} is not valid during COPY.")
