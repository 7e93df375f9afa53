"""Commits the application's own transaction: its intents are made safe, and then its revisions join it.

The steps are written once. For a blocking connection they run on the caller's thread, where no `await` ever suspends.
"""

import asyncio
import inspect
import itertools
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

from siteswitch.guard.errors import InvalidRequest, OutcomeUnknown, Unavailable, asking_the_database
from siteswitch.guard.writes import FENCED_S, Writer
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.keys import MAX_NAME_BYTES
from siteswitch.protocol.messages.keepers import Read
from siteswitch.protocol.transactions import MAX_ROWS, in_transaction, table_of
from siteswitch.protocol.versions import Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import Batcher
from siteswitch.runtime.tasks import together
from siteswitch.site import Site
from siteswitch.stores.base import Floors

R = TypeVar("R")
OnLoop = Callable[[Callable[["Transactions"], Awaitable[Any]]], Awaitable[Any]]
"""Runs a step on the guard's event loop."""

_CONFIRM_S = 10.0


@dataclass
class Transaction:
    version: Version = 0
    """Once it has committed, the highest version that it gave a row. 0 if it changed no adopted row."""


class Transactions:
    """The journal's side of a transaction."""

    def __init__(self, site: Site, writer: Writer) -> None:
        self._site, self._writer = site, writer
        # Apart, since a site that writes alone refuses every call that has a delete.
        self._intents = [Batcher(site.tasks, self._admit, at_once=500, size=50, linger_s=0.002) for _ in range(2)]
        self._fates = Batcher(site.tasks, self._settle, at_once=50, size=50, linger_s=0.002)
        self._refused = False

    async def _admit(self, transactions: list[list[Intent]]) -> list[Version]:
        try:
            versions = await self._writer.admission.admit([intent for intents in transactions for intent in intents])
        except OutcomeUnknown as error:  # Unlike a lone delete, it can take effect only by committing.
            raise Unavailable("The journal did not confirm the transaction.") from error
        return list(itertools.accumulate(map(len, transactions[:-1]), initial=versions[0]))

    async def _settle(self, transactions: list[list[tuple[Version, Fate]]]) -> list[None]:
        await self._writer.admission.settle_together([fate for fates in transactions for fate in fates])
        return [None] * len(transactions)

    async def intend(self, intents: list[Intent]) -> tuple[Version, Floors]:
        """The first version, once all are safe."""
        lease = self._writer.lease
        # Without the floors, a database that has gone backwards would pass.
        if not await lease.changed.until(lambda: lease.holder.state, FENCED_S):
            raise Unavailable("This process has not heard from the keepers yet.")
        if self._refused:
            await self.expect_whole()
            self._refused = False
        first = await self._intents[any(intent.deleted for intent in intents)].submit(intents)
        return first, self._writer.floors()

    async def note_refusal(self) -> None:
        """Later transactions fail at once for as long as rows are lacking. Their locks would keep those rows out."""
        self._refused = True

    async def expect_whole(self) -> None:
        """Raises while the database lacks rows, or whole tables and their triggers."""
        tables, floors = self._site.stores.tables(), self._writer.floors()
        assert tables
        with asking_the_database():
            standing = await tables.standing()
        if problem := standing.shortfall(floors):
            raise Unavailable(problem)

    async def settle(self, first: Version, count: int, fate: Fate) -> None:
        self._fates.submit([(first + offset, fate) for offset in range(count)])

    async def confirm(self, delete: Version) -> None:
        """Return once the journal safely says that this delete committed, and every reader has heard so."""
        try:
            async with asyncio.timeout(_CONFIRM_S):
                entry = await self._fate_entry(delete, unsafe=True)
                safe, _ = await together([self._fate_entry(delete), self._heard(entry)])
                if safe != entry:
                    await self._heard(safe)
        except (Unreachable, TimeoutError) as error:
            raise OutcomeUnknown("The transaction was committed, but a failover may still lose it.") from error

    async def _heard(self, entry: Version) -> Version:
        await self._writer.lease.await_readers(entry, _CONFIRM_S)
        return entry

    async def _fate_entry(self, delete: Version, *, unsafe: bool = False) -> Version:
        after = delete
        while True:
            for entry in (await self._site.journal.read(Read(after, 0.5, unsafe))).entries:
                if fate := dict(entry.delete_fates).get(delete):
                    if fate != Fate.COMMITTED:
                        raise Unreachable("a failover has lost it")
                    return entry.version
                after = entry.version


