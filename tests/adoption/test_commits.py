"""What the commit relies on in PostgreSQL, at READ COMMITTED and at REPEATABLE READ. The tests share a lab."""

import asyncio
import contextlib

import asyncpg
import pytest

from siteswitch import guard
from siteswitch.adoption.connections.transactions import _Pending
from siteswitch.protocol.journal import Fate

SCHEMA = "CREATE TABLE counters (id int PRIMARY KEY, n int NOT NULL DEFAULT 0); CREATE TABLE outbox (id serial)"
BUMP = "UPDATE counters SET n = n + 1 WHERE id = {}".format


@pytest.fixture(scope="module")
def adopted(app):
    asyncio.run(app.everywhere(SCHEMA))
    app.configure('\n[adopt]\ntables = ["counters"]\nleave_out = ["outbox"]\n')
    app.must("adopt")


@pytest.fixture
async def opened(app, adopted):
    await app.write("DELETE FROM counters; INSERT INTO counters VALUES (1), (2), (3)")
    async with app.guard() as opened:
        yield opened


@contextlib.asynccontextmanager
async def snapshot(app, opened):
    async with app.connect() as connection, opened.transaction(connection, isolation="repeatable read"):
        yield connection


def before_the_seal(monkeypatch, step):
    """Once the next transaction's place is safe."""

    async def seal(pending, first, *rest, real=_Pending.seal, **options):
        monkeypatch.setattr(_Pending, "seal", real)
        await step(pending.connection, first)
        return await real(pending, first, *rest, **options)

    monkeypatch.setattr(_Pending, "seal", seal)


async def test_an_error_frees_no_lock_of_a_placed_transaction_that_is_still_running(app, opened, monkeypatch):
    async def fail(connection, _):
        with pytest.raises(asyncpg.DivisionByZeroError):
            await connection.execute("SELECT 1 / 0")
        with pytest.raises(asyncpg.LockNotAvailableError):
            await app.sql(app.writer, "SELECT FROM counters WHERE id = 1 FOR UPDATE NOWAIT")

    before_the_seal(monkeypatch, fail)
    with pytest.raises(asyncpg.InFailedSQLTransactionError):
        await app.write(f"SAVEPOINT application; {BUMP(1)}")
    assert await app.agree("counters") == ["(1,0)", "(2,0)", "(3,0)"]


@pytest.mark.parametrize("ending", ["is broken", "is cancelled as it commits"])
async def test_a_transaction_has_its_outcome_before_its_successor_has_a_place(app, opened, monkeypatch, ending):
    """Its own guard has told the scribe nothing."""

    async def end_and_follow(connection, first):
        if ending == "is broken":
            connection.terminate()
            await follow(first)

    async def commit(pending, real=_Pending.commit):
        monkeypatch.setattr(_Pending, "commit", real)
        await real(pending)
        await follow(versions[0])
        raise asyncio.CancelledError

    async def follow(first):
        async with app.connect() as connection, opened.transaction(connection) as successor:
            await connection.execute(BUMP(1))
        fate, entry = (await opened.transactions._site.journal.outcomes([first]))[first]
        found.append((fate, entry <= successor.version + 1))

    found, versions = [], []
    before_the_seal(monkeypatch, lambda connection, first: versions.append(first) or end_and_follow(connection, first))
    if ending != "is broken":
        monkeypatch.setattr(_Pending, "commit", commit)
    with pytest.raises((asyncpg.InterfaceError, asyncio.CancelledError)):
        await app.write(BUMP(1))
    assert found == [(Fate.REFUSED if ending == "is broken" else Fate.COMMITTED, True)]
    assert (await app.agree("counters"))[0] == ("(1,1)" if ending == "is broken" else "(1,2)")


@pytest.mark.parametrize(
    ("more", "given"),
    [
        ("CREATE TEMP TABLE t AS SELECT 1; DROP TABLE t", 1),
        ("INSERT INTO outbox DEFAULT VALUES", 0),
        ("GRANT SELECT ON outbox TO PUBLIC", 0),
        ("DROP TABLE outbox", 0),
    ],
)
async def test_a_restart_applies_an_unanswered_transaction_only_whole(app, opened, monkeypatch, more, given):
    async def crash(pending):
        await asyncio.to_thread(app.lab.kill, name := app.lab.nodes(app.writer, "rows")[0].name)
        await asyncio.to_thread(app.lab.start, name)
        raise guard.OutcomeUnknown

    async def serves():
        return await opened.view()

    with monkeypatch.context() as patch, pytest.raises(guard.OutcomeUnknown):
        patch.setattr(_Pending, "commit", crash)
        await app.write(f"{BUMP(1)}; {more}")
    await app.until(serves)
    assert await app.rows(app.writer, "SELECT n FROM counters WHERE id = 1") == [(given,)]
    assert (await app.agree("counters"))[0] == f"(1,{given})"


