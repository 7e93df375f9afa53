"""A migration through the gateways, with the writer at work or a failover before `adopt` has ended it."""

import asyncio
from itertools import pairwise

import psycopg
import pytest
from tests.adoption.test_gateway import Gateways

from siteswitch import guard
from siteswitch_lab.gateways import MIGRATIONS_PORT, SQL_PORT, serving, settings
from siteswitch_lab.waiting import wait_for

pytestmark = pytest.mark.bare


class Shop(Gateways):
    def __init__(self, app):
        super().__init__(app)
        self.app = app

    async def create(self, tables, rows):
        await self.app.everywhere(f"SET ROLE shop; {tables}")
        await self.app.sql(self.app.writer, rows)
        self.app.must("adopt")

    def draft(self, sql):
        self._run(self.app.standby, MIGRATIONS_PORT, sql)

    def ask(self, sql):
        wait_for(self.app.lab.folder, "writes", lambda: self.probe(self.app.writer, "/writable") == 200)
        return self._run(self.app.writer, SQL_PORT, sql)

    def _run(self, site, port, sql):
        with psycopg.connect(self.url(site, port), autocommit=True) as connection:
            cursor = connection.execute(sql)
            return cursor.description and cursor.fetchall()

    def fail_over(self):
        self.app.fail_over("needs_attention")

    def rejoin(self):
        assert self.app.lab.run("rejoin", "--site", self.app.standby)[1]["outcome"] in ("done", "needs_attention")


@pytest.fixture(scope="module")
def shop(app):
    asyncio.run(app.everywhere("CREATE USER shop PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO shop"))
    app.configure('\n[adopt]\ntables = ["*"]\n' + settings(app.lab))
    with serving(app.lab, "east", app.path_of("east")), serving(app.lab, "west", app.path_of("west")):
        yield Shop(app)


