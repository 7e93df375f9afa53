"""One application's life under `siteswitch adopt`, from observing to removal. The tests share a lab, in order."""

import asyncio
import subprocess

import asyncpg
import psycopg
import pytest

from siteswitch import guard
from siteswitch.operations.status.survey import Survey
from siteswitch.site.wiring import open_site
from siteswitch.stores.postgres import PostgresRows

pytestmark = pytest.mark.bare

SCHEMA = """
    CREATE TYPE mood AS ENUM ('calm', 'cross');
    CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE NOT NULL, visits integer NOT NULL DEFAULT 0);
    CREATE TABLE posts (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        author integer NOT NULL REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
        words text, length integer GENERATED ALWAYS AS (length(words)) STORED);
    CREATE TABLE "Odd ""name"" %s" (
        "a b" text, day date, doc json, tree jsonb, real float8, money numeric, bytes bytea, moment timestamptz,
        span interval, grid integer[], feeling mood, code char(4), bits bit(3), range int4range,
        PRIMARY KEY ("a b", day));
    CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE public.users SET visits = visits + 1 WHERE id = NEW.author; RETURN NULL; END';
    CREATE TRIGGER count_visit AFTER INSERT ON posts FOR EACH ROW EXECUTE FUNCTION count_visit();
    CREATE TABLE log (line text)"""
ODD = '"Odd ""name"" %s"'
MIGRATED = f"""{SCHEMA}; ALTER TABLE posts DROP length, ADD stars int NOT NULL, ADD luck float8 DEFAULT random();
    ALTER TABLE posts RENAME words TO body"""
TABLES = "users", "posts", ODD
ADOPT = '\n[adopt]\ntables = ["users", "post*", "Odd*"]\nleave_out = ["log"]\n'
REFUSED = pytest.raises(asyncpg.InsufficientPrivilegeError, match="siteswitch refuses")


async def test_tables_that_cannot_be_adopted_are_named_and_nothing_changes(app):
    await app.sql("east", SCHEMA + "; CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id)")
    app.configure('\n[adopt]\ntables = ["posts", "log", "user", "days"]\n')
    problems = "\n".join(app.must("adopt", outcome="refused")["problems"])
    assert "days is partitioned" in problems
    await app.sql("east", "DROP TABLE days")
    for expected in ("matches `user`", "log has no primary key", "posts refers to users", "west has no table posts"):
        assert expected in problems
    await app.sql("west", SCHEMA + "; ALTER TABLE users ADD extra text; INSERT INTO users (email) VALUES ('west')")
    app.configure(ADOPT)
    assert "only west has extra text" in app.must("adopt", outcome="refused")["problems"][0]
    await app.sql("west", "ALTER TABLE users DROP extra")
    assert "users at west" in app.must("adopt", outcome="refused")["problems"][0]
    assert await app.rows("east", "SELECT to_regnamespace('siteswitch_tables')") == [(None,)]


async def test_observing_refuses_nothing_and_lists_the_bypasses(app):
    await app.write("INSERT INTO users (email) VALUES ('before')")
    app.must("adopt", "--observe")
    await app.write("INSERT INTO users (email) VALUES ('guarded')")
    await app.sql("east", "SET application_name = cron; TRUNCATE posts; UPDATE users SET visits = 1")
    await app.sql("east", "BEGIN; DELETE FROM users; ROLLBACK")
    bypasses = app.must("adopt", "--observe")["bypasses"]
    assert [(b["table"], b["operation"], b["application"], b["statements"]) for b in bypasses] == [
        ("posts", "TRUNCATE", "cron", 1),
        ("users", "UPDATE", "cron", 1),
    ]


async def test_a_standby_with_no_copy_of_observed_tables_does_not_pass_for_one(app):
    async def not_known():
        return (await asyncio.to_thread(app.must, "status"))["at_risk_keys"] is None

    await app.until(not_known, 10)
    assert "first copy of Odd" in app.lab.run("switch", "--to", "west")[1]["reason"]
    async with app.guard("east") as writer, app.guard("west") as standby:
        await writer.view()
        with pytest.raises(guard.Unavailable, match="first copy"):
            await standby.view()


