"""How a transaction's block ends: inside another, and when its guard is closed. The tests share a lab."""

import asyncio
import contextlib
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest

from siteswitch import guard

ADD = "INSERT INTO public.entries VALUES ('{}')".format
WAITING = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 71 AND NOT granted"
SCHEMA = """
    CREATE TABLE entries (what text PRIMARY KEY);
    CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_advisory_xact_lock(71); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER wait AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION wait()"""


@pytest.fixture(scope="module")
def adopted(app):
    asyncio.run(app.everywhere(SCHEMA))
    app.configure('\n[adopt]\ntables = ["entries"]\n')
    app.must("adopt")


@pytest.fixture
async def blocking(app, adopted):
    await app.write("DELETE FROM entries")
    with guard.connect_sync(guard.load_config(app.path_of("east")), "east") as opened:
        yield opened


def connect(app, autocommit=True):
    url, password = app.login("east")
    return contextlib.closing(psycopg.connect(url, password=password, autocommit=autocommit))


@pytest.mark.parametrize("autocommit", [True, False])
async def test_a_block_inside_another_is_a_savepoint(app, blocking, autocommit):
    with connect(app, autocommit) as connection:
        with blocking.transaction(connection) as outer:
            with connection.transaction():
                connection.execute(ADD("order"))
            with pytest.raises(psycopg.errors.UniqueViolation), blocking.transaction(connection):
                connection.execute(ADD("undone"))
                connection.execute(ADD("order"))
            with blocking.transaction(connection) as inner:
                connection.execute(ADD("payment"))
        assert inner.version == outer.version > 0
        for enclosing in (blocking.transaction(connection), connection.transaction()):
            with pytest.raises(KeyError), enclosing:
                with blocking.transaction(connection):
                    connection.execute(ADD("half"))
                raise KeyError
        connection.execute("SELECT 1")  # Without autocommit this begins a transaction, which is no enclosing block.
        with blocking.transaction(connection):
            connection.execute(ADD("receipt"))
    assert await app.agree("entries") == ["(order)", "(payment)", "(receipt)"]


async def test_so_it_is_with_asyncpg(app, blocking):
    async with app.guard() as opened, app.connect() as connection:
        async with opened.transaction(connection):
            await connection.execute(ADD("order"))
            with pytest.raises(asyncpg.InFailedSQLTransactionError):
                async with opened.transaction(connection):
                    with contextlib.suppress(asyncpg.UniqueViolationError):
                        await connection.execute(ADD("order"))
            await connection.execute(ADD("payment"))
        with pytest.raises(KeyError):
            async with opened.transaction(connection):
                async with opened.transaction(connection):
                    await connection.execute(ADD("half"))
                raise KeyError
    assert await app.agree("entries") == ["(order)", "(payment)"]


@pytest.mark.parametrize("cancelled_from", ["ROLLBACK", "ROLLBACK TO", "COMMIT"])
async def test_a_block_whose_end_is_cancelled_swallows_no_later_one(app, blocking, cancelled_from, monkeypatch):
    """anyio cancels every `await` in a scope that has timed out, so the statement may never be sent."""

    async def fetch(connection, sql, *values, real=asyncpg.Connection.fetch, **options):
        if connection is ours and sql.startswith(cancelled_from):
            raise asyncio.CancelledError
        return await real(connection, sql, *values, **options)

    async def cancelled():
        with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
            patch.setattr(asyncpg.Connection, "fetch", fetch)
            async with opened.transaction(ours):
                await ours.execute(ADD("cancelled"))
                if cancelled_from != "COMMIT":
                    raise asyncio.CancelledError

    async with app.guard() as opened, app.connect() as ours:
        if cancelled_from != "ROLLBACK TO":
            await cancelled()
        with pytest.raises(asyncpg.InterfaceError, match="closed"):
            async with opened.transaction(ours):
                if cancelled_from == "ROLLBACK TO":
                    await cancelled()
                await ours.execute(ADD("later"))
    await app.write(ADD("next"))
    assert await app.agree("entries") == ["(next)"]


async def test_a_block_takes_its_level_and_its_locks_before_its_snapshot(app, blocking):
    async def read():
        async with opened.transaction(reader, isolation="repeatable read", locks={"public.entries": "share"}):
            return await reader.fetchval("SHOW transaction_isolation"), await reader.fetchval("TABLE entries")

    async with app.guard() as opened, app.connect() as writer, app.connect() as reader, app.connect() as watcher:
        async with opened.transaction(writer):
            await writer.execute(ADD("committed meanwhile"))
            reading = asyncio.create_task(read())
            await app.until(lambda: watcher.fetch("SELECT FROM pg_locks WHERE mode = 'ShareLock' AND NOT granted"))
        assert await reading == ("repeatable read", "committed meanwhile")


@pytest.mark.parametrize("autocommit", [True, False])
async def test_a_block_s_options_are_never_taken_for_sql(app, blocking, autocommit):
    with connect(app, autocommit) as connection:
        for options in ({"isolation": "serializable; SELECT"}, {"locks": {"entries": "x"}}, {"locks": ["entries"]}):
            with pytest.raises(guard.InvalidRequest), blocking.transaction(connection, **options):
                pass
        with pytest.raises(psycopg.errors.UndefinedTable), blocking.transaction(connection, locks={'{a"; %': "share"}):
            pass
        with blocking.transaction(connection, isolation="REPEATABLE READ"):
            assert connection.execute("SHOW transaction_isolation").fetchone() == ("repeatable read",)


@pytest.mark.parametrize("whose", ["psycopg's", "the session's"])
async def test_a_block_keeps_its_connection_s_level(app, blocking, whose):
    with connect(app) as connection:
        if whose == "psycopg's":
            connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        else:
            connection.execute("SET default_transaction_isolation = 'repeatable read'")
        with blocking.transaction(connection):
            assert connection.execute("SHOW transaction_isolation").fetchone() == ("repeatable read",)


def is_closed(blocking):
    try:
        blocking.readable()
    except guard.Unavailable:
        return True
    return False


@pytest.mark.parametrize("closer", ["another thread", "a signal's handler"])
async def test_closing_the_blocking_guard_lets_a_commit_finish(app, blocking, closer):
    def close_during_the_commit(holder):
        while not holder.execute(WAITING).rowcount:
            pass
        if closer == "another thread":
            pool.submit(blocking.close)
        else:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        while not is_closed(blocking):
            pass
        holder.execute("SELECT pg_advisory_unlock(71)")

    before = signal.signal(signal.SIGUSR1, lambda *_: blocking.close())
    with connect(app) as holder, connect(app) as connection, ThreadPoolExecutor(2) as pool:
        holder.execute("SELECT pg_advisory_lock(71)")
        pool.submit(close_during_the_commit, holder)
        with blocking.transaction(connection):
            connection.execute(ADD("finished"))
        with pytest.raises(guard.Unavailable, match="closed"), blocking.transaction(connection):
            connection.execute(ADD("too late"))
    signal.signal(signal.SIGUSR1, before)
    assert await app.agree("entries") == ["(finished)"]


async def test_leaving_the_async_guard_lets_a_commit_finish(app, blocking):
    async with app.connect() as holder, app.connect() as connection:
        await holder.execute("SELECT pg_advisory_lock(71)")
        await connection.execute(f"BEGIN; {ADD('finished')}")
        async with app.guard() as opened:
            commit = asyncio.create_task(opened.commit(connection))
            await app.until(lambda: holder.fetch(WAITING))
            holder.terminate()
        assert commit.done() and commit.result()
    assert await app.agree("entries") == ["(finished)"]
