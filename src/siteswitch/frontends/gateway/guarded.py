"""Joins a session to the guard, and to the very server that the guard checks."""

import asyncio
import logging
from contextlib import nullcontext, suppress
from functools import partial

from siteswitch.adoption.connections import transactions
from siteswitch.frontends.gateway import database
from siteswitch.frontends.gateway.connection import End
from siteswitch.frontends.gateway.listener import Listener
from siteswitch.frontends.gateway.sql.channel import outside
from siteswitch.frontends.gateway.sql.transaction import IS_COMMITTING, Transaction
from siteswitch.guard import Guard, GuardError, Unavailable
from siteswitch.guard.counting import counted
from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres.database import Database

log = logging.getLogger(__name__)

_CANCELLING_S = 5.0


class Guarded:
    """A session's `Host`."""

    drafts = False

    def __init__(self, guard: Guard, primary: Database, listener: Listener, server: End) -> None:
        self._guard, self._primary, self._listener, self._server = guard, primary, listener, server
        self._url = primary.url
        self._checked = ""
        """This session's server. Until it has logged in, that is taken to be the one that the guard had checked."""
        self.database, self.encrypted = database.name_in(primary.url), listener.tls is not None

    async def connect(self) -> None:
        with suppress(Unavailable) if self.drafts else nullcontext():
            await self._guard.view()  # It finds the primary, too.
        self._url, self._checked = self._primary.url, self._guard.server
        try:
            await database.connect(self._url, lambda: self._server)
        except OSError as error:
            log.warning("cannot connect to %s: %r", self._primary.name, error)
            raise Unavailable("This site's database does not answer.") from error

    def note_server(self, server: str) -> None:
        self._checked = self._checked and server

    async def cancel(self, packet: bytes) -> None:
        """A client may wait for the server to hang up, so that the cancel cannot hit its next statement."""
        closed = asyncio.Event()
        with suppress(OSError, StoreError):
            transport = await database.connect(self._url, lambda: End(lambda _: None, closed.set, lambda: None))
            try:
                if not await self._names_a_commit(packet):
                    transport.write(packet)
                    await asyncio.wait_for(closed.wait(), _CANCELLING_S)
            finally:
                transport.abort()

    async def _names_a_commit(self, cancel: bytes) -> bool:
        """The session may be another worker's, or another gateway's behind the same address."""
        if named := self._listener.named_by(cancel):
            return named.session.channel.committing
        # A cancel needs no login, so those that name no session here take one of the guard's connections in all.
        async with asyncio.timeout(_CANCELLING_S), self._listener.asking_of_commits:
            return bool(await self._primary.value(IS_COMMITTING, int.from_bytes(cancel[8:12], signed=True)))

    def _is_at_the_primary(self) -> bool:
        """A deposed primary still answers, and its successor may have the same address."""
        return self._url == self._primary.url and self._checked == self._guard.server

    def is_deposed(self) -> bool:
        return bool(self._checked) and not self._is_at_the_primary()

    def may_read(self) -> bool:
        return self._guard.may_read() and self._guard.is_sure_of_its_role() and self._is_at_the_primary()

    async def expect_read(self) -> None:
        await self._guard.expect_role()
        await self._guard.view()
        if not self._is_at_the_primary():
            raise Unavailable("This site's database has a new primary. Connect again.")

    def writable(self) -> bool:
        return self._guard.writable()

    async def await_opening(self) -> None:
        if self._guard.readable():
            with suppress(GuardError):
                await self._guard.expect_write()

    async def announce_sequences(self) -> None:
        await self._guard.transactions.announce_numbers(None)

    async def commit(self, transaction: Transaction) -> None:
        with counted("commit"):
            journal = self._guard.transactions
            await transactions.commit(transaction, lambda step: outside(partial(step, journal)), migration=self.drafts)
