"""A site that does not write grants no lock, since the writer's clients may hold the same. See sql/locks.sql."""

from collections.abc import Awaitable, Callable
from typing import Any

from siteswitch.adoption.connections.transactions import break_off, query
from siteswitch.guard.errors import GuardError, Unavailable

NO_ADVISORY_LOCKS = (
    "This site takes no writes, so it ends a session that holds an advisory lock. "
    "Take the lock at the writer, or run a migration tool through the gateway's --migrations."
)
_READ_ONLY = "25006"
_MAY_HOLD_LOCKS = """SELECT true WHERE pg_catalog.to_regproc('siteswitch_tables.vet_locks') IS NOT NULL AND (
    pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL OR EXISTS (
        SELECT FROM pg_catalog.pg_lock_status()
        WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND (locktype OPERATOR(pg_catalog.=) 'advisory'
            OR relation IS NOT NULL
                AND mode OPERATOR(pg_catalog.=) ANY ('{{ShareRowExclusiveLock, ExclusiveLock}}'))))"""


async def expect_none(connection: Any, expect_write: Callable[[], Awaitable[None]]) -> None:
    """It raises what a write would, and closes a connection that holds an advisory lock."""
    try:
        if not await must_end(connection):
            return
        break_off(connection)
        reason = NO_ADVISORY_LOCKS
    except Exception as error:
        if getattr(error, "sqlstate", None) != _READ_ONLY:
            raise
        reason = str(error)
    try:
        await expect_write()
    except GuardError as refusal:
        refusal.add_note(reason)
        raise
    raise Unavailable(reason)  # The site has just taken the writes.


async def must_end(connection: Any) -> bool:
    """Whether the session holds an advisory lock. The server itself refuses a row's lock or a `setval`, with 25006."""
    if not await query(connection, _MAY_HOLD_LOCKS):
        return False
    return bool((await query(connection, "SELECT siteswitch_tables.vet_locks()"))[0][0])