async def test_check_names_the_tables_that_match_and_are_not_adopted(app):
    async with open_site(guard.load_config(app.path_of("east")), "east") as site:
        [problem] = [problem for problem in (await Survey(site, "").check())[0] if "protects" in problem.problem]
    assert problem.problem.startswith('Nothing protects Odd "name" %s, posts, users yet.')


async def test_a_stopped_first_copy_is_never_caught_up_and_resumes_under_writes(app):
    await app.sql(
        "east",
        f"""INSERT INTO users (email) SELECT n FROM generate_series(1, 30000) n;
            INSERT INTO posts (author, words) SELECT id, md5(email) FROM users LIMIT 500;
            INSERT INTO {ODD} VALUES
                ('é"\\,', '0044-03-15 BC', '{{"b":  1, "b": 2}}', 'null', '-0', 'NaN', '\\x00ff', 'infinity',
                 '1 mon -2 days', '[2:3]={{1,NULL}}', 'cross', 'ab', '101', 'empty'),
                ('x', '2020-01-02', NULL, NULL, 0.1::float8 + 0.2, 1.500, '', '2020-01-02 03:04:05.678901+05', NULL,
                 '{{}}', NULL, NULL, NULL, '[1,)')""",
    )
    done = asyncio.Event()

    async def edit(user):
        async with app.guard() as opened, app.connect() as connection:
            await connection.execute("SET DateStyle = 'SQL, DMY'; SET extra_float_digits = -3; SET TimeZone = 'Japan'")
            while not done.is_set():
                async with opened.transaction(connection):
                    await connection.execute(f"INSERT INTO posts (author, words) VALUES ({user}, 'live')")
                    await connection.execute(f"UPDATE {ODD} SET code = '{user}' WHERE day > '2000-01-01'")

    editors = asyncio.gather(edit(5), edit(6))
    app.lab.stall("rows")
    with subprocess.Popen(app.command("--overwrite-standby"), stdout=subprocess.DEVNULL) as first:
        await app.until(lambda: app.rows("east", "SELECT FROM siteswitch.heads WHERE key >= 'table:users' LIMIT 1"))
        first.kill()

    async def status_knows():
        return "first copy" in ((await asyncio.to_thread(app.must, "status"))["sites"]["west"]["note"] or "")

    async def all_that_was_copied_has_arrived():
        count = "SELECT count(*) FROM siteswitch.heads WHERE key >= 'table:users'"
        arrived = await app.rows("west", count) == await app.rows("east", count)
        status = await asyncio.to_thread(app.must, "status")
        assert status["at_risk_keys"] is None
        assert status["sites"]["west"]["stores"]["rows"]["behind_keys"] is None
        assert "first copy" in status["sites"]["west"]["note"]
        return arrived

    await app.until(status_knows)
    app.lab.unstall("rows")
    await app.until(all_that_was_copied_has_arrived)
    assert "first copy" in (await asyncio.to_thread(app.lab.run, "switch", "--to", "west"))[1]["reason"]
    async with app.guard("west") as standby:
        with pytest.raises(guard.Unavailable, match="first copy"):
            await standby.view()

    users = (await asyncio.to_thread(app.must, "adopt"))["tables"]["users"]
    done.set()
    await editors
    assert 0 < users["copied"] < users["rows"] == 30_002
    assert len(await app.agree(*TABLES)) > 30_504

    async def verified():
        """The watermark follows the last edit by a moment."""
        return app.must("status")["sites"]["west"]["stores"]["rows"]["behind_keys"] == 0

    await app.until(verified, 10)
    assert app.must("adopt")["tables"]["users"] == {"rows": 30_002, "copied": 0, "mended": 0}


@pytest.mark.parametrize("site", ["east", "west"])
@pytest.mark.parametrize("prefix", ["", "SET session_replication_role = replica;", "SET CONSTRAINTS ALL IMMEDIATE;"])
async def test_a_change_that_bypasses_the_guard_is_refused(app, site, prefix):
    for change in ("INSERT INTO users VALUES (-1, '')", "UPDATE users SET visits = 9 WHERE id = 1", "TRUNCATE posts"):
        with REFUSED:
            await app.sql(site, prefix + change)
    for matched_or_not in (1, -1):
        with REFUSED:
            await app.sql(site, f"DELETE FROM users WHERE id = {matched_or_not}")
    await app.sql(site, "UPDATE users SET visits = 9 WHERE id = -1; INSERT INTO log VALUES ('not adopted')")