async def test_a_read_check_needs_the_connection(app, opened):
    """A deposed primary still answers, so a check that knew no connection would vouch for nothing."""
    with pytest.raises(guard.InvalidRequest, match="connection"):
        await opened.expect_read()


async def test_contending_transactions_lose_no_update(app, opened):
    async def count(times):
        while times:
            with contextlib.suppress(asyncpg.SerializationError):
                async with snapshot(app, opened) as connection:
                    n = await connection.fetchval("SELECT n FROM counters WHERE id = 1")
                    await connection.execute("UPDATE counters SET n = $1 WHERE id = 1", n + 1)
                times -= 1

    await asyncio.gather(*(count(4) for _ in range(4)))
    assert await app.agree("counters") == ["(1,16)", "(2,0)", "(3,0)"]


async def test_transactions_that_delete_different_rows_all_commit_and_each_changes_the_token(app, opened):
    async def token():
        return (await opened.view()).tokens["table:counters"]

    of_repairs = "SELECT * FROM siteswitch_tables.removals WHERE kind = '(repairs)'"
    tokens, repairs = [await token()], await app.rows(app.writer, of_repairs)
    async with snapshot(app, opened) as first:
        await first.execute("DELETE FROM counters WHERE id = 1")
        async with snapshot(app, opened) as second:
            await second.execute("DELETE FROM counters WHERE id = 2")
        tokens.append(await token())
    tokens.append(await token())
    assert await app.agree("counters") == ["(3,0)"] and len(set(tokens)) == 3
    async with snapshot(app, opened) as third:
        await third.execute("DELETE FROM counters")
    assert await app.rows(app.writer, of_repairs) == repairs  # An earlier test's, if any.
    assert await app.rows(app.writer, "SELECT count(*) FROM siteswitch_tables.removals") == [(1 + len(repairs),)]


async def test_a_key_that_came_and_went_is_refused_before_the_journal_hears_of_it(app, opened, monkeypatch):
    with pytest.raises(asyncpg.SerializationError):
        async with snapshot(app, opened) as connection:
            await app.write("INSERT INTO counters VALUES (7)", "DELETE FROM counters WHERE id = 7")
            await connection.execute("INSERT INTO counters VALUES (7)")
            monkeypatch.setattr(_Pending, "vet", lambda _: pytest.fail("It would take a place."))


async def test_a_transaction_that_the_scribe_has_given_up_does_not_commit(app, opened, monkeypatch):
    async def freeze(_, first):
        await app.until(lambda: app.rows(app.writer, f"SELECT FROM siteswitch.refusals WHERE version = {first}"))

    before_the_seal(monkeypatch, freeze)
    with pytest.raises(asyncpg.SerializationError):
        async with snapshot(app, opened) as connection:
            await connection.execute(BUMP(1))
    assert await app.agree("counters") == ["(1,0)", "(2,0)", "(3,0)"]


async def test_a_snapshot_from_before_two_switches_commits_nothing(app, opened):
    with pytest.raises(asyncpg.SerializationError):
        async with snapshot(app, opened) as connection:
            await asyncio.to_thread(app.switch)
            await app.write(BUMP(2))
            await asyncio.to_thread(app.switch)
            await connection.execute("UPDATE counters SET n = (SELECT n FROM counters WHERE id = 2) - 1 WHERE id = 1")
    assert await app.agree("counters") == ["(1,0)", "(2,1)", "(3,0)"]


async def test_a_snapshot_at_the_standby_is_sent_to_the_writer(app, opened):
    await app.agree("counters")
    async with app.guard(app.standby) as standby, app.connect(app.standby) as connection:
        with pytest.raises(guard.WrongSite):
            async with standby.transaction(connection, isolation="repeatable read"):
                await app.write(BUMP(2))
                await app.agree("counters")
                await connection.execute(BUMP(1))


