"""A table is kept exactly, or a commit, `adopt` or a switch is refused. The tests share a lab, and no table."""

import asyncio
import os
import subprocess
from functools import partial
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from siteswitch import guard
from siteswitch_lab import binaries

pytestmark = pytest.mark.bare

SCHEMA = """
    CREATE SCHEMA util;
    CREATE FUNCTION util.small(n int) RETURNS boolean LANGUAGE sql AS 'SELECT $1 < 100';
    CREATE FUNCTION intact(n int) RETURNS boolean LANGUAGE sql AS 'SELECT $1 > 0';
    CREATE FUNCTION allowed(n int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN intact(n) AND small(n); END';
    CREATE TABLE app_checked (id int PRIMARY KEY, n int CHECK (allowed(n)));
    CREATE TABLE app_prices (id int PRIMARY KEY, price numeric(10, 2));
    CREATE TABLE app_notes (id int PRIMARY KEY);
    CREATE TABLE app_tickets (name text PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY);
    CREATE TABLE app_orders (id serial PRIMARY KEY)"""


@pytest.fixture(scope="module", autouse=True)
def _adopted(app):
    asyncio.run(app.everywhere(SCHEMA))
    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    app.must("adopt")


def refusal(app):
    """Why a switch is refused. Its dry run and `check` must say the same."""
    reason = app.must_refuse("switch", "--to", app.standby)
    problems = [found["problem"] for found in app.lab.run("check")[1]["problems"]]
    assert any(problem in reason for problem in problems), (reason, problems)
    app.must_refuse("switch", "--to", app.standby, "--dry-run")
    return reason


async def test_a_value_that_the_standby_would_round_is_not_placed(app):
    widen = "ALTER TABLE app_prices ALTER price TYPE numeric(12, 4)"
    await app.sql(app.writer, widen)
    assert "only west has price numeric(10,2)" in refusal(app)
    await app.write("INSERT INTO app_prices VALUES (1, 1.2345), (2, 7.5)")
    await app.until(lambda: app.rows("west", "TABLE siteswitch_tables.unplaced"))
    assert await app.rows("west", "TABLE app_prices") == []
    assert "price would not hold its value exactly" in refusal(app)

    app.fail_over(outcome="needs_attention")
    assert app.report()["app_prices", "1"]["finding"] == "dangling"
    await app.sql("west", widen)
    await app.until(lambda: app.rows("west", "SELECT FROM app_prices WHERE id = 1"))
    app.rejoin()
    app.must("adopt")
    assert await app.agree("app_prices") == ["(1,1.2345)", "(2,7.5000)"]
    app.switch()


@pytest.mark.parametrize("change", ["INSERT INTO app_notes VALUES (2)", "DELETE FROM app_notes"])
async def test_a_commit_is_refused_while_the_triggers_are_disabled(app, change):
    disable, enable = "ALTER TABLE app_notes DISABLE TRIGGER USER", "ALTER TABLE app_notes ENABLE TRIGGER USER"
    await app.write("INSERT INTO app_notes VALUES (1) ON CONFLICT DO NOTHING")
    with pytest.raises(guard.Unavailable, match="app_notes"):
        await app.write(f"{disable}; {change}; {enable}")
    await app.sql(app.writer, disable)
    for statements in (change, f"{change}; INSERT INTO app_orders DEFAULT VALUES"):
        with pytest.raises(guard.Unavailable, match="app_notes"):
            await app.write(statements)
    assert await app.agree("app_notes") == ["(1)"]
    await app.write("INSERT INTO app_orders DEFAULT VALUES")

    await app.sql(app.writer, enable)
    await app.write("UPDATE app_notes SET id = 1")
    assert "triggers on app_notes" in refusal(app)
    app.must("adopt")
    app.must("switch", "--to", app.standby, "--dry-run")


async def test_a_new_table_that_was_not_adopted_refuses_a_switch(app):
    """The controllers' own file has no `[adopt]`."""
    await app.everywhere("CREATE TABLE app_new (id int PRIMARY KEY)")
    await app.write("INSERT INTO app_new VALUES (1)")
    assert "Nothing protects app_new" in refusal(app)
    app.must("adopt")
    app.switch()
    assert await app.rows(app.writer, "TABLE app_new") == [(1,)]
    app.must("adopt", "--remove", "app_new")
    assert "Nothing protects app_new" in refusal(app)
    await app.everywhere("DROP TABLE app_new")
    app.switch()


async def test_a_row_that_is_inserted_again_takes_its_new_identity_along(app):
    await app.write("INSERT INTO app_tickets VALUES ('a')")
    before = await app.agree("app_tickets")
    await app.write("DELETE FROM app_tickets; INSERT INTO app_tickets VALUES ('a')")
    assert await app.agree("app_tickets") != before