async def query(connection: Any, sql: str, *numbers: int) -> Sequence[Any]:
    """On a connection of asyncpg, or of psycopg, async or not. Each number goes in place of a `{}`."""
    if hasattr(connection, "fetch"):
        rows: Sequence[Any] = await connection.fetch(sql.format(*(f"${n + 1}" for n in range(len(numbers)))), *numbers)
        return rows
    cursor = await _done(connection.execute(sql.format(*numbers), prepare=False))
    if not cursor.description:
        return []
    return [tuple(row.values()) if isinstance(row, dict) else row for row in await _done(cursor.fetchall())]


@contextmanager
def _notices(connection: Any) -> Iterator[list[str]]:
    """The server's source file for each warning that it sends meanwhile."""
    sources: list[str] = []
    is_asyncpg = hasattr(connection, "fetch")

    def listen(*heard: Any) -> None:
        sources.append(heard[1].server_source_filename if is_asyncpg else heard[0].source_file)

    (connection.add_log_listener if is_asyncpg else connection.add_notice_handler)(listen)
    try:
        yield sources
    finally:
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


async def begin(connection: Any) -> None:
    if getattr(connection, "autocommit", True):
        await query(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")


async def roll_back(connection: Any) -> bool:
    """False if the connection has failed."""
    try:
        await query(connection, "ROLLBACK")
    except Exception:
        return False
    return True


async def commit(connection: Any, on_loop: OnLoop, *, migration: bool = False) -> Version:
    first = 0
    try:
        intents, wrote = await _intents(connection)
        if wrote and not intents and not migration:  # No trigger has seen it, but the triggers may have been lost.
            await on_loop(lambda journal: journal.expect_whole())
        retry_until = None
        while intents:
            first, floors = await on_loop(lambda journal: journal.intend(intents))
            seal = "SELECT siteswitch_tables.seal({}, {}, {}, {})"
            if (await query(connection, seal, first, len(intents), floors.tombstones, floors.rows))[0][0] is None:
                break
            retry_until = retry_until or clock.now() + FENCED_S
            if clock.now() > retry_until:
                await on_loop(lambda journal: journal.note_refusal())
                raise Unavailable("This site's database takes no writes just now.")
            await on_loop(lambda journal: journal.settle(first, len(intents), Fate.REFUSED))  # noqa: B023
    except BaseException:
        if await roll_back(connection) and first:
            await on_loop(lambda journal: journal.settle(first, len(intents), Fate.REFUSED))
        raise
    try:
        with _notices(connection) as sources:
            await query(connection, "COMMIT")
    except Exception as error:
        if not intents:
            raise
        raise OutcomeUnknown("The database did not say whether the transaction was committed.") from error
    if not intents:
        return 0
    if "syncrep.c" in sources:  # Its wait for the replica was cancelled, and PostgreSQL reports that as success.
        raise OutcomeUnknown("The transaction is committed on the primary, but its replica may lack it.")

    async def acknowledge(journal: Transactions) -> None:
        await journal.settle(first, len(intents), Fate.COMMITTED)
        if delete := next((intent for intent in intents if intent.deleted), None):
            await journal.confirm(first + delete.part - 1)

    await on_loop(acknowledge)
    return first + len(intents) - 1


async def _intents(connection: Any) -> tuple[list[Intent], bool]:
    """And whether the transaction has written anything at all."""
    settings = """SELECT current_setting('siteswitch.watched', true) AS a,
                         current_setting('transaction_isolation') AS b,
                         pg_current_xact_id_if_assigned() IS NOT NULL AS c,
                         to_regproc('siteswitch_tables.before_commit') IS NOT NULL AS d"""
    [(watched, isolation, wrote, installed)] = await query(connection, settings)
    changes = f"SELECT * FROM siteswitch_tables.checked_changes({MAX_ROWS + 1})"
    rows = await query(connection, changes) if watched == "on" else []
    if wrote and installed and (refusal := (await query(connection, "SELECT siteswitch_tables.before_commit()"))[0][0]):
        raise Unavailable(refusal)
    if rows and isolation != "read committed":
        raise InvalidRequest("A transaction that changes an adopted table must be READ COMMITTED.")
    if len(rows) > MAX_ROWS:
        raise InvalidRequest(f"A transaction may change at most {MAX_ROWS:,} rows of adopted tables.")
    for kind, name, _ in rows:
        check_name(kind, name)
    return in_transaction([Intent((kind, name), deleted=gone) for kind, name, gone in rows]), wrote


def check_name(kind: str, name: str) -> None:
    if not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
        raise InvalidRequest(f"A primary key of {table_of(kind)} must be 1 to {MAX_NAME_BYTES} bytes: {name[:40]!r}")