async def test_cascades_key_changes_swaps_and_savepoints_reach_the_standby(app):
    await app.write(
        "DELETE FROM users WHERE id = 5",
        "UPDATE users SET id = 1000001 WHERE id = 6",
        """UPDATE users SET email = 'spare' WHERE id = 7; UPDATE users SET email = '5' WHERE id = 8;
           UPDATE users SET email = '6' WHERE id = 7""",
        """SAVEPOINT s; DELETE FROM users WHERE id = 9; ROLLBACK TO s; SET CONSTRAINTS ALL IMMEDIATE;
           INSERT INTO users VALUES (-5, 'brief'); SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM users WHERE id = -5""",
    )
    await app.agree(*TABLES)
    assert await app.rows("west", "SELECT id, email FROM users WHERE id BETWEEN 5 AND 9 ORDER BY id") == [
        (7, "6"),
        (8, "5"),
        (9, "7"),
    ]
    assert await app.rows("west", "SELECT DISTINCT author FROM posts WHERE words = 'live'") == [(1000001,)]


@pytest.mark.parametrize(
    ("statements", "error"),
    [
        ("INSERT INTO posts (author) VALUES (-7)", asyncpg.ForeignKeyViolationError),
        ("INSERT INTO users (email) SELECT -n FROM generate_series(1, 250001) n", guard.InvalidRequest),
        (f"""INSERT INTO {ODD} ("a b", day) VALUES (repeat('x', 1025), now())""", guard.InvalidRequest),
        (
            "COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE users SET visits = -1 WHERE id = 1",
            guard.InvalidRequest,
        ),
    ],
)
async def test_a_transaction_that_cannot_commit_is_rolled_back(app, statements, error):
    before = await app.agree(*TABLES)
    with pytest.raises(error):
        await app.write(statements)
    assert await app.agree(*TABLES) == before


@pytest.mark.parametrize("autocommit", [True, False])
async def test_psycopg_commits_through_the_blocking_and_the_async_guard(app, autocommit):
    url, password = app.login("east")
    options = {"password": password, "autocommit": autocommit, "row_factory": psycopg.rows.dict_row}
    config = guard.load_config(app.path_of("east"))
    with guard.connect_sync(config, "east") as blocking, psycopg.connect(url, **options) as connection:
        with blocking.transaction(connection) as first:
            connection.execute("UPDATE public.users SET visits = 70 WHERE id = 20")
        with pytest.raises(KeyError), blocking.transaction(connection):
            connection.execute("DELETE FROM public.users WHERE id = 20")
            raise KeyError
    connection = await psycopg.AsyncConnection.connect(url, **options)
    async with app.guard() as opened, connection, opened.transaction(connection) as second:
        await connection.execute("UPDATE public.users SET visits = visits + 1 WHERE id = 20")
    assert 0 < first.version < second.version
    await app.agree("users")
    assert await app.rows("west", "SELECT visits FROM users WHERE id = 20") == [(71,)]


async def test_an_acknowledged_delete_is_never_read_at_a_lagging_or_cut_off_site(app):
    app.lab.stall("rows")
    async with app.guard("west") as standby, app.guard() as opened, app.connect() as east, app.connect("west") as west:
        for user in range(100, 120):
            before = await standby.view()
            async with opened.transaction(east):
                await east.execute(f"DELETE FROM users WHERE id = {user}")
            after = await standby.view()
            assert await west.fetch(f"SELECT FROM users WHERE id = {user}") == []
            assert after.tokens["table:users"] != before.tokens["table:users"]
        app.lab.cut("west", "east")
        app.lab.cut("west", "witness")
        async with opened.transaction(east):
            await east.execute("DELETE FROM users WHERE id = 120")
        with pytest.raises(guard.Unavailable):
            await standby.view()
        app.lab.heal()
        await app.until(standby.view)
        assert await west.fetch("SELECT FROM users WHERE id = 120") == []
    app.lab.unstall("rows")


