"""Passes a client's requests on, and stops at each that would commit.

There it asks the server whether the transaction has written. If so the guard commits it, and the client hears nothing
of the commit until the guard has returned. At a site that does not write, it also asks which locks each query took.
"""

from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial

from siteswitch.adoption.connections.statements import (
    COMMITS,
    ENDINGS,
    NEED_A_BLOCK,
    ORDINARY,
    Part,
    Verb,
    parts_of,
    verb_of,
)
from siteswitch.frontends.gateway.sql import wire
from siteswitch.frontends.gateway.sql.backend import Client
from siteswitch.frontends.gateway.sql.channel import Channel, outside
from siteswitch.frontends.gateway.sql.host import Host
from siteswitch.frontends.gateway.sql.transaction import SYNC, Transaction, own
from siteswitch.frontends.gateway.sql.wire import NAME_BYTES, Fatal, ServerError
from siteswitch.guard.errors import InvalidRequest, Refused, WrongSite

_SIMPLE = b"siteswitch_query"
_BEFORE_SIMPLE = (wire.close_statement(b""), wire.close_statement(_SIMPLE))
_RUN_SIMPLE = (wire.bind(b"", _SIMPLE), wire.describe(b""), wire.execute(b""))
_OWN_COMMIT = own(b"COMMIT")
_COMMITTED = wire.message(wire.COMPLETE, b"COMMIT\0")
_ALREADY_IN_A_BLOCK = b"25001"
_IS_WRITABLE = "SELECT WHERE NOT pg_catalog.current_setting('transaction_read_only')::boolean"
_MAX_NAMES = 4096
_MAX_STATEMENTS = 50_000
"""In one query. Every other session waits while they are scanned, and so does the renewal of the lease."""
_UNSURE_OF_QUOTING = (
    "The gateway cannot split this query, since client_encoding or standard_conforming_strings may have just changed. "
    "Send its statements one at a time."
)


class _Verbs(dict[bytes, Verb]):
    """Of statements or portals, by name, unless it is `OTHER`. SQL can drop them unseen, so the oldest give way."""

    def of(self, name: bytes) -> Verb:
        return self.get(name[:NAME_BYTES], Verb.OTHER)

    def note(self, name: bytes, verb: Verb) -> Callable[[], None] | None:
        """Returns what undoes that."""
        if (before := self.of(name)) is verb:
            return None
        self._set(name[:NAME_BYTES], verb)
        return partial(self._set, name[:NAME_BYTES], before)

    def _set(self, name: bytes, verb: Verb) -> None:
        self.pop(name, None)
        if verb is not Verb.OTHER:
            self[name] = verb
        if len(self) > _MAX_NAMES:
            del self[next(iter(self))]


