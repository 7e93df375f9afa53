"""Commits the application's own transaction, on its own connection. `carrying` has the steps.

They are written once. For a blocking connection they run on the caller's thread, where no `await` ever suspends.
"""

import inspect
import json
import secrets
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, ClassVar, NamedTuple, TypeVar

from siteswitch.adoption.connections.carrying import OnLoop, Row, Transactions, carry
from siteswitch.adoption.connections.proofs import Proofs
from siteswitch.adoption.connections.views import View
from siteswitch.guard import arguments
from siteswitch.guard.errors import InvalidRequest, OutcomeUnknown, Unavailable
from siteswitch.protocol.adoptions import LOOSE, Numbers
from siteswitch.protocol.journal import Placement
from siteswitch.protocol.transactions import (
    MAX_BYTES,
    MAX_NAMES_BYTES,
    MAX_ROW_NAME_BYTES,
    MAX_ROWS,
    TABLE,
    WRITING_LEVELS,
    table_of,
)
from siteswitch.protocol.versions import Version
from siteswitch.stores.base import SERVER_SQL, Floors

R = TypeVar("R")

_TEXT = 25
"""The number of PostgreSQL's type."""
_LEVELS = ("read committed", "repeatable read", "serializable")
_LOCK_MODES = (
    *("access share", "row share", "row exclusive", "share update exclusive"),
    *("share", "share row exclusive", "exclusive", "access exclusive"),
)
_DEPOSED = "This connection does not lead to this site's primary. Connect again."
_AWAIT_REPLICA = """SELECT set_config('synchronous_commit', 'on', true) AS a,
                           set_config('client_min_messages', 'warning', true) AS b,
                           pg_logical_emit_message(true, 'siteswitch', '')::text AS c"""
"""Has the commit wait until the replica holds all that the transaction saw, as `make_durable` in sql/locks.sql does."""


@dataclass
class Transaction:
    version: Version = 0
    """Once it has committed, the highest version that it gave a row. 0 if it changed no adopted row."""


class Driver(ABC):
    """What `commit` needs of a connection that is neither asyncpg's nor psycopg's. The methods are as in asyncpg."""

    def __init__(self) -> None:
        self.notice_sources: list[str] = []
        """The server's source file for each warning of the latest `fetch`."""

    @abstractmethod
    async def fetch(self, sql: str, *numbers: int) -> Sequence[Any]: ...

    @abstractmethod
    def is_closed(self) -> bool: ...

    @abstractmethod
    def is_in_transaction(self) -> bool: ...

    @abstractmethod
    def terminate(self) -> None: ...


async def query(connection: Any, sql: str, *numbers: int) -> Sequence[Any]:
    """On a connection of asyncpg, or of psycopg, async or not. Each number goes in place of a `{}`."""
    if hasattr(connection, "fetch"):
        rows: Sequence[Any] = await connection.fetch(sql.format(*(f"${n + 1}" for n in range(len(numbers)))), *numbers)
        return rows
    cursor = await _done(connection.execute(sql.format(*numbers), prepare=False))
    if not cursor.description:
        return []
    rows = [tuple(row.values()) if isinstance(row, dict) else row for row in await _done(cursor.fetchall())]
    if connection.info.parameter_status("client_encoding") != "SQL_ASCII":
        return rows
    texts = [column.type_code == _TEXT for column in cursor.description]  # With no encoding, psycopg gives it as bytes.
    return [[v.decode() if text and v is not None else v for v, text in zip(row, texts, strict=True)] for row in rows]


@contextmanager
def _notices(connection: Any) -> Iterator[list[str]]:
    """The server's source file for each warning that it sends meanwhile."""
    if isinstance(connection, Driver):
        yield connection.notice_sources
        return
    sources: list[str] = []
    is_asyncpg = hasattr(connection, "fetch")

    def listen(*heard: Any) -> None:
        sources.append(heard[1].server_source_filename if is_asyncpg else heard[0].source_file)

    (connection.add_log_listener if is_asyncpg else connection.add_notice_handler)(listen)
    try:
        yield sources
    finally:
        with suppress(Exception):  # A pool has taken back a connection that failed.
            (connection.remove_log_listener if is_asyncpg else connection.remove_notice_handler)(listen)


