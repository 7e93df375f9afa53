"""A session's two sockets. Neither is read faster than the other can be written, so a slow client costs little."""

import asyncio
from collections.abc import Callable
from typing import cast

from siteswitch.frontends.gateway.sql.channel import Errand
from siteswitch.frontends.gateway.sql.host import Host
from siteswitch.frontends.gateway.sql.session import Session

_LAST_WORDS_S = 10.0
"""How long a client that does not read may keep its socket, once its session has ended."""


class End(asyncio.Protocol):
    def __init__(self, received: Callable[[bytes], None], lost: Callable[[], None], act: Callable[[], None]) -> None:
        self._received, self._lost, self._act = received, lost, act
        self.transport: asyncio.Transport | None = None
        self.is_full = self.is_paused = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._act()

    def data_received(self, data: bytes) -> None:
        self._received(data)
        self._act()

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport, self.is_full = None, False
        self._lost()
        self._act()

    def pause_writing(self) -> None:
        self.is_full = True

    def resume_writing(self) -> None:
        self.is_full = False
        asyncio.get_running_loop().call_soon(self._act)

    def send(self, pieces: list[bytes]) -> None:
        if self.transport and not self.transport.is_closing():
            self.transport.write(b"".join(pieces))
        pieces.clear()

    def pause(self, paused: bool) -> None:
        if paused != self.is_paused and self.transport and not self.transport.is_closing():
            self.is_paused = paused
            (self.transport.pause_reading if paused else self.transport.resume_reading)()


class Connection:
    def __init__(self, host: Callable[[End], Host]) -> None:
        """`host` is given the end that it is to connect to the server."""
        self.server = End(lambda data: self.session.from_server(data), lambda: self.session.lose_server(), self.act)
        self.host = host(self.server)
        self.session: Session = Session(self.host)
        self.client = End(self.session.from_client, self.session.lose_client, self.act)
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._errand: asyncio.Task[None] | None = None

    def act(self) -> None:
        session, channel, client, server = self.session, self.session.channel, self.client, self.server
        if self.ended.done():
            return
        if session.to_server:
            server.send(session.to_server)
        if session.to_client:
            client.send(session.to_client)
        if session.errand and not self._errand:
            self._errand = asyncio.create_task(self._run(session.errand))
        if server.transport and (session.ended or channel.server_gone):
            server.transport.abort()
        if session.ended:
            self.ended.set_result(None)
            if client.transport:
                client.transport.close()
                asyncio.get_running_loop().call_later(_LAST_WORDS_S, self.hang_up)
            return
        client.pause(server.is_full or client.is_full or channel.inbox.is_full)
        server.pause(client.is_full and not channel.committing)

    def leave_if_deposed(self) -> None:
        """A server that was replaced for its silence may never send what it owes."""
        if self.server.transport and self.session.channel.backend.due and self.host.is_deposed():
            self.server.transport.abort()

    def hang_up(self) -> None:
        if self.client.transport:
            self.client.transport.abort()

    async def _run(self, errand: Errand) -> None:
        result, failure = None, None
        try:
            result = await errand()
        except Exception as error:
            failure = error
        self._errand = None
        self.session.resume(result, failure)
        self.act()