async def test_a_site_whose_table_keeps_a_deleted_row_serves_nothing(app):
    await app.sql("west", "CREATE PUBLICATION keep FOR TABLE users WITH (publish = 'delete')")
    await app.sql("west", "ALTER TABLE users REPLICA IDENTITY NOTHING")
    async with app.guard("west") as standby:
        await app.write("DELETE FROM users WHERE id = 3000", "UPDATE users SET visits = 77 WHERE id = 3001")
        with pytest.raises(guard.Unavailable, match="row 3000 of users does not fit: cannot delete"):
            await standby.view()
        await app.until(lambda: app.rows("west", "SELECT FROM siteswitch_tables.unplaced WHERE name = '3001'"))
        assert await app.rows("west", "SELECT FROM users WHERE visits = 77 AND id = 3001") == []
        await app.sql("west", "DROP PUBLICATION keep")
        await app.until(standby.view)
    await app.agree("users")


async def test_large_rows_are_copied_and_a_dropped_table_can_be_let_go(app):
    await app.everywhere("CREATE TABLE posters (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), picture bytea)")
    picture = "(SELECT string_agg(sha512(int4send(n)), '') FROM generate_series(1, 8192) n)"
    await app.sql("east", f"INSERT INTO posters (picture) SELECT {picture} FROM generate_series(1, 60)")
    assert app.must("adopt")["tables"]["posters"]["copied"] == 60
    await app.write(f"INSERT INTO posters (picture) SELECT string_agg({picture}, '') FROM generate_series(1, 20)")
    assert len(await app.agree("(SELECT id, sha256(picture) FROM posters)")) == 61
    await app.everywhere("DROP TABLE posters")
    assert "adopt --remove posters" in app.must("adopt", outcome="refused")["problems"][0]
    app.must("adopt", "--remove", "posters")


async def test_an_idle_transaction_at_the_standby_does_not_hold_up_replication(app):
    async with app.connect("west") as idle:
        await idle.execute("BEGIN; SELECT FROM users WHERE id = 30 FOR UPDATE")
        await app.write("UPDATE users SET visits = 30 WHERE id = 30")
        await app.agree("users")
        assert idle.is_closed()


async def test_sequences_hand_out_no_duplicate_after_a_switch(app):
    async def insert(email):
        await app.write(
            f"WITH u AS (INSERT INTO users (email) VALUES ('{email}') RETURNING id) INSERT INTO posts (author) TABLE u"
        )
        query = f"SELECT author, p.id FROM users u JOIN posts p ON author = u.id WHERE email = '{email}'"
        return (await app.rows(app.writer, query))[0]

    numbers = []
    for turn in range(3):
        numbers += [await insert(f"turn {turn}.{n}") for n in range(3)]
        old = app.writer
        app.switch()
        async with app.guard(old) as opened, app.connect(old) as connection:
            with pytest.raises(guard.WrongSite):
                async with opened.transaction(connection):
                    await connection.execute("UPDATE users SET visits = -1 WHERE id = 1")
    for column in zip(*numbers, strict=True):
        assert list(column) == sorted(set(column))
    await app.agree(*TABLES)


async def test_a_schema_change_at_one_site_holds_back_a_switch_until_both_have_it(app):
    change = """ALTER TABLE posts ADD stars integer NOT NULL DEFAULT 3; ALTER TABLE posts ALTER stars DROP DEFAULT;
                ALTER TABLE posts ADD luck float8 DEFAULT random(); ALTER TABLE posts DROP length;
                ALTER TABLE posts RENAME words TO body"""
    await app.sql(app.writer, change)
    await app.write("INSERT INTO posts (author, body, stars) VALUES (1, 'new', 5)")
    await app.until(lambda: app.rows(app.standby, "TABLE siteswitch_tables.unplaced"))
    assert "lacks the column" in app.lab.run("switch", "--to", app.standby)[1]["reason"]
    assert any("does not fit" in found["problem"] for found in app.lab.run("check")[1]["problems"])
    assert "differs between the sites" in app.must("adopt", outcome="refused")["problems"][0]

    await app.sql(app.standby, change)
    app.must("adopt")
    await app.agree(*TABLES)
    app.switch()
    assert await app.rows(app.writer, "SELECT stars FROM posts WHERE body = 'new'") == [(5,)]