async def test_a_connection_with_no_encoding_commits(app):
    url, password = app.login(app.writer)
    options = {"password": password, "client_encoding": "SQL_ASCII", "autocommit": True}
    async with (
        app.guard() as opened,
        await psycopg.AsyncConnection.connect(url, **options) as connection,
        opened.transaction(connection),
    ):
        await connection.execute("INSERT INTO public.app_tickets VALUES ('plain')")
    assert any("plain" in row for row in await app.agree("app_tickets"))


async def test_an_audit_finds_a_row_that_was_changed_behind_the_triggers(app):
    unseen = """INSERT INTO siteswitch_tables.pending VALUES ('fitting', 'table:app_prices');
                UPDATE app_prices SET price = 0 WHERE id = 1; DELETE FROM app_prices WHERE id = 2"""
    await app.sql(app.standby, unseen)
    reason = app.must("audit", outcome="needs_attention")["reason"]
    assert f"At {app.standby}, rows of app_prices are not as committed, such as '1', '2'" in reason
    assert reason.count("not as committed") == 1
    assert app.must("adopt")["tables"]["app_prices"]["mended"] == 2


async def test_a_check_may_call_unqualified_functions(app):
    await app.write("SET LOCAL search_path = public, util; INSERT INTO app_checked VALUES (1, 5)")
    assert await app.agree("app_checked") == ["(1,5)"]
    assert await app.rows(app.standby, "SELECT conname FROM pg_constraint WHERE NOT convalidated") == []


@pytest.mark.parametrize(
    ("table", "problem"),
    [
        ("app_other (id int PRIMARY KEY, picture oid)", "large objects"),
        ("app_other (id int PRIMARY KEY, pictures oid[])", "large objects"),
        ("outside (id int REFERENCES app_notes ON DELETE CASCADE)", "app_notes cascades to outside"),
        ("outside (id int REFERENCES app_notes ON DELETE SET NULL)", "app_notes cascades to outside"),
    ],
)
async def test_what_cannot_be_copied_is_refused(app, table, problem):
    await app.everywhere(f"CREATE TABLE {table}")
    try:
        assert problem in app.must("adopt", outcome="refused")["problems"][0]
        assert table.split()[0] in refusal(app)
    finally:
        await app.everywhere(f"DROP TABLE {table.split()[0]}")


@pytest.mark.parametrize(
    "meddling",
    [
        "SELECT setval('app_orders_id_seq', (SELECT max(id) FROM app_orders))",
        "SELECT setval('app_orders_id_seq', (SELECT max(id) + 1 FROM app_orders))",
        "SELECT setval('app_orders_id_seq', 1, false)",
        "ALTER SEQUENCE app_orders_id_seq RESTART INCREMENT BY 1",
    ],
)
async def test_no_number_is_issued_twice_after_a_sequence_is_set(app, meddling):
    insert = "INSERT INTO app_orders SELECT FROM generate_series(1, 5)"
    await app.write(insert)
    [(highest,)] = await app.rows(app.writer, "SELECT max(id) FROM app_orders")
    await app.write(f"DELETE FROM app_orders WHERE id > {highest} - 4")
    await app.agree("app_orders")

    async def draw(site):
        rows = await app.rows(site, "SELECT nextval('app_orders_id_seq') FROM generate_series(1, 3)")
        return {number for (number,) in rows}

    async def mended():
        """Without the guard, it takes an auditor's round."""
        drawn = await draw(app.standby)
        return min(drawn) > highest and {n % 2 for n in drawn} == {app.lab.config().parity_of(app.standby)}

    await app.write(meddling)
    drawn = await draw(app.writer)
    assert min(drawn) > highest and {n % 2 for n in drawn} == {app.lab.config().parity_of(app.writer)}
    await app.sql(app.standby, meddling)
    await asyncio.sleep(3)
    await app.until(mended)


async def test_rows_that_a_migration_has_changed_travel_in_the_journal(app):
    """Replication could bring one ahead of the transaction that had last changed it."""
    await app.write("INSERT INTO app_notes SELECT generate_series(10, 300)")
    await app.agree("app_notes")
    await app.everywhere("ALTER TABLE app_notes ADD luck float8 DEFAULT random()")
    async with app.connect() as busy:
        await busy.execute("BEGIN; SELECT FROM app_notes WHERE id = 20 FOR UPDATE")
        replicated = "SELECT count(*) FROM siteswitch.revisions WHERE source = 'commit' AND key > 'table:app_notes'"
        [(before,)] = await app.rows(app.standby, replicated)
        adopting = asyncio.create_task(asyncio.to_thread(app.must, "adopt"))
        await asyncio.sleep(4)
    assert (await adopting)["tables"]["app_notes"]["copied"] == len(await app.agree("app_notes"))
    assert (await app.rows(app.standby, replicated))[0][0] <= before