async def test_serializable_is_refused_with_its_cause(app, opened):
    with pytest.raises(guard.InvalidRequest, match="may refuse it at its COMMIT"):
        async with app.connect() as connection, opened.transaction(connection, isolation="serializable"):
            await connection.execute(BUMP(1))


async def test_a_column_that_was_added_after_the_snapshot_is_not_left_out(app, opened):
    with pytest.raises(asyncpg.SerializationError, match="concurrent change to the table counters"):
        async with snapshot(app, opened) as connection:
            await app.everywhere("ALTER TABLE counters ADD note text")
            await connection.execute("UPDATE counters SET note = 'kept' WHERE id = 1")
    await asyncio.to_thread(app.must, "adopt")  # Until then the auditors may note the change, which counts as one too.
    async with snapshot(app, opened) as connection:
        await connection.execute("UPDATE counters SET note = 'kept' WHERE id = 1")
    assert await app.agree("counters") == ["(1,0,kept)", "(2,0,)", "(3,0,)"]


def cut_off_the_writer(app):
    for other in (app.standby, "witness"):
        app.lab.cut(app.writer, other)


def fail_over_and_rejoin(app):
    app.fail_over()
    app.lab.heal()
    app.rejoin()


async def test_a_failover_keeps_an_unanswered_transaction_that_a_query_has_shown(app, opened, monkeypatch):
    """The journal has the same of it as in the next test: its place, and no outcome. But it has committed."""

    async def commit_and_lose_the_site(pending, commit=_Pending.commit):
        await asyncio.to_thread(cut_off_the_writer, app)
        await commit(pending)
        raise guard.OutcomeUnknown

    await app.agree("counters")
    with monkeypatch.context() as patch, pytest.raises(guard.OutcomeUnknown):
        patch.setattr(_Pending, "commit", commit_and_lose_the_site)
        await app.write(f"{BUMP(1)}; INSERT INTO outbox VALUES (-2)")
    assert await app.rows(old := app.writer, "SELECT n FROM counters WHERE id = 1") == [(1,)]
    await asyncio.to_thread(fail_over_and_rejoin, app)
    assert await app.rows(old, "SELECT id FROM outbox WHERE id = -2") == [(-2,)]
    assert (await app.agree("counters"))[0].startswith("(1,1")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/half-of-a-partial-transaction.md")
async def test_a_failover_applies_an_unanswered_transaction_only_whole(app, opened, monkeypatch):
    """It has its place, and never commits."""

    async def lose_the_site(pending):
        await asyncio.to_thread(cut_off_the_writer, app)
        pending.connection.terminate()
        raise guard.OutcomeUnknown

    await app.agree("counters")
    with monkeypatch.context() as patch, pytest.raises(guard.OutcomeUnknown):
        patch.setattr(_Pending, "commit", lose_the_site)
        await app.write(f"{BUMP(1)}; INSERT INTO outbox VALUES (-1)")
    await asyncio.to_thread(fail_over_and_rejoin, app)
    for site in (app.writer, app.standby):
        assert await app.rows(site, "SELECT FROM outbox WHERE id = -1") == []
    if await app.rows(app.writer, "SELECT n FROM counters WHERE id = 1") != [(0,)]:
        pytest.fail("Its adopted row has changed, though neither site has its other row.")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="No trigger sees a `setval`.")
async def test_a_failover_loses_no_setval_that_a_direct_connection_has_committed(app, adopted):
    await app.everywhere(
        """CREATE TABLE tickets (id serial PRIMARY KEY);
        CREATE USER clerk PASSWORD 'secret'; GRANT ALL ON tickets, tickets_id_seq TO clerk"""
    )
    app.configure('\n[adopt]\ntables = ["counters", "tickets"]\nleave_out = ["outbox"]\n')
    app.must("adopt")
    direct = await asyncpg.connect(app.login(app.writer)[0], user="clerk", password="secret")
    try:
        cut_off_the_writer(app)
        committed = await direct.fetchval("SELECT setval('tickets_id_seq', 900000000)")
    except (asyncpg.ReadOnlySQLTransactionError, asyncpg.InsufficientPrivilegeError):
        committed = 0  # To refuse it would be right too.
    finally:
        direct.terminate()
    app.fail_over()
    await app.write("INSERT INTO tickets DEFAULT VALUES")
    [(drawn,)] = await app.rows(app.writer, "SELECT id FROM tickets")
    if drawn <= committed:
        pytest.fail(f"The new writer gave out {drawn}.")