@pytest.mark.parametrize("first", ["", "SET application_name = tool;"])
async def test_the_writers_rows_wait_for_a_migration_at_the_standby(app, shop, first):
    await shop.create("CREATE TABLE IF NOT EXISTS visits (id int PRIMARY KEY, n int)", "SELECT")
    await app.write("INSERT INTO visits VALUES (1, 0) ON CONFLICT DO NOTHING")
    await app.agree("visits")
    drafting = asyncio.create_task(
        asyncio.to_thread(shop.draft, f"{first} UPDATE visits SET n = 1; SELECT pg_sleep(4)")
    )
    await app.until(lambda: app.rows(app.standby, "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    shop.ask("UPDATE visits SET n = 2")
    try:
        await drafting
    finally:
        app.must("adopt")
    assert await app.agree("visits") == ["(1,2)"]


async def test_a_failover_keeps_no_draft_in_a_new_column_and_loses_no_dropped_one(app, shop):
    await shop.create(
        "CREATE TABLE users (id int PRIMARY KEY, role text); CREATE TABLE homes (id int PRIMARY KEY, street text)",
        "INSERT INTO users VALUES (1, 'admin'), (2, 'admin'); INSERT INTO homes VALUES (1, 'High')",
    )
    step = "ALTER TABLE users ADD is_admin bool NOT NULL DEFAULT false; UPDATE users SET is_admin = true"
    shop.draft(f"{step} WHERE role = 'admin'; ALTER TABLE homes DROP street")
    shop.ask("UPDATE users SET role = 'member' WHERE id = 2")
    shop.ask(f"{step} WHERE role = 'admin'")
    await app.agree("(SELECT id, role FROM users)")
    with pytest.raises(psycopg.OperationalError, match="a migration has changed"):
        shop.connect(app.standby)
    shop.fail_over()
    assert shop.ask("SELECT id FROM users WHERE is_admin") == [(1,)]
    shop.ask("ALTER TABLE homes ADD street text")
    shop.rejoin()
    app.must("adopt")
    assert await app.agree("users", "homes") == sorted(["(1,admin,t)", "(2,member,f)", "(1,High)"])


@pytest.mark.parametrize(
    ("table", "steps", "look", "right"),
    [
        (
            "goods",
            [
                "ALTER TABLE goods ADD cents int; UPDATE goods SET cents = 100 * n",
                "ALTER TABLE goods DROP n; ALTER TABLE goods RENAME cents TO n",
            ],
            "goods",
            ["(2,700)"],
        ),
        (
            "staff",
            [
                "CREATE TABLE grades (id serial PRIMARY KEY, n int); INSERT INTO grades (n) SELECT n FROM staff",
                "ALTER TABLE staff ADD grade int REFERENCES grades",
                "UPDATE staff SET grade = (SELECT id FROM grades WHERE n = staff.n)",
            ],
            "(SELECT s.id, g.n FROM staff s JOIN grades g ON g.id = grade)",
            ["(2,7)"],
        ),
        (
            "sums",
            ["ALTER TABLE sums ADD c int GENERATED ALWAYS AS (2 * n) STORED; ALTER TABLE sums ALTER c DROP EXPRESSION"],
            "sums",
            ["(2,7,14)"],
        ),
    ],
    ids=["a renamed column", "a new table", "a dropped expression"],
)
async def test_a_new_writer_that_cannot_know_the_rows_yields_to_the_old_one(app, shop, table, steps, look, right):
    await shop.create(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)", f"INSERT INTO {table} VALUES (1, 5), (2, 7)")
    for step in steps:
        shop.draft(step)
    for step in (f"DELETE FROM {table} WHERE id = 1", *steps):
        shop.ask(step)
    shop.fail_over()
    with pytest.raises(psycopg.OperationalError):
        shop.connect(app.writer)
    shop.rejoin()
    assert "Switch back" in app.must("adopt", "--overwrite-standby", outcome="refused")["problems"][0]
    app.switch()
    app.must("adopt", "--overwrite-standby")
    assert await app.agree(look) == right


@pytest.mark.parametrize("first", ["standby", "writer"])
async def test_a_failover_between_two_renames_serves_no_old_value(app, shop, first):
    table = f"prices_{first}"
    await shop.create(f"CREATE TABLE {table} (id int PRIMARY KEY, n int)", f"INSERT INTO {table} VALUES (1, 5)")
    (shop.draft if first == "standby" else shop.ask)(rename := f"ALTER TABLE {table} RENAME n TO price")
    shop.ask(f"UPDATE {table} SET {'n' if first == 'standby' else 'price'} = 6; INSERT INTO {table} VALUES (2, 7)")
    shop.fail_over()
    if first == "writer":
        with pytest.raises(psycopg.OperationalError, match="under another name"):
            shop.connect(app.writer)
        await app.sql(app.writer, rename)
    assert shop.ask(f"SELECT price FROM {table} ORDER BY id") == [(6,), (7,)]
    shop.rejoin()
    if first == "standby":
        await app.sql(app.standby, rename)
    app.must("adopt")
    assert await app.agree(table) == ["(1,6)", "(2,7)"]


TRADES = {
    "dropped": ("ALTER TABLE {0} DROP a; ALTER TABLE {0} RENAME b TO a", ["(1,3)", "(2,5)"]),
    "reborn": (
        "ALTER TABLE {0} DROP a; ALTER TABLE {0} ADD a int DEFAULT 5; ALTER TABLE {0} ALTER a DROP DEFAULT",
        ["(1,2,3)", "(2,5,5)"],
    ),
    "swapped": (
        "ALTER TABLE {0} RENAME a TO t; ALTER TABLE {0} RENAME b TO a; ALTER TABLE {0} RENAME t TO b",
        ["(1,1,3)", "(2,4,5)"],
    ),
}


async def create_pairs(shop, table):
    rows = f"INSERT INTO {table} VALUES (1, 1, 2), (2, 4, 5)"
    await shop.create(f"CREATE TABLE {table} (id int PRIMARY KEY, a int, b int)", rows)


@pytest.mark.parametrize("table", TRADES)
async def test_a_failover_after_a_column_took_another_s_name_serves_no_old_value(app, shop, table):
    await create_pairs(shop, table)
    shop.ask(migration := TRADES[table][0].format(table))
    shop.ask(f"UPDATE {table} SET a = 3 WHERE id = 1")
    shop.fail_over()
    with pytest.raises(psycopg.OperationalError, match=f"a column of {table} another's name"):
        shop.connect(app.writer)
    async with app.guard() as opened, app.connect() as connection:
        with pytest.raises(guard.Unavailable, match="another's name"):
            await connection.execute(f"BEGIN; UPDATE {table} SET a = b")
            await opened.commit(connection)
    await app.sql(app.writer, migration)
    assert shop.ask(f"SELECT a FROM {table} ORDER BY id") == [(3,), (5,)]
    shop.rejoin()
    app.must("adopt")
    assert await app.agree(table) == TRADES[table][1]


@pytest.mark.parametrize(("trade", "right"), [("swapped", [(2, 1), (5, 4)]), ("reborn", [(5, 2), (5, 5)])])
async def test_adopt_does_not_come_between_two_runs_that_leave_the_same_names(app, shop, trade, right):
    await create_pairs(shop, table := f"twice_{trade}")
    shop.ask(migration := TRADES[trade][0].format(table))
    [problem] = app.must("adopt", outcome="refused")["problems"]
    assert f"The name a in {table} means one column at {app.writer} and another at {app.standby}" in problem
    await app.sql(app.standby, migration)
    app.must("adopt")
    app.switch()
    assert shop.ask(f"SELECT a, b FROM {table} ORDER BY id") == right


TYPES = {
    "rank": ("ENUM ('admin', 'member')", "admin", "(1,{owner})"),
    "span": ("(low int, high int)", "(1,2)", '(1,"{""(2,)""}")'),
}


@pytest.mark.parametrize(
    ("name", "steps", "reuse"),
    [
        (
            "rank",
            [f"RENAME VALUE '{old}' TO '{new}'" for old, new in pairwise(["admin", "owner"] * 2)],
            "ADD VALUE 'admin'",
        ),
        ("span", ["RENAME ATTRIBUTE low TO first", "ADD ATTRIBUTE top int"], "DROP ATTRIBUTE first"),
    ],
)
async def test_a_type_s_label_or_place_gets_another_meaning_only_after_adopt(app, shop, name, steps, reuse):
    made, value, right = TYPES[name]
    tables = f"CREATE TYPE {name} AS {made}; CREATE TABLE {name}s (id int PRIMARY KEY, held {name}[])"
    await shop.create(tables, f"INSERT INTO {name}s VALUES (1, ARRAY['{value}'::{name}])")
    for step in steps:
        await app.everywhere(f"ALTER TYPE {name} {step}")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="another meaning"):
        shop.ask(f"ALTER TYPE {name} {reuse}")
    app.must("adopt")
    await app.everywhere(f"ALTER TYPE {name} {reuse}")
    app.must("adopt")
    assert await app.agree(f"{name}s") == [right]


async def test_a_standby_that_swapped_columns_first_serves_no_row_from_before_the_writer_s_run(app, shop):
    await create_pairs(shop, "early")
    await app.sql(app.standby, migration := TRADES["swapped"][0].format("early"))
    assert await app.rows(app.standby, "SELECT a, b FROM early WHERE id = 2") == [(5, 4)]
    shop.ask("UPDATE early SET a = 3 WHERE id = 1")
    await app.agree("(SELECT a + b FROM early)")
    with pytest.raises(psycopg.OperationalError, match="rows from before that have arrived"):
        shop.connect(app.standby)
    shop.fail_over()
    with pytest.raises(psycopg.OperationalError):
        shop.connect(app.writer)
    shop.rejoin()
    await app.sql(app.standby, migration)
    app.switch()
    app.must("adopt")
    assert await app.agree("(SELECT id, a, b FROM early)") == ["(1,2,3)", "(2,5,4)"]
    shop.connect(app.standby).close()


async def test_the_first_table_of_another_role_is_a_draft_too(app, shop):
    await app.everywhere("CREATE USER clerk PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO clerk")
    shop.ask("SELECT")
    for site, port, row in ((app.standby, MIGRATIONS_PORT, 1), (app.writer, SQL_PORT, 2)):
        with psycopg.connect(shop.url(site, port), user="clerk") as client:
            client.execute(f"CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks VALUES ({row})")
    shop.fail_over()
    with pytest.raises(psycopg.OperationalError):
        shop.connect(app.writer)
    shop.rejoin()
    app.switch()
    app.must("adopt", "--overwrite-standby")
    assert await app.agree("tasks") == ["(2)"]


async def test_only_a_role_that_can_change_a_table_makes_it_a_draft(app, shop):
    await app.everywhere(
        """CREATE USER guest PASSWORD 'secret'; SET ROLE shop;
           CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
           CREATE FUNCTION add_note() RETURNS void SECURITY DEFINER BEGIN ATOMIC INSERT INTO notes VALUES (2); END"""
    )
    with psycopg.connect(app.login(app.standby)[0], user="guest", password="secret") as client:
        client.execute("PREPARE locking AS DELETE FROM notes; SELECT siteswitch_tables.note_drafted_tables()")
    shop.fail_over()
    shop.connect(app.writer).close()
    shop.rejoin()
    with psycopg.connect(shop.url(app.standby, MIGRATIONS_PORT), user="guest") as client:
        client.execute("SELECT add_note()")
    assert await app.rows(app.standby, "SELECT FROM siteswitch_tables.drafted WHERE relation = 'notes'::regclass")
    app.must("adopt", "--overwrite-standby")
    assert await app.agree("notes") == ["(1)"]


async def test_a_migration_tool_can_truncate_a_table_of_versions_that_is_left_out(app, shop):
    app.configure('\n[adopt]\ntables = ["*"]\nleave_out = ["versions"]\n' + settings(app.lab))
    await shop.create("CREATE TABLE versions (n int); CREATE TABLE pets (id int PRIMARY KEY)", "SELECT")
    for run in (shop.draft, shop.ask):
        run("ALTER TABLE pets ADD name text; INSERT INTO pets VALUES (1, 'Rex')")
        run("TRUNCATE versions; INSERT INTO versions VALUES (2)")
    app.must("adopt")
    app.switch()
    assert shop.ask("SELECT n, name FROM versions, pets") == [(2, "Rex")]
    for run in (shop.draft, shop.ask):
        run("TRUNCATE pets; INSERT INTO pets VALUES (2, 'Tom')")
    app.must("adopt")
    assert await app.agree("pets") == ["(2,Tom)"]


async def test_a_table_that_was_given_a_key_can_get_one_of_its_own(app, shop):
    await app.everywhere("SET ROLE shop; CREATE TABLE grants (role int)")
    app.must("adopt", "--add-keys")
    shop.ask("INSERT INTO grants VALUES (7), (8)")
    await app.agree("grants")
    for step in ("ALTER TABLE grants ADD note text DEFAULT 'primary key'", "ALTER TABLE grants ADD PRIMARY KEY (role)"):
        shop.draft(step)
        assert shop.ask(step) is None
        app.must("adopt")
    shop.ask("DELETE FROM grants WHERE role = 7")
    assert await app.agree("(SELECT role FROM grants)") == ["(8)"]


async def test_an_added_key_shows_and_tells_equal_rows_apart_as_the_command_says(app, shop):
    await app.everywhere("SET ROLE shop; CREATE TABLE twins (n int)")
    app.must("adopt", "--add-keys")
    shop.ask("INSERT INTO twins VALUES (1), (1)")
    assert [len(row) for row in shop.ask("SELECT DISTINCT * FROM twins")] == [2, 2]
    assert len(shop.ask("SELECT DISTINCT n FROM twins")) == 1