class Requests:
    def __init__(self, channel: Channel, host: Host) -> None:
        self._channel, self._backend, self._host = channel, channel.backend, host
        self._transaction = Transaction(channel)
        self._statements, self._portals = _Verbs(), _Verbs()
        self._begun = False
        """The server has had a request since it was last ready."""
        self._executed = False
        """And has run a statement that a Sync would commit, unless it is in a block."""
        self._may_have_committed = False
        """A routine has run outside a block."""
        self._unreported = False
        """It may have changed a setting, of which it tells only when it is next ready."""

    async def serve(self) -> None:
        channel, backend = self._channel, self._backend
        await self._ready()
        while True:
            request = await channel.request()
            kind = request[0]
            if kind == wire.SYNC:
                await self._sync()
            elif kind == wire.FLUSH:
                await channel.replies()
                if not channel.inbox.buffer.startswith(SYNC):  # A success that has been sent cannot be retracted.
                    await self._vet_locks(amid_requests=True)
                    backend.release()
            elif not backend.skipping and kind not in (wire.COPY_DATA, wire.COPY_DONE, wire.COPY_FAIL):
                if not (self._begun or backend.in_block or self._host.writable()):
                    await outside(self._host.await_opening)  # A transaction that began sooner could not write.
                    if self._host.drafts:
                        await self._transaction.mark_as_migration()
                self._begun = True
                await self._pass(request)

    async def _pass(self, request: bytes) -> None:
        kind, undo = request[0], None
        if kind == wire.EXECUTE:
            return await self._execute(request)
        if kind in (wire.QUERY, wire.CALL):
            return await self._run_to_ready(request)
        if kind == wire.BIND:
            portal, name = wire.strings(request, 2)
            await self._check(verb := self._statements.of(name))  # A portal takes its snapshot here.
            undo = self._portals.note(portal, verb)
        elif kind == wire.PARSE:
            name, sql = wire.strings(request, 2)
            await self._check(verb := verb_of(sql))  # The first query's Parse takes its transaction's snapshot.
            undo = self._statements.note(name, verb)
        elif kind == wire.DESCRIBE:
            [name] = wire.strings(request, 1)
            if name[:1] == b"S":  # One whose tables have changed is parsed again.
                await self._check(self._statements.of(name[1:]))
        elif kind == wire.CLOSE:
            [name] = wire.strings(request, 1)
            undo = (self._statements if name[:1] == b"S" else self._portals).note(name[1:], Verb.OTHER)
        self._backend.send(Client.AS_THEY_ARE, request, undo=undo)
        return await self._channel.pass_rest()

    async def _check(self, verb: Verb) -> None:
        """Before whatever can take a snapshot, since a transaction can outlive a lease. A COMMIT gets the guard's
        verdict instead."""
        if not self._host.may_read() and verb not in ENDINGS:
            await outside(self._host.expect_read)

    def _send(self, verb: Verb, sink: Client, *requests: bytes) -> None:
        self._backend.send(sink, *requests)
        if verb in (Verb.DEALLOCATE, Verb.ROUTINE, Verb.SIMPLE):
            self._transaction.has_probe = False

    def _is_standby(self) -> bool:
        """Or about to be. A migration is exempt, since its tool runs at both sites and takes its lock at each."""
        return not (self._host.writable() or self._host.drafts)

    async def _vet_locks(self, *, amid_requests: bool = False) -> None:
        """Before a query's result is released, and before its transaction ends."""
        backend = self._backend
        if not self._is_standby():
            return
        await self._channel.replies()
        if backend.has_queried and not backend.aborted:
            backend.has_queried = False
            try:
                await self._transaction.expect_no_locks(amid_requests=amid_requests)
            except ServerError as error:
                backend.retract()
                self._refuse(error.reply)

    async def _before_routine(self) -> None:
        """Only the writer lets one commit by itself, since no lock would be left to tell what it has done."""
        if self._backend.in_block or self._host.drafts:
            return
        if self._is_standby():
            await self._channel.replies()
            if not self._backend.skipping:
                await self._transaction.forbid_commits()
        else:
            self._may_have_committed = True

    async def _ready(self) -> None:
        self._backend.complete()
        self._backend.release()
        self._begun = self._executed = self._unreported = self._backend.has_queried = False
        self._may_have_committed &= self._backend.in_block
        self._transaction.hides_block = False
        self._backend.has_declared &= self._backend.in_block
        if not self._backend.in_block:
            self._portals.clear()
        self._backend.tell_ready()

    async def _execute(self, request: bytes) -> None:
        backend, [portal] = self._backend, wire.strings(request, 1)
        if len(request) != len(portal) + 10:
            raise Fatal("08P01", "An Execute message is malformed.")
        await self._check(verb := self._portals.of(portal))
        if verb is Verb.ROUTINE:
            await self._before_routine()
        if verb in COMMITS and (backend.in_block or (self._executed and verb is Verb.COMMIT)):
            committed = await self._guard([request, SYNC], portal=portal[:NAME_BYTES])
            if committed is not None:
                if committed:
                    backend.tell(_COMMITTED)
                backend.release()
                backend.skipping, self._begun, self._executed = not committed, False, False
                self._transaction.hides_block = False
                return
        self._send(verb, Client.AS_THEY_ARE, request)
        self._executed = self._unreported = True
        if verb is Verb.OTHER:
            return
        backend.in_block |= verb is Verb.BEGIN
        if verb in (Verb.COPY, Verb.COMMIT, Verb.ROLLBACK):
            await self._channel.replies()
            if not backend.skipping and backend.tag in (b"COMMIT", b"ROLLBACK"):
                backend.in_block = self._executed = self._transaction.hides_block = False

    async def _sync(self) -> None:
        backend = self._backend
        if backend.committed and not (self._begun or backend.skipping):
            return await self._ready()  # The commit had its own Sync, and its success must not depend on another.
        if self._executed and not backend.in_block:
            await self._vet_locks(amid_requests=True)
        is_hidden = self._transaction.hides_block and not backend.in_block  # A BEGIN would have made it the client's.
        if backend.in_block or not self._executed or await self._guard(_OWN_COMMIT, implicit=True) is None:
            await self._end_unguarded([SYNC])
            if is_hidden and backend.in_block and not backend.aborted:
                await self._end_unguarded(_OWN_COMMIT)
            if is_hidden:
                await self._transaction.roll_back()
        return await self._answer()

    async def _answer(self) -> None:
        await self._vet_locks()
        await self._ready()

    async def _run_to_ready(self, request: bytes) -> None:
        """A simple query or a function call."""
        backend = self._backend
        if backend.due:
            await self._channel.replies()
            if backend.skipping:
                return None
        if self._executed and not backend.in_block:  # Whether the server would commit here depends on its version.
            raise Fatal("0A000", "Outside a transaction block, a Sync must come between an Execute and a Query.")
        if request[0] == wire.CALL:
            await self._check(Verb.OTHER)
            return await self._pass_whole(Verb.OTHER, request)
        if request.find(0, 5) != len(request) - 1:
            raise Fatal("08P01", "A Query message is malformed.")
        try:
            parts = parts_of(sql := request[5:-1], backend.dialect, _MAX_STATEMENTS)
        except InvalidRequest as error:
            raise Fatal("54000", str(error)) from error
        verb = parts[0].verb
        self._statements.pop(b"", None)
        self._portals.pop(b"", None)
        if len(parts) > 1 or verb in COMMITS or (verb is Verb.SIMPLE and not backend.in_block):
            await self._run_parts(sql, parts)
            return await self._answer()
        await self._check(verb)
        if backend.in_block or verb not in ORDINARY:
            return await self._pass_whole(verb, request)
        if verb is Verb.ROUTINE:
            await self._before_routine()
        # As an extended query it stays uncommitted until the Sync. A BEGIN would do that too, but break VACUUM.
        self._send(verb, Client.AS_SIMPLE, *_BEFORE_SIMPLE, wire.parse(_SIMPLE, sql), *_RUN_SIMPLE)
        if verb is Verb.COPY:
            await self._channel.replies()
        self._executed = True
        return await self._sync()

    async def _pass_whole(self, verb: Verb, request: bytes) -> None:
        self._send(verb, Client.AS_THEY_ARE, request)
        await self._channel.pass_rest()
        await self._channel.replies()
        await self._answer()

    async def _run_parts(self, sql: bytes, parts: list[Part]) -> None:
        """A hidden block stands for the implicit one in which the server runs a string of statements."""
        backend, dialect, hidden, counted = self._backend, self._backend.dialect, False, 0
        for verb, start, end in parts:
            text, in_doubt = sql[start:end], backend.dialect != dialect or (self._unreported and len(parts) > 1)
            if in_doubt and (b"\\" in text or not text.isascii()):
                raise Fatal("0A000", _UNSURE_OF_QUOTING)
            await self._check(verb)
            backend.complete()
            backend.offset += len(sql[counted:start].decode(errors="replace"))
            request, counted = wire.query(text), start
            if verb in ORDINARY and not backend.in_block:
                await self._transaction.fetch("BEGIN")
                hidden = True
            if hidden and verb in NEED_A_BLOCK:  # The server refuses it, in its own words, once there is none.
                await self._transaction.roll_back()
            await self._run_part(verb, request, hidden=hidden)
            await self._vet_locks()
            hidden = hidden and backend.in_block and (verb is not Verb.BEGIN or backend.failed)
            if backend.failed:
                break
        if hidden and backend.failed:
            await self._transaction.roll_back()
        elif hidden and await self._guard(_OWN_COMMIT) is None:
            await self._end_unguarded(_OWN_COMMIT)
            await self._transaction.roll_back()  # A cancel may have stopped the COMMIT before it ran.

    async def _run_part(self, verb: Verb, request: bytes, *, hidden: bool) -> None:
        backend = self._backend
        if verb in COMMITS and backend.in_block and (committed := await self._guard([request])) is not None:
            if committed:
                backend.tell(_COMMITTED)
                backend.release()
        elif hidden and verb is Verb.BEGIN:
            replies: list[bytes] = []
            backend.send(replies, request)
            await self._channel.replies()
            for reply in replies:
                if reply[0] != wire.NOTICE or wire.fields(reply)[b"C"] != _ALREADY_IN_A_BLOCK:
                    backend.tell(reply)
        else:
            self._send(verb, Client.AS_SIMPLE, request)
            await self._channel.replies()

    async def _end_unguarded(self, requests: Sequence[bytes]) -> None:
        try:
            await self._transaction.run(requests)
        except ServerError as error:
            self._refuse(error.reply)

    async def _guard(
        self, commit: Sequence[bytes], *, portal: bytes | None = None, implicit: bool = False
    ) -> bool | None:
        """Whether the guard committed the transaction. If not, it is rolled back and the client has been told why.

        None if the guard is not needed, and `commit` has not been sent.
        """
        backend, transaction = self._backend, self._transaction
        if backend.aborted:
            await self._channel.replies()  # A ROLLBACK TO may be on its way.
        try:
            has_written = not backend.aborted and await transaction.has_written()
            if self._may_have_committed:
                self._may_have_committed = False
                with suppress(Refused) if backend.aborted else nullcontext():  # It may have failed after its commit.
                    await outside(self._host.announce_sequences)
            has_cursor = backend.has_declared and not backend.aborted  # Its query may run inside the commit.
            if not (has_written or has_cursor) or (implicit and backend.in_block):
                return None
            if portal is not None and await transaction.verb_in(portal) not in COMMITS:
                return None
            self._channel.committing, transaction.commit_with = True, commit
            await transaction.hand_over()
            was_writable = has_cursor and await transaction.fetch(_IS_WRITABLE)
            await self._host.commit(transaction)
            backend.has_declared = False
            if was_writable and backend.in_block:  # AND CHAIN would keep the READ ONLY that the guard may have set.
                await transaction.fetch("SET TRANSACTION READ WRITE")
        except (Refused, ServerError) as error:
            await transaction.roll_back()
            if implicit:
                backend.retract()
            self._refuse(error.reply if isinstance(error, ServerError) else wire.error(self._code(error), str(error)))
            return False
        finally:
            self._channel.committing = False
        backend.committed = True
        return True

    def _refuse(self, reply: bytes) -> None:
        self._backend.completion, self._backend.failed = b"", True
        self._backend.tell(reply)

    def _code(self, refusal: Refused) -> str:
        if isinstance(refusal, WrongSite):
            return "25006"
        if isinstance(refusal, InvalidRequest):
            return "0A000"
        return "40001" if self._host.writable() else "57P03"  # Many clients retry the first at once.
