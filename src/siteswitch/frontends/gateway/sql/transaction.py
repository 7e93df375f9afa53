"""The gateway's own statements, inside the client's transaction.

They have names, so that the client's unnamed statement and portal outlive them.
"""

import re
from collections.abc import Callable, Sequence
from typing import Any

from siteswitch.adoption.connections.locks import NO_ADVISORY_LOCKS, must_end
from siteswitch.adoption.connections.statements import Verb, verb_of
from siteswitch.adoption.connections.transactions import Driver
from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.channel import Channel
from siteswitch.frontends.gateway.sql.wire import Fatal, ServerError

_OWN, _PROBE = b"siteswitch", b"siteswitch_probe"
_HAS_WRITTEN = b"""SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
    OR pg_catalog.current_setting('siteswitch.placings', true) OPERATOR(pg_catalog.<>) ''"""
_PREPARE_PROBE = (wire.close_portal(_OWN), wire.close_statement(_PROBE), wire.parse(_PROBE, _HAS_WRITTEN))
_RUN_PROBE = (wire.bind(_OWN, _PROBE), wire.execute(_OWN), wire.close_portal(_OWN))
_CLOSE = (wire.close_portal(_OWN), wire.close_statement(_OWN))
_DECODERS: dict[int, Callable[[bytes], object]] = {16: b"\1".__eq__, 17: bytes, 25: bytes.decode}
"""For boolean, bytea and text."""
_IMPLICIT_BLOCKS_FROM = 18
_MARK_AS_COMMITTING = "SELECT FROM pg_catalog.pg_try_advisory_xact_lock_shared(21335, -50)"
IS_COMMITTING = """SELECT EXISTS (SELECT FROM pg_catalog.pg_locks
    WHERE (pid, locktype, classid, objid, objsubid) = ($1, 'advisory', 21335, (-50)::oid, 2))"""
"""How any other gateway or worker can tell, given the backend's process id."""
SYNC = wire.message(wire.SYNC)


def own(sql: bytes, *values: bytes) -> tuple[bytes, ...]:
    """It ends with a Sync, since only then does the server time an idle transaction, and so a frozen gateway."""
    run = (wire.parse(_OWN, sql), wire.bind(_OWN, _OWN, values, binary_rows=True), wire.describe(_OWN))
    return (*_CLOSE, *run, wire.execute(_OWN), *_CLOSE, SYNC)


class Transaction(Driver):
    """Whichever the session has open."""

    def __init__(self, channel: Channel) -> None:
        super().__init__()
        self._channel, self._backend = channel, channel.backend
        self.has_probe = self._stays_open = False
        self.hides_block = False
        """The server has a block open that the client did not begin. See `forbid_commits`."""
        self.commit_with: Sequence[bytes] = ()
        """What to send when the guard says COMMIT."""

    async def has_written(self) -> bool:
        """Or has tried to. False if one of the client's own requests fails first."""
        backend = self._backend
        probed: list[bytes] = []
        if not self.has_probe:
            backend.send(probed, *_PREPARE_PROBE)
        backend.send(probed, *_RUN_PROBE)
        await self._channel.replies()
        self.has_probe = not backend.skipping
        if probed and probed[-1][0] == wire.ERROR:
            raise ServerError(probed[-1])
        return self.has_probe and backend.tag == b"SELECT 1"

    async def expect_no_locks(self, *, amid_requests: bool) -> None:
        """At a site that does not write. Amid the client's requests it sends no Sync, which could commit them."""
        self._stays_open = amid_requests
        try:
            if await must_end(self):
                raise Fatal("25006", NO_ADVISORY_LOCKS)
        finally:
            self._stays_open = False

    async def forbid_commits(self) -> None:
        """From PostgreSQL 18 on, what follows another statement with no Sync between them is in an implicit block.
        An older server needs a real one, which stands for the implicit transaction until the client's Sync."""
        backend = self._backend
        if int(re.split(rb"\D", backend.settings[b"server_version"])[0]) >= _IMPLICIT_BLOCKS_FROM:
            await self.run(own(b"SELECT")[:-1])
        elif not self.hides_block:
            await self.run(own(b"BEGIN")[:-1])
            self.hides_block, backend.in_block = True, False

    async def mark_as_migration(self) -> None:
        """Between transactions, so that `place` waits for the next. The client may have freed the session's locks."""
        await self.fetch("SELECT FROM pg_catalog.pg_try_advisory_lock_shared(21337, pg_catalog.pg_backend_pid())")

    async def verb_in(self, portal: bytes) -> Verb:
        """The server's word for it. SQL can drop a statement or a portal, and give its name to another."""
        sql = b"""SELECT pg_catalog.textsend(statement) FROM pg_catalog.pg_cursors
                  WHERE name OPERATOR(pg_catalog.=) $1"""
        rows = _rows(await self.run(own(sql, portal)[:-1]))
        return verb_of(rows[0][0]) if rows else Verb.OTHER

    async def hand_over(self) -> None:
        """Ready it for the guard's statements."""
        if not (self._backend.in_block or self.hides_block):
            await self.fetch("BEGIN")
        await self.fetch(_MARK_AS_COMMITTING)
        if self._backend.dialect.encoding != b"UTF8" or self.commit_with[0][0] == wire.EXECUTE:
            # The server tells of a new encoding only at a Sync, and none need come before an Execute.
            await self.fetch("SET LOCAL client_encoding = 'UTF8'")

    async def roll_back(self) -> None:
        """After an error or inside a block. Anywhere else a Sync would commit."""
        if self._backend.skipping:
            await self.run([SYNC])
        if self._backend.in_block:
            await self.fetch("ROLLBACK")

    async def run(self, requests: Sequence[bytes]) -> list[bytes]:
        replies: list[bytes] = []
        if self._channel.server_gone:
            raise ConnectionError
        self._backend.send(replies, *requests)
        await self._channel.replies()
        for reply in replies:
            if reply[0] == wire.NOTICE:  # The application's deferred triggers run inside the guard's statements.
                self.notice_sources.append(wire.fields(reply).get(b"F", b"").decode())
                self._backend.tell(reply)
            elif reply[0] == wire.ERROR:
                raise ServerError(reply)
        return replies

    async def fetch(self, sql: str, *numbers: int) -> Sequence[Any]:
        self.notice_sources.clear()
        if sql != "COMMIT":
            requests = own(sql.encode(), *(b"%d" % number for number in numbers))
            return _rows(await self.run(requests[:-1] if self._stays_open else requests))
        await self.run(self.commit_with)
        if self._backend.tag != b"COMMIT":
            raise ConnectionError(f"The server answered a COMMIT with {self._backend.tag!r}.")
        return []

    def is_closed(self) -> bool:
        return self._channel.server_gone

    def is_in_transaction(self) -> bool:
        return self._backend.in_block

    def terminate(self) -> None:
        self._channel.server_gone = True


def _rows(replies: list[bytes]) -> list[list[Any]]:
    types = next((wire.column_types(reply) for reply in replies if reply[0] == wire.COLUMNS), [])
    return [
        [None if value is None else _DECODERS[of](value) for of, value in zip(types, wire.values(reply), strict=True)]
        for reply in replies
        if reply[0] == wire.ROW
    ]