def as_shop(app):
    login = conninfo_to_dict(app.login(app.writer)[0]) | {"user": "shop", "password": "shop"}
    names = {"host": "PGHOST", "port": "PGPORT", "dbname": "PGDATABASE", "user": "PGUSER", "password": "PGPASSWORD"}
    environment = {variable: login[name] for name, variable in names.items()}
    return login, environment | {"PATH": f"{Path(binaries.program('pg_dump')).parent}:{os.environ['PATH']}"}


async def test_an_ordinary_user_dumps_and_restores_its_tables_as_the_manual_says(app, tmp_path):
    await app.everywhere(
        """CREATE ROLE shop LOGIN PASSWORD 'shop';
           GRANT SELECT ON ALL TABLES IN SCHEMA public TO shop;
           GRANT SELECT ON ALL SEQUENCES IN SCHEMA public TO shop"""
    )
    await app.write("INSERT INTO app_orders DEFAULT VALUES")
    await app.sql(app.writer, "CREATE DATABASE copy OWNER shop")
    await app.everywhere("ALTER TABLE app_orders OWNER TO shop")
    app.must("adopt")
    manual = (Path(__file__).parents[2] / "docs" / "adoption.md").read_text()
    steps = manual.split("## Dumps")[1].split("```sh")[1].split("```")[0]
    login, environment = as_shop(app)
    await app.write("DELETE FROM app_checked")  # Its check needs another schema.
    subprocess.run(["sh", "-ec", steps], env=environment, cwd=tmp_path, check=True)

    with psycopg.connect(**login | {"dbname": "copy"}) as copy:
        assert copy.execute("TABLE app_orders").fetchall() == await app.rows(app.writer, "TABLE app_orders")
        copy.execute("INSERT INTO app_orders DEFAULT VALUES")
    with psycopg.connect(**login) as own, pytest.raises(psycopg.errors.InsufficientPrivilege):
        own.execute("TABLE siteswitch.sealing_keys")


async def test_that_user_s_dump_fails_aloud_unless_it_names_its_schemas(app):
    dump = partial(subprocess.run, env=as_shop(app)[1], capture_output=True, text=True)
    plain, named = dump(["pg_dump"]), dump(["pg_dump", "--schema=public"])
    assert plain.returncode == 1 and "permission denied for schema" in plain.stderr and not plain.stdout
    assert named.returncode == 0 and "COPY public.app_orders" in named.stdout


async def test_no_number_is_issued_twice_by_a_sequence_that_had_a_cache(app):
    await app.everywhere("CREATE TABLE app_cached (id bigint GENERATED BY DEFAULT AS IDENTITY (CACHE 20) PRIMARY KEY)")
    app.must("adopt")
    async with app.guard() as opened, app.connect() as first, app.connect() as second:

        async def insert(connection, count):
            async with opened.transaction(connection):
                sql = "INSERT INTO app_cached SELECT FROM generate_series(1, $1) RETURNING id"
                return [row[0] for row in await connection.fetch(sql, count)]

        issued = await insert(first, 1) + await insert(second, 100)
        await app.write("DELETE FROM app_cached WHERE id > 50")
        await app.sql(app.writer, "SELECT setval('app_cached_id_seq', (SELECT max(id) FROM app_cached))")
        assert min(await insert(first, 3)) > max(issued)


async def test_a_failover_s_report_is_incomplete_while_a_table_is_forgotten(app):
    await app.everywhere("CREATE TABLE app_late (id int PRIMARY KEY)")
    await app.write("INSERT INTO app_late VALUES (1)")
    assert "never run for app_late" in app.fail_over("needs_attention")["reason"]
    await app.everywhere("DROP TABLE app_late")
    app.rejoin()


async def test_an_audit_says_that_a_rebuilt_site_has_no_tables(app):
    nodes = [node.name for node in app.lab.nodes(app.standby, "rows")]
    app.lab.wipe(*nodes)
    app.lab.start(*nodes)
    app.rejoin()
    assert f"{app.standby} has no table app_notes" in app.must("audit", outcome="needs_attention")["reason"]


async def test_composite_types_that_differ_keep_a_table_from_being_adopted(app):
    await app.sql(app.writer, "CREATE TYPE corner AS (x int, y int)")
    await app.sql(app.standby, "CREATE TYPE corner AS (y int, x int)")
    await app.everywhere(
        "CREATE TYPE shape AS (corners corner[]); CREATE TABLE app_plots (id int PRIMARY KEY, at shape)"
    )
    assert "corner (y integer, x integer)" in str(app.must("adopt", outcome="refused")["problems"])
    await app.everywhere("DROP TABLE app_plots")
