"""Neither a lock at the standby nor a function that never returns holds up replication or a failover."""

import asyncio

import asyncpg
import pytest

pytestmark = pytest.mark.bare

SCHEMA = """
    CREATE TABLE gate (shut boolean); INSERT INTO gate VALUES (false);
    CREATE FUNCTION passes() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        WHILE (SELECT shut FROM public.gate) LOOP PERFORM pg_sleep(0.2); END LOOP;
        RETURN true;
    END $$;
    CREATE TABLE notes (id int PRIMARY KEY CHECK (passes()))"""
LOCKED = """SELECT FROM pg_locks WHERE mode IN ('ShareLock', 'AccessExclusiveLock')
            AND relation IN ('notes'::regclass, 'gate'::regclass)"""


@pytest.fixture(scope="module", autouse=True)
def _adopted(app):
    asyncio.run(app.everywhere(SCHEMA))
    app.configure('\n[adopt]\ntables = ["notes"]\nleave_out = ["gate"]\n')
    app.must("adopt")


async def is_ended(connection):
    try:
        await connection.execute("SELECT")
    except (asyncpg.PostgresError, asyncpg.InterfaceError, OSError):
        return True
    return False


@pytest.mark.parametrize(
    ("number", "statement"), [(1, "LOCK notes IN SHARE MODE"), (2, "LOCK gate; SELECT pg_sleep(600)")]
)
async def test_a_client_that_keeps_rows_out_is_ended(app, number, statement):
    async with app.connect(app.standby) as holder, app.connect(app.standby) as reader:
        await reader.execute("BEGIN; SELECT FROM notes")
        holding = asyncio.ensure_future(holder.execute(f"BEGIN; {statement}"))
        await app.until(lambda: app.rows(app.standby, LOCKED))
        await app.write(f"INSERT INTO notes VALUES ({number})")
        await app.until(lambda: app.rows(app.standby, f"SELECT FROM notes WHERE id = {number}"), 120)
        await asyncio.gather(holding, return_exceptions=True)
        assert (await is_ended(holder), await is_ended(reader)) == (True, False)


@pytest.mark.parametrize(
    ("statement", "writes"),
    [
        ("ALTER TABLE gate ADD later int", ["INSERT INTO notes VALUES (3)"]),
        ("LOCK notes", ["INSERT INTO notes VALUES (4)"]),
        ("LOCK notes", []),
    ],
)
async def test_a_failover_waits_for_no_client(app, statement, writes):
    before = len(await app.agree("notes"))
    async with app.connect(app.standby) as holder:
        await holder.execute(f"BEGIN; {statement}")
        await app.write(*writes)
        app.fail_over()
        assert await is_ended(holder)
    assert len(await app.rows(app.writer, "TABLE notes")) == before + len(writes)
    app.rejoin()


async def test_a_change_of_schema_that_waits_for_a_reader_is_ended(app):
    waits = "SELECT FROM pg_locks WHERE relation = 'notes'::regclass AND NOT granted"
    async with app.connect(app.standby) as migration, app.connect(app.standby) as reader:
        await reader.execute("BEGIN; SELECT FROM notes")
        altering = asyncio.ensure_future(migration.execute("ALTER TABLE notes ADD later int"))
        await app.until(lambda: app.rows(app.standby, waits))
        await app.write("INSERT INTO notes VALUES (7)")
        await asyncio.wait_for(asyncio.gather(altering, return_exceptions=True), 120)
        await app.until(lambda: app.rows(app.standby, "SELECT FROM notes WHERE id = 7"), 120)
        assert (await is_ended(migration), await is_ended(reader)) == (True, False)


async def test_a_function_that_never_returns_holds_up_only_the_tables(app):
    def status():
        return app.lab.run("status")[1]["sites"][standby]

    async def has_gone_on():
        return await app.rows(standby, "SELECT FROM siteswitch_tables.unplaced WHERE name LIKE '%6%'")

    standby = app.standby
    await app.sql(standby, "UPDATE gate SET shut = true")
    try:
        await app.write("INSERT INTO notes VALUES (5)", "INSERT INTO notes VALUES (6)")
        await app.until(has_gone_on, 180)
        await app.until(lambda: asyncio.to_thread(lambda: "took too long" in " ".join(status()["problems"])))
        ended = app.fail_over("needs_attention")
        assert (ended["writer"], ended["complete"], ended["counts"]) == (standby, True, {"dangling": 2})
    finally:
        await app.sql(standby, "UPDATE gate SET shut = false")
    await app.until(lambda: app.rows(standby, "SELECT FROM notes WHERE id = 6"), 300)
    app.rejoin()
    assert {"(5)", "(6)"} <= set(await app.agree("notes"))