async def test_running_it_again_puts_right_what_was_done_with_the_triggers_off(app):
    before = await app.agree(*TABLES)
    damage = """UPDATE users SET visits = -4 WHERE id = 40; DELETE FROM users WHERE id = 4000;
                INSERT INTO users VALUES (-9, '')"""
    no_cascade = "SET session_replication_role = replica"  # `posts` would refuse its DELETE, though that finds no row.
    await app.sql(app.standby, f"ALTER TABLE users DISABLE TRIGGER USER; {no_cascade}; {damage}")
    assert "1 rows that" in app.must("adopt", outcome="needs_attention")["problems"][0]
    assert app.must("adopt", "--overwrite-standby")["tables"]["users"]["mended"] == 1
    assert await app.agree(*TABLES) == before
    with REFUSED:
        await app.sql(app.standby, "DELETE FROM users WHERE id = 4000")


async def test_a_wiped_standby_serves_nothing_until_it_is_adopted_again(app):
    before = await app.agree(*TABLES)
    nodes = [node.name for node in app.lab.nodes(app.standby, "rows")]
    app.lab.wipe(*nodes)
    app.lab.start(*nodes)
    app.rejoin()
    assert "not been adopted" in app.lab.run("switch", "--to", app.standby)[1]["reason"]
    await app.sql(app.standby, MIGRATED)
    async with app.guard(app.standby) as standby:
        with pytest.raises(guard.Unavailable):
            await standby.view()
        await asyncio.to_thread(app.must, "adopt")
        await standby.view()
    assert await app.agree(*TABLES) == before
    app.switch()
    await app.write("INSERT INTO users (email) VALUES ('after the wipe')")


async def test_a_wiped_writer_serves_and_commits_nothing_until_it_is_adopted_again(app):
    before = await app.agree(*TABLES)
    nodes = [node.name for node in app.lab.nodes(app.writer, "rows")]
    app.lab.wipe(*nodes)
    app.lab.start(*nodes)

    async def restored():
        return "not been adopted" in app.lab.run("status")[1].get("sites", {}).get(app.writer, {}).get("note", "")

    async def expect_refusals():
        async with app.guard() as writer:
            with pytest.raises(guard.Unavailable):
                await writer.view()
        with pytest.raises(guard.Unavailable):
            await app.write("INSERT INTO users (id, email) OVERRIDING SYSTEM VALUE VALUES (-1, 'too early')")

    await app.until(restored, 120)
    await app.sql(app.writer, MIGRATED)
    await expect_refusals()
    # The states in which `adopt` can be stopped: with its functions installed, and with a table taken but not filled.
    rows = PostgresRows(app.lab.config().places[app.writer].rows[0])
    await rows.tables.install()
    await expect_refusals()
    parity = 1 - app.lab.config().sites.index(app.writer)
    await rows.tables.call("take", "public.users", "table:users", True, False, parity)
    await rows.close()
    await expect_refusals()

    app.must("adopt")
    assert await app.agree(*TABLES) == before
    await app.write("INSERT INTO users (email) VALUES ('after the second wipe')")
    assert len(await app.agree(*TABLES)) == len(before) + 1


async def test_removal_leaves_the_data_and_nothing_else(app):
    before = await app.agree(*TABLES)
    assert "Not adopted: log" in app.must("adopt", "--remove", "log", outcome="refused")["problems"][0]
    assert "posts refers to users" in app.must("adopt", "--remove", "users", outcome="refused")["problems"][0]
    app.must("adopt", "--remove", "posts")
    await app.sql(app.writer, "UPDATE posts SET stars = stars")
    with REFUSED:
        await app.sql(app.writer, "UPDATE users SET visits = 0 WHERE id = 1")
    app.must("adopt", "--remove")
    assert await app.agree(*TABLES) == before
    left = """SELECT tgname::text FROM pg_trigger WHERE tgname LIKE 'siteswitch%'
              UNION ALL SELECT nspname FROM pg_namespace WHERE nspname = 'siteswitch_tables'
              UNION ALL SELECT sequencename FROM pg_sequences WHERE increment_by <> 1
              UNION ALL SELECT 'a revision' FROM siteswitch.revisions WHERE key > 'table:'"""
    for site in ("east", "west"):
        assert await app.rows(site, left) == []
    await app.sql(app.writer, "INSERT INTO users (email) VALUES ('free')")
    await app.write("INSERT INTO users (email) VALUES ('still through the guard')")
    app.must("adopt", "--remove")
    assert not any(app.must("audit")["counts"].values())
