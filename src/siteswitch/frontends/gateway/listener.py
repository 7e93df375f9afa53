"""Accepts PostgreSQL's clients, agrees on TLS with each, and gives it a session."""

import asyncio
import logging
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from siteswitch.frontends.gateway.connection import Connection, End
from siteswitch.frontends.gateway.database import ASK_FOR_TLS
from siteswitch.frontends.gateway.logins import Logins
from siteswitch.frontends.gateway.sql.host import Host
from siteswitch.frontends.gateway.sql.login import CANCEL_CODE
from siteswitch.frontends.gateway.sql.wire import Fatal
from siteswitch.frontends.gateway.workers import Workers
from siteswitch.guard.guard import CLOSING_S
from siteswitch.protocol.ways_in import WaysIn
from siteswitch.runtime import clock
from siteswitch.runtime.keepalive import keep_alive
from siteswitch.runtime.retry import repeat
from siteswitch.runtime.tasks import Tasks

log = logging.getLogger(__name__)

_ASK_FOR_GSSAPI = struct.pack("!ihh", 8, 1234, 5680)
_LOGIN_S = 30.0
_STOPPING_S = 5.0
_LOOK_S = 0.5


class Listener:
    def __init__(
        self,
        listening: socket.socket | None,
        tls: ssl.SSLContext | None,
        host: Callable[["Listener", End], Host],
        workers: Workers | None = None,
    ) -> None:
        """With `tls`, no client may log in without it. Of several `workers`, only the first is `listening`."""
        self.workers = workers
        self.tls, self._listening, self._host = tls, listening, partial(host, self)
        self.connections: dict[Connection, float] = {}
        """Each with when it was made."""
        self.asking_of_commits = asyncio.Lock()
        self._logins = Logins()
        self._tasks = Tasks()
        self._accepting = self._tasks.spawn(self._accept())
        if workers:
            workers.receive(lambda link: self._tasks.spawn(self._welcome(link)))
        self._tasks.spawn(repeat("leaving a deposed primary", self._leave_deposed, _LOOK_S))

    async def _leave_deposed(self) -> None:
        for connection in self.connections:
            connection.leave_if_deposed()

    def ways_in(self) -> WaysIn:
        for connection, made_at in self.connections.items():
            self._note_login(connection, made_at)
        return self._logins.ways_in()

    def _note_login(self, connection: Connection, made_at: float) -> None:
        """Only the server's word counts, which it gives once it has let the client in."""
        if role := connection.session.channel.backend.settings.get(b"session_authorization"):
            self._logins.note(role.decode(errors="replace"), made_at)

    def named_by(self, cancel: bytes) -> Connection | None:
        return next((one for one in self.connections if one.session.cancel_key == cancel[8:]), None)

    async def close(self) -> None:
        """Statements get a moment to end, and commits as long as the guard would give them."""
        self._tasks.cancel()
        if self.workers:
            self.workers.stop_receiving()
        await asyncio.wait([self._accepting])
        if self._listening:
            self._listening.close()
        for connection in self.connections:
            connection.session.stop()
            connection.act()
        for seconds in (_STOPPING_S, CLOSING_S):
            if self.connections:
                await asyncio.wait([connection.ended for connection in self.connections], timeout=seconds)
            for connection in self.connections:
                if not connection.session.channel.committing:
                    connection.hang_up()

    async def _accept(self) -> None:
        while self._listening:
            self._listening.setblocking(False)
            try:
                link, _ = await asyncio.get_running_loop().sock_accept(self._listening)
            except OSError as error:
                log.warning("cannot accept a client: %s", error)
                await asyncio.sleep(0.1)
            else:
                if not (self.workers and self.workers.deal(link)):
                    self._tasks.spawn(self._welcome(link))

    async def _welcome(self, link: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with link, suppress(OSError):
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            async with asyncio.timeout(_LOGIN_S):
                head = await self._negotiate(link)
                connection = Connection(self._host)
                connection.session.from_client(head)
                secured: dict[str, Any] = {} if head else {"ssl": self.tls}
                transport, _ = await loop.connect_accepted_socket(lambda: connection.client, link.dup(), **secured)
            self.connections[connection] = clock.now()
            deadline = loop.call_later(_LOGIN_S, _expect_login, connection)
            connection.ended.add_done_callback(lambda _: deadline.cancel())
            connection.ended.add_done_callback(lambda _: self._note_login(connection, self.connections.pop(connection)))
            if not transport.is_closing():
                keep_alive(transport)

    async def _negotiate(self, link: socket.socket) -> bytes:
        """Returns the beginning of the first packet, or nothing if TLS follows.

        It never reads ahead, so no byte that was sent in clear can pass for part of an encrypted session.
        """
        loop = asyncio.get_running_loop()
        for _ in range(3):
            head = b""
            while len(head) < len(ASK_FOR_TLS):
                if not (more := await loop.sock_recv(link, len(ASK_FOR_TLS) - len(head))):
                    raise ConnectionError
                head += more
            if head == ASK_FOR_TLS and self.tls:
                await loop.sock_sendall(link, b"S")
                return b""
            if head in (ASK_FOR_TLS, _ASK_FOR_GSSAPI):
                await loop.sock_sendall(link, b"N")
            elif not self.tls or head[4:] == CANCEL_CODE:  # Most drivers cancel in clear.
                return head
            else:
                await loop.sock_sendall(link, Fatal("28000", "This gateway needs TLS. Set `sslmode`.").reply)
                await loop.sock_recv(link, 1 << 16)  # To close with that unread would reset the connection.
                break
        raise ConnectionError


def _expect_login(connection: Connection) -> None:
    if connection.session.cancel_key is None:
        connection.hang_up()