async def _done(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


def blocking(steps: Coroutine[Any, Any, R]) -> R:
    try:
        steps.send(None)
    except StopIteration as end:
        result: R = end.value
        return result
    steps.close()
    raise TypeError("The blocking guard needs a blocking connection.")


async def server_of(connection: Any) -> str:
    return str((await query(connection, f"SELECT {SERVER_SQL}"))[0][0])


async def expect_server(connection: Any, checked: str) -> None:
    """A deposed primary still answers. Its connection is closed, so that no pool keeps it."""
    if await server_of(connection) != checked:
        break_off(connection)
        raise Unavailable(_DEPOSED)


def expect_no_tables(view: View) -> None:
    """For a read check that was shown no connection, and so cannot tell whether a deposed primary will answer."""
    if any(kind.startswith(TABLE) for kind in view.tokens):
        raise InvalidRequest("Pass `expect_read` the connection that will read, or read in a `transaction`.")


async def begin(connection: Any) -> None:
    """At the level that the connection's own transactions have."""
    if getattr(connection, "autocommit", True):
        level = getattr(connection, "isolation_level", None)  # Only psycopg has one beside the session's default.
        await query(connection, f"BEGIN ISOLATION LEVEL {level.name.replace('_', ' ')}" if level else "BEGIN")
    else:  # It makes psycopg begin now. Otherwise a block of psycopg's own inside would be the outermost, and commit.
        await query(connection, "SHOW transaction_isolation")


def _in_transaction(connection: Any) -> bool:
    if hasattr(connection, "fetch"):
        return not connection.is_closed() and bool(connection.is_in_transaction())
    return bool(connection.info.transaction_status.name != "IDLE")


def break_off(connection: Any) -> None:
    """For a transaction that could not be ended. The next block would take it for a caller's, and never commit.

    It awaits nothing, since anyio cancels every `await` in a scope that has been cancelled.
    """
    with suppress(Exception):
        (connection.terminate if hasattr(connection, "fetch") else connection.pgconn.finish)()


async def roll_back(connection: Any, savepoint: str = "") -> bool:
    """False if that has failed, and the connection is closed."""
    try:
        await query(connection, f"ROLLBACK TO {savepoint}" if savepoint else "ROLLBACK")
        if savepoint:
            await query(connection, f"RELEASE {savepoint}")
    except BaseException as error:
        break_off(connection)
        if not isinstance(error, Exception):
            raise
        return False
    return True


def _first_statements(isolation: str | None, locks: Mapping[str, str] | None) -> list[str]:
    """Those that must come before a transaction's first query, which takes its snapshot."""

    def one_of(name: str, value: object, allowed: Sequence[str]) -> str:
        if not isinstance(value, str) or value.lower() not in allowed:
            raise InvalidRequest(f"{name} must be one of: {', '.join(allowed)}.")
        return value.upper()

    statements = []
    if isolation is not None:
        statements.append(f"SET TRANSACTION ISOLATION LEVEL {one_of('`isolation`', isolation, _LEVELS)}")
    if not isinstance(locks, Mapping | None):
        raise InvalidRequest("`locks` must map the names of tables to modes.")
    for table, mode in (locks or {}).items():
        arguments.expect("locks", table, str)
        quoted = ".".join('"' + part.replace('"', '""') + '"' for part in table.split("."))
        escaped = quoted.replace("{", "{{").replace("}", "}}")  # See `query`.
        statements.append(f"LOCK TABLE {escaped} IN {one_of('The mode of a lock', mode, _LOCK_MODES)} MODE")
    return statements


class Block:
    """One `with guard.transaction(...)`. Inside another block, or after a BEGIN, it is a savepoint, as in psycopg."""

    _open: ClassVar[dict[int, "Block"]] = {}
    """The outermost, by its connection's id."""

    def __init__(self, connection: Any, isolation: str | None, locks: Mapping[str, str] | None) -> None:
        self._first_statements = _first_statements(isolation, locks)
        self._connection, outer = connection, self._open.get(id(connection))
        begun = _in_transaction(connection)
        # Without autocommit any query begins a transaction, and only psycopg's count tells that from a block.
        self.commits = not (
            begun and (outer or getattr(connection, "autocommit", True) or connection._num_transactions)
        )
        self._savepoint = f"siteswitch_{secrets.token_hex(8)}" if begun else ""
        self.transaction: Transaction = outer.transaction if outer and not self.commits else Transaction()

    async def enter(self, check: Callable[[bool], Awaitable[str]]) -> None:
        """`check` is the read check. It is told whether to look afresh, and returns the server that has passed.

        It comes before the transaction's snapshot. The servers are compared inside the transaction, since only that
        binds a pooler to one of them.
        """
        for afresh in (False, True):
            checked = await check(afresh) if self.commits else ""
            if await self._begin(checked):
                self._open.setdefault(id(self._connection), self)
                return
        break_off(self._connection)
        raise Unavailable(_DEPOSED)

    async def _begin(self, checked: str) -> bool:
        """False if the connection leads to another server."""
        connection, begun = self._connection, False
        if self._savepoint:
            await query(connection, f"SAVEPOINT {self._savepoint}")
        try:
            if not self._savepoint:
                await begin(connection)
            for statement in self._first_statements:
                await query(connection, statement)
            begun = not checked or await server_of(connection) == checked
        finally:
            if not begun:  # The next block would take it for a caller's transaction, and never commit.
                await roll_back(connection, self._savepoint)
        return begun

    async def leave(self, *, failed: bool) -> None:
        """Unless it `failed`, one that `commits` is then ready for that."""
        if self._open.get(id(self._connection)) is self:
            del self._open[id(self._connection)]
        if failed:
            await roll_back(self._connection, self._savepoint)
        elif not self.commits:
            try:
                await query(self._connection, f"RELEASE {self._savepoint}")
            except BaseException:
                await roll_back(self._connection, self._savepoint)
                raise


async def commit(connection: Any, on_loop: OnLoop, *, migration: bool = False, sequel: str = "") -> Version:
    """Once it returns, no failover can undo what the transaction has changed."""
    try:
        changes = await _changes(connection, on_loop, migration)
        rows, wrote, tried, unverified, actor, deletes, proofs, numbers, holds_cursor = changes
        if deletes := deletes and not migration:
            await on_loop(Transactions.expect_delete)
        if numbers and not migration:
            await on_loop(lambda journal: journal.announce_numbers(numbers))
        if tried and not rows and not migration:  # That no row matched is an answer that only the writer can give.
            await on_loop(lambda journal: journal.await_earlier(deletes=deletes))
            await _expect_in_time(connection)
            await query(connection, _AWAIT_REPLICA)
        if (wrote or tried) and not rows and not migration:  # The triggers may have been lost, too.
            await on_loop(Transactions.expect_whole)
        if unverified:
            await on_loop(lambda journal: journal.announce(unverified))
        if holds_cursor and not migration:  # Its query runs inside the COMMIT, where nobody would see a `setval`.
            await query(connection, "SET CONSTRAINTS ALL IMMEDIATE")
            await query(connection, "SET TRANSACTION READ ONLY")
        if rows and sequel:
            await on_loop(lambda journal: journal.begin_sequel(sequel))
    except BaseException:
        await roll_back(connection)
        raise
    if rows:
        assert proofs
        return await carry(_Pending(connection, len(rows), proofs, migration), rows, on_loop, actor, deletes=deletes)
    _expect_replicated(await _send_commit(connection))
    return 0


async def _send_commit(connection: Any) -> list[str]:
    """Returns the sources of the server's warnings."""
    with _ending(connection), _notices(connection) as sources:
        await query(connection, "COMMIT")
    return sources


def _expect_replicated(warning_sources: list[str]) -> None:
    if "syncrep.c" in warning_sources:  # The wait for the replica was cancelled, which PostgreSQL reports as success.
        raise OutcomeUnknown("The transaction is committed on the primary, but its replica may lack it.")


@contextmanager
def _ending(connection: Any) -> Iterator[None]:
    try:
        yield
    except BaseException:
        with suppress(Exception):  # A pool has taken back a connection that failed.
            if _in_transaction(connection):
                break_off(connection)
        raise


@dataclass
class _Pending:
    connection: Any
    size: int
    proofs: Proofs
    migration: bool

    async def vet(self) -> Placement | None:
        # An error undoes the innermost savepoint. Were that the application's, its locks would be freed.
        await query(self.connection, "SAVEPOINT siteswitch_seal")
        [(backend, placings, is_partial)] = await query(self.connection, "SELECT * FROM siteswitch_tables.vet_rows()")
        return Placement(backend, int(placings), is_partial or self.migration) if backend else None

    async def expect_in_time(self) -> None:
        await _expect_in_time(self.connection)

    async def add(self, first: Version) -> bool:
        return await self._ask("add_revisions({}, {}, {})", first, self.size)

    async def seal(self, first: Version, floors: Floors, *, added: bool) -> bool:
        call = "seal_rows({}, {}, {}, {}, true, {})" if added else "seal_rows({}, {}, {}, {}, false, {})"
        return await self._ask(call, first, self.size, floors.tombstones, floors.rows)

    async def _ask(self, call: str, first: Version, *more: int) -> bool:
        numbers = (first, *more, self.proofs.of(f"seal {first}"))
        return bool((await query(self.connection, f"SELECT siteswitch_tables.{call}", *numbers))[0][0])

    async def commit(self) -> None:
        try:
            sources = await _send_commit(self.connection)
        except Exception as error:
            raise OutcomeUnknown("The database did not say whether the transaction was committed.") from error
        _expect_replicated(sources)

    async def roll_back(self) -> bool:
        return await roll_back(self.connection)


async def _expect_in_time(connection: Any) -> None:
    if not (await query(connection, "SELECT siteswitch_tables.began_in_time()"))[0][0]:
        raise Unavailable("The transaction began before this site had all the writer's rows. Run it again.")


class _Changes(NamedTuple):
    rows: Sequence[Row]
    wrote: bool
    """Anything at all."""
    tried: bool
    """It has run a statement that writes to an adopted table, whether or not a row matched."""
    unverified: dict[str, bool]
    """As `Adoptions.changed`, for the tables that it has written to or altered."""
    actor: str
    deletes: bool
    """It may have run a DELETE on an adopted table, whether or not a row matched."""
    proofs: Proofs | None
    numbers: Numbers
    """Of the sequences that it has moved, unless its rows carry them."""
    holds_cursor: bool
    """It leaves a new WITH HOLD cursor open, and so has no rows."""


async def _rows(connection: Any, proofs: Proofs | None) -> Sequence[Row]:
    sql = f"SELECT * FROM siteswitch_tables.rows_to_carry({MAX_ROWS}, {MAX_BYTES}, {{}})"
    return await query(connection, sql, proofs.of("read")) if proofs else []


async def _note_codeless(connection: Any, on_loop: OnLoop, proofs: Proofs) -> None:
    [(held,)] = await query(connection, "SELECT siteswitch_tables.tables_held_still({})", proofs.of("read"))
    if held is not None:
        oids = await on_loop(lambda journal: journal.codeless([*map(int, held.split())], proofs.challenge))
        await query(
            connection, f"SELECT FROM siteswitch_tables.note_codeless(ARRAY{oids}::bigint[], {{}})", proofs.of("read")
        )


async def _changes(connection: Any, on_loop: OnLoop, migration: bool) -> _Changes:
    settings = """SELECT CASE WHEN current_setting('transaction_read_only') = 'off'
                              THEN current_setting('siteswitch.watched', true) END AS a,
                         current_setting('transaction_isolation') AS b,
                         pg_current_xact_id_if_assigned() IS NOT NULL AS c,
                         to_regproc('siteswitch_tables.hand_over') IS NOT NULL AS d,
                         current_setting('siteswitch.placings', true) <> '' AS e,
                         convert_to(coalesce(current_setting('siteswitch.actor', true), ''), 'UTF8') AS f,
                         EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable AND creation_time >= now()) AS g"""
    [(watched, isolation, wrote, installed, tried, actor, holds_cursor)] = await query(connection, settings)
    was_reset = False
    if not tried and wrote and installed:
        [(was_reset, has_drawn)] = await query(connection, "SELECT * FROM siteswitch_tables.has_tried()")
        tried = was_reset or has_drawn
    if tried and isolation != "read committed" and not migration:
        # At the standby its snapshot is soon out of date, and a serialization failure would have it tried there again.
        await on_loop(Transactions.expect_writer)
    proofs = None
    if (watched == "on" or was_reset) and installed:
        [(challenge,)] = await query(connection, "SELECT siteswitch_tables.hand_over()")
        proofs = await on_loop(partial(Transactions.proofs, challenge=challenge))
        if isolation != "read committed":
            await _note_codeless(connection, on_loop, proofs)
    rows = await _rows(connection, proofs)
    unverified, deletes, moved = "{}", False, "{}"
    if (wrote or tried) and installed:
        vetted = await query(connection, "SELECT * FROM siteswitch_tables.vet_commit()")
        [(refusal, unverified, deletes, moved)] = vetted
        if refusal:
            raise Unavailable(refusal)
    elif watched == "on":
        raise Unavailable("This site's database is as an earlier release left it. Upgrade the site's auditors first.")
    if deletes and isolation != "read committed":
        [(truncated,)] = await query(connection, "SELECT siteswitch_tables.truncations()")
        if truncated:
            await on_loop(partial(Transactions.expect_seen, truncated=truncated))
    if rows and isolation not in WRITING_LEVELS:
        raise InvalidRequest(
            "A transaction that changes an adopted table cannot be SERIALIZABLE: PostgreSQL may refuse it at its "
            "COMMIT, when a failover could already apply it. Use READ COMMITTED or REPEATABLE READ, with locks."
        )
    if rows and holds_cursor:  # PostgreSQL would run its query inside the COMMIT, which all later commits wait for.
        raise InvalidRequest(
            "A transaction that changes an adopted table cannot leave a new WITH HOLD cursor open. "
            "Declare the cursor in a transaction of its own."
        )
    follows_a_change = rows and rows[0][0] and unverified != "{}"
    if follows_a_change and (await query(connection, "SELECT siteswitch_tables.note_changes()"))[0][0]:
        rows = await _rows(connection, proofs)
    if rows and rows[0][0] is None:
        limits = f"{MAX_ROWS:,} rows of adopted tables, of {MAX_BYTES >> 20} MiB in all"
        raise InvalidRequest(f"A transaction may change at most {limits}.")
    for kind, name, _ in rows:
        check_name(kind, name)
    if sum(len(name.encode()) for _, name, _ in rows) > MAX_NAMES_BYTES:
        raise InvalidRequest(f"The primary keys of a transaction's rows may have {MAX_NAMES_BYTES >> 20} MiB in all.")
    actor = arguments.actor(actor.decode()) if rows else ""
    carried = {kind for kind, _, data in rows if data}
    carried |= {LOOSE} if carried else set()
    numbers = {kind: own for kind, own in json.loads(moved).items() if kind not in carried}
    return _Changes(rows, wrote, bool(tried), json.loads(unverified), actor, deletes, proofs, numbers, holds_cursor)


def check_name(kind: str, name: str) -> None:
    if len(name.encode()) > (most := MAX_ROW_NAME_BYTES) or not name:
        raise InvalidRequest(f"A primary key of {table_of(kind)} must be 1 to {most:,} bytes: {name[:40]!r}")
