"""A restore from a dump makes each table anew, and leaves whatever the dump lacks."""

import asyncio
import contextlib
import re
import subprocess
from functools import partial

import asyncpg
import pytest

from siteswitch import guard
from siteswitch_lab.binaries import program

pytestmark = pytest.mark.bare

REMEDY = "DROP SCHEMA siteswitch_tables"
CONVERT = "SET event_triggers = off; ALTER TABLE"
"""Releases up to 0.5.0 let it change values, and their databases and backups must still come right."""


def run(app, site, name, *words, feed=None):
    url, password = app.login(site)
    command = [program(name), f"--dbname={url}", "--no-subscriptions", *words]
    return subprocess.run(command, env={"PGPASSWORD": password}, input=feed, stdout=subprocess.PIPE, check=True).stdout


async def restore(app, site, dump):
    await asyncio.to_thread(run, app, site, "pg_restore", "--clean", "--if-exists", feed=dump)


async def is_refused_for_the_dump(attempt):
    """It must be refused each time, though a lapsed lease may be the cause at first."""
    with pytest.raises(guard.Unavailable) as raised:
        await attempt()
    return REMEDY in str(raised.value.__cause__) or "items has been made anew" in str(raised.value)


async def test_a_dump_from_before_the_first_adoption_is_not_served(app):
    await app.everywhere("CREATE TABLE items (name text PRIMARY KEY); INSERT INTO items VALUES ('kept'), ('deleted')")
    dumps = {site: run(app, site, "pg_dump", "-Fc") for site in (app.standby, app.writer)}
    app.configure('\n[adopt]\ntables = ["items"]\n')
    app.must("adopt", "--overwrite-standby")
    await app.write("INSERT INTO items VALUES ('new')", "DELETE FROM items WHERE name = 'deleted'")
    for site, dump in dumps.items():
        await app.agree("items")
        async with app.guard(site) as opened, app.connect(site) as connection:
            await restore(app, site, dump)

            async def is_named():
                return REMEDY in str((await asyncio.to_thread(app.lab.run, "check"))[1]["problems"])

            async def insert(opened=opened, connection=connection):
                async with opened.transaction(connection):
                    await connection.execute("INSERT INTO items VALUES ('never copied')")

            await app.until(is_named)
            for attempt in (opened.view, insert):
                await app.until(partial(is_refused_for_the_dump, attempt))

        async def adopted():
            return app.adopt("--overwrite-standby")["outcome"] == "done"

        await app.drop_harness_schema(site)
        await app.until(adopted, 180)
        assert await app.agree("items") == ["(kept)", "(new)"]


async def test_a_dump_that_lacks_the_harness_s_schemas_is_not_served(app):
    async def adopted():
        return app.adopt("--overwrite-standby")["outcome"] == "done"

    await app.write("INSERT INTO items VALUES ('dumped')")
    dump = run(app, app.writer, "pg_dump", "-Fc", "--table=items", "--section=pre-data", "--section=data")
    await app.write("DELETE FROM items WHERE name = 'dumped'")
    await app.agree("items")
    async with app.guard() as opened:
        await restore(app, app.writer, dump)
        await app.sql(app.writer, "ALTER TABLE items ADD PRIMARY KEY (name)")
        await app.until(partial(is_refused_for_the_dump, opened.view))
    await app.drop_harness_schema(app.writer)
    await app.until(adopted, 180)
    assert await app.agree("items") == ["(kept)", "(new)"]


async def test_nothing_commits_from_the_first_statements_of_a_restore(app):
    dump = run(app, app.writer, "pg_dump", "--clean", "--schema-only").decode()
    before_any_constraint = dump[: dump.index("DROP CONSTRAINT")].splitlines()
    async with app.guard() as opened, app.connect() as connection:
        with pytest.raises(guard.Unavailable, match="restore"):
            async with opened.transaction(connection):
                await connection.execute("DELETE FROM items WHERE name = 'new'")
                await app.sql(app.writer, first := next(line for line in before_any_constraint if "DROP" in line))
    await app.sql(app.writer, ";".join(re.findall(rf"(?:CREATE|ALTER){first[4:-1]} [^;]*", dump)))
    assert await app.agree("items") == ["(kept)", "(new)"]


@pytest.fixture(scope="module")
def _ruled(app):
    rules = """
        CREATE TABLE ruled (id int PRIMARY KEY, up int CONSTRAINT up REFERENCES ruled,
                            n int CONSTRAINT low CHECK (n < 9));
        CREATE UNIQUE INDEX negative ON ruled ((-id));
        CREATE FUNCTION same() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER same BEFORE UPDATE ON ruled FOR EACH ROW EXECUTE FUNCTION same();
        CREATE POLICY anyone ON ruled USING (true);
        CREATE RULE told AS ON DELETE TO ruled DO ALSO NOTHING"""
    asyncio.run(app.everywhere(rules))
    app.configure('\n[adopt]\ntables = ["items", "ruled"]\n')
    app.must("adopt")


@pytest.mark.usefixtures("_ruled")
@pytest.mark.parametrize("session", ["", "SET siteswitch.gateway = on; SET check_function_bodies = false;"])
@pytest.mark.parametrize(
    ("drop", "rule"),
    [
        ("ALTER TABLE ONLY ruled DROP CONSTRAINT up", "constraint up"),
        (
            "ALTER TABLE ruled RENAME CONSTRAINT low TO small; ALTER TABLE ruled DROP CONSTRAINT small",
            "constraint small",
        ),
        ("DROP INDEX negative", "index negative"),
        ("CREATE UNIQUE INDEX newest ON ruled (n); DROP INDEX newest", "index newest"),
        ("DROP TRIGGER same ON ruled", "trigger same"),
        ("DROP FUNCTION same CASCADE", "trigger same"),
        ("DROP POLICY anyone ON ruled", "policy anyone"),
        ("DROP RULE told ON ruled", "rule told"),
    ],
)
async def test_a_dump_s_script_drops_no_rule(app, session, drop, rule):
    with pytest.raises(asyncpg.InsufficientPrivilegeError, match=f"the {rule} of ruled outside a migration"):
        await app.sql(app.writer, f"SET siteswitch.migration = off; {session} {drop}")


@pytest.mark.usefixtures("_ruled")
async def test_a_dump_s_script_drops_no_rule_though_its_session_may_migrate(app):
    script = run(app, app.writer, "pg_dump", "--clean", "--table=ruled").decode()
    settings = "".join(re.findall(r"^SET .*", script[: script.index("DROP ")], re.MULTILINE))
    async with app.connect() as connection:
        await connection.execute(f"{settings} BEGIN")
        with pytest.raises(asyncpg.InsufficientPrivilegeError, match="the policy anyone of ruled outside a migration"):
            await connection.execute("DROP POLICY anyone ON ruled")
        await connection.execute("ROLLBACK; RESET ALL; BEGIN; SET check_function_bodies = false")
        await connection.execute("DROP POLICY anyone ON ruled; ROLLBACK")


@pytest.mark.usefixtures("_ruled")
async def test_a_rule_that_was_dropped_behind_the_event_triggers_is_missed(app):
    await app.sql(app.writer, "SET event_triggers = off; ALTER TABLE ruled DROP CONSTRAINT low")
    await app.sql(app.writer, "SELECT siteswitch_tables.note_storage()")
    try:
        with pytest.raises(guard.Unavailable):
            await app.write("INSERT INTO ruled VALUES (-1, NULL, 9)")
    finally:
        await app.sql(app.writer, "ALTER TABLE ruled ADD CONSTRAINT low CHECK (n < 9) NOT VALID")
    await app.sql(app.writer, "ALTER TABLE ruled VALIDATE CONSTRAINT low")
    await app.until(partial(serves, app, app.writer))


@pytest.mark.usefixtures("_ruled")
@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE ruled DROP CONSTRAINT up, ADD CONSTRAINT up FOREIGN KEY (up) REFERENCES ruled ON DELETE CASCADE",
        "ALTER TABLE ruled DROP n",
        "DROP INDEX CONCURRENTLY negative",
        "SET siteswitch.gateway = on; DROP POLICY anyone ON ruled",
    ],
)
async def test_what_no_dump_sends_passes_for_a_migration(app, change):
    for site in (app.writer, app.standby):
        async with app.connect(site) as connection:
            await connection.execute("SET siteswitch.migration = off")
            await connection.execute(change)
    await app.write("INSERT INTO ruled (id) SELECT count(*) FROM ruled")


async def test_a_restore_that_breaks_off_after_only_a_unique_index_is_not_taken_for_a_migration(app):
    await app.everywhere(index := "CREATE UNIQUE INDEX lowered ON items (lower(name))")
    async with app.guard() as opened, app.connect() as connection:
        await app.sql(app.writer, "SET application_name = pg_restore; DROP INDEX lowered; RESET application_name")
        await app.sql(app.writer, "ALTER TABLE items ALTER name SET STATISTICS 50")  # No other migration excuses it.
        with pytest.raises(guard.Unavailable, match="a restore has left items without its index lowered"):
            async with opened.transaction(connection):
                await connection.execute("UPDATE items SET name = name")
    await app.sql(app.writer, index)
    await app.everywhere("DROP INDEX lowered")
    await app.write("UPDATE items SET name = name")


async def test_a_table_that_is_made_anew_takes_no_commit(app):
    await app.everywhere("CREATE TABLE remade (id int PRIMARY KEY)")
    app.configure('\n[adopt]\ntables = ["items", "remade"]\n')
    app.must("adopt")
    for site in (app.standby, app.writer):
        await app.sql(site, "DROP TABLE remade; CREATE TABLE remade (id int PRIMARY KEY)")
        async with app.guard(site) as opened, app.connect(site) as connection:
            with pytest.raises(guard.Unavailable, match="remade has been made anew"):
                async with opened.transaction(connection):
                    await connection.execute("INSERT INTO remade VALUES (1)")
    async with app.guard() as opened, app.connect() as connection:
        with pytest.raises(guard.Unavailable, match="remade has been made anew"):
            async with opened.transaction(connection):
                await connection.execute("INSERT INTO items SELECT count(*) FROM remade")
    app.must("adopt", "--remove", "remade")
    await app.write("INSERT INTO remade VALUES (1)")


async def test_a_dump_from_before_a_cascade_was_added_takes_no_delete(app):
    async def adopted():
        return app.adopt()["outcome"] == "done"

    async def is_refused_for_the_change():
        with pytest.raises(guard.Unavailable) as raised:
            await opened.view()
        return "before a change to tree" in str(raised.value)

    cascade = "ALTER TABLE tree ADD FOREIGN KEY (parent) REFERENCES tree ON DELETE CASCADE"
    await app.everywhere("CREATE TABLE tree (id int PRIMARY KEY, parent int)")
    app.configure('\n[adopt]\ntables = ["items", "tree"]\n')
    app.must("adopt")
    dump = await asyncio.to_thread(run, app, app.writer, "pg_dump", "-Fc")
    await app.everywhere(cascade)
    app.must("adopt")
    await app.write("INSERT INTO tree VALUES (1, NULL), (2, 1)")
    await app.agree("tree")
    await app.sql(app.writer, "ALTER TABLE tree DROP CONSTRAINT tree_parent_fkey")  # Or the restore takes two tries.
    async with app.guard() as opened:
        await restore(app, app.writer, dump)
        await app.until(is_refused_for_the_change, 60)
        with pytest.raises(guard.Unavailable):
            async with app.connect() as connection, opened.transaction(connection):
                await connection.execute("DELETE FROM tree WHERE id = 1")
    await app.sql(app.writer, cascade)
    await app.until(adopted, 180)
    await app.write("DELETE FROM tree WHERE id = 1")
    assert await app.agree("tree") == []


async def test_a_migration_beside_a_restore_of_another_table_stops_no_commit(app):
    async with app.connect() as restoring:
        await restoring.execute("SET application_name = pg_restore")
        await app.everywhere("ALTER TABLE tree ADD COLUMN label text, DROP CONSTRAINT tree_parent_fkey")
        await app.write("INSERT INTO tree VALUES (3, 3)")
    app.must("adopt")


async def test_a_migration_that_drops_a_unique_index_beside_a_restore_stops_no_commit(app):
    await app.everywhere("CREATE UNIQUE INDEX negated ON tree ((-id))")
    app.must("adopt")
    async with app.connect() as restoring:
        await restoring.execute("SET application_name = pg_restore")
        await app.everywhere("DROP INDEX negated")
        await app.write("UPDATE tree SET parent = parent")
    app.must("adopt")


@pytest.mark.parametrize("rule", ["ADD CONSTRAINT positive CHECK (id > 0)", "ALTER parent SET NOT NULL"])
async def test_a_dump_from_before_a_constraint_takes_no_row_that_breaks_it(app, rule):
    async def is_refused_for_the_change():
        with pytest.raises(guard.Unavailable):
            async with app.connect() as connection, opened.transaction(connection):
                await connection.execute("INSERT INTO tree VALUES " + ("(-1, 3)" if "CHECK" in rule else "(4, NULL)"))
        with pytest.raises(guard.Unavailable) as raised:
            await opened.view()
        return "before a change to tree" in str(raised.value)

    async def adopted():
        return app.adopt()["outcome"] == "done"

    dump = await asyncio.to_thread(run, app, app.writer, "pg_dump", "-Fc")
    await app.everywhere(f"ALTER TABLE tree {rule}")
    await app.write(f"UPDATE tree SET label = '{rule}'")
    await app.agree("tree")
    async with app.guard() as opened:
        await restore(app, app.writer, dump)
        await app.until(is_refused_for_the_change, 60)
    await app.sql(app.writer, f"ALTER TABLE tree {rule}")
    await app.until(adopted, 180)
    assert await app.agree("tree") == [f'(3,3,"{rule}")']


async def test_a_restore_that_breaks_off_after_its_first_constraint_is_not_taken_for_a_migration(app):
    async with app.guard() as opened, app.connect() as connection:
        await app.sql(app.writer, "SET application_name = pg_restore; ALTER TABLE ONLY tree DROP CONSTRAINT positive")
        with pytest.raises(guard.Unavailable):
            async with opened.transaction(connection):
                await connection.execute("INSERT INTO tree VALUES (-1, 3)")
    await app.sql(app.writer, "ALTER TABLE tree ADD CONSTRAINT positive CHECK (id > 0)")
    await app.write("INSERT INTO tree VALUES (4, 3)")
    app.must("adopt", "--remove", "tree")


async def test_a_dump_from_before_a_table_was_made_is_restored_by_the_runbook_s_steps(app):
    later = "CREATE TABLE later (name text PRIMARY KEY REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE)"
    dump = await asyncio.to_thread(run, app, app.writer, "pg_dump", "-Fc")
    await app.everywhere(later)
    app.configure('\n[adopt]\ntables = ["items", "later"]\n')
    app.must("adopt")
    await app.write("INSERT INTO later VALUES ('kept')")
    await app.agree("later")

    await app.sql(app.writer, "DROP TABLE later")
    async with app.guard() as opened, app.connect() as connection:
        for change in ("DELETE FROM items", "UPDATE items SET name = 'renamed'"):
            with pytest.raises(guard.Unavailable, match="later has been dropped"):
                async with opened.transaction(connection):
                    await connection.execute(f"{change} WHERE name = 'kept'")
        async with opened.transaction(connection):
            await connection.execute("INSERT INTO items VALUES ('beside')")
    await restore(app, app.writer, dump)
    await app.sql(app.writer, later)

    async def adopted():
        return app.adopt()["outcome"] == "done"

    await app.until(adopted, 180)
    assert await app.agree("later") == ["(kept)"]
    await app.everywhere("ALTER TABLE later DROP CONSTRAINT later_name_fkey, ADD FOREIGN KEY (name) REFERENCES items")
    app.must("adopt")


async def test_adopt_keeps_the_writer_s_reversal_of_a_migration_that_the_standby_was_restored_to_before(app):
    await app.everywhere("CREATE TABLE prices (price numeric(9, 2), id int PRIMARY KEY)")
    await app.sql(app.writer, "INSERT INTO prices VALUES (10, 1)")
    app.configure('\n[adopt]\ntables = ["items", "later", "prices"]\n')
    app.must("adopt")
    dump = await asyncio.to_thread(run, app, app.standby, "pg_dump", "-Fc")
    await app.everywhere(f"{CONVERT} prices ALTER price TYPE bigint USING price * 100")
    app.must("adopt")
    await restore(app, app.standby, dump)

    async def is_refilled():
        return await app.rows(app.standby, "SELECT price FROM prices") == [(1000,)]

    async def adopted():
        return app.adopt()["outcome"] == "done"

    await app.until(is_refilled)
    await app.sql(app.writer, f"{CONVERT} prices ALTER price TYPE numeric(9, 2) USING price / 100")
    await app.until(adopted, 180)
    assert await app.agree("prices") == ["(10.00,1)"]


TO_CENTS = {
    "retyped": f"{CONVERT} retyped ALTER price TYPE bigint USING price * 100",
    "same_shape": f"{CONVERT} same_shape ALTER price TYPE int USING price * 100",
    "was_empty": f"{CONVERT} was_empty ALTER price TYPE int USING price * 100",
    "unadopted": f"{CONVERT} unadopted ALTER price TYPE bigint USING price * 100",
}


@pytest.fixture(scope="module")
def migrated_again(app):
    """Plain SQL is run again on a writer that was restored to before it. Returns what it would serve or commit then."""

    async def is_refilled():
        return all([await app.rows(app.writer, f"SELECT FROM {table} WHERE id = 2") for table in TO_CENTS])

    async def answers():
        given = []
        async with app.guard() as opened, app.connect() as connection:
            try:
                await opened.view()
                given.append("a read")
            except guard.Unavailable as refusal:
                if "restored to before a change" not in str(refusal):
                    raise
            with contextlib.suppress(guard.Unavailable):
                async with opened.transaction(connection):
                    await connection.execute("UPDATE retyped SET note = 'seen' WHERE id = 1")
                given.append("a commit")
        return [given]

    async def steps():
        for table in TO_CENTS:
            await app.everywhere(f"CREATE TABLE {table} (id int PRIMARY KEY, price int, note text)")
            await app.sql(app.writer, f"INSERT INTO {table} SELECT 1, 10 WHERE '{table}' <> 'was_empty'")
        app.configure(f"\n[adopt]\ntables = {list(TO_CENTS)}\n")
        app.must("adopt")
        dump = await asyncio.to_thread(run, app, app.writer, "pg_dump", "-Fc")
        await app.everywhere(";".join(list(TO_CENTS.values())[:-1]))
        app.must("adopt")
        await app.everywhere(TO_CENTS["unadopted"])
        await app.write(";".join(f"INSERT INTO {table} VALUES (2, 700)" for table in TO_CENTS))
        await restore(app, app.writer, dump)
        await app.until(is_refilled)
        await app.sql(app.writer, ";".join(TO_CENTS.values()))
        return (await app.until(answers))[0]

    return asyncio.run(steps())


def test_a_writer_that_was_restored_to_before_a_migration_serves_and_commits_nothing_until_adopt(migrated_again):
    assert migrated_again == []


async def test_plain_sql_that_is_run_again_on_a_restored_writer_converts_no_row_twice(app, migrated_again):
    async def adopted():
        return app.adopt()["outcome"] == "done"

    await app.until(adopted, 180)
    once = ["(1,1000,)", "(2,700,)"]
    found = {table: await app.agree(table) for table in TO_CENTS}
    assert found == {table: once[1:] if table == "was_empty" else once for table in TO_CENTS}


async def test_a_restore_loses_no_conversion_that_no_write_has_followed(app):
    """The backup has the change to `kept`, and not those to `twice`. Neither has been taken in by `adopt`."""
    tenfold = f"{CONVERT} {{}} ALTER price TYPE int USING price * 10".format
    await app.everywhere(
        "CREATE TABLE kept (id int PRIMARY KEY, price int); CREATE TABLE twice (LIKE kept INCLUDING ALL)"
    )
    app.configure('\n[adopt]\ntables = ["kept", "twice"]\n')
    app.must("adopt")
    await app.write("INSERT INTO kept VALUES (1, 1)")
    await app.agree("kept")

    async def has_noted(site, table, changes):
        files = f"SELECT DISTINCT body->'file' FROM siteswitch_tables.notes WHERE key LIKE '%:{table}'"
        return len(await app.rows(site, files)) == changes

    async def refusal(*arguments):
        answer = app.adopt(*arguments)
        return answer["outcome"] == "done" or ("fail over to" in str(answer) and str(answer["problems"]))

    async def is_the_only_one_named():
        return "a change to twice was" in str(app.lab.run("check")[1]["problems"])

    await app.everywhere(tenfold("kept"))
    await app.until(partial(has_noted, app.writer, "kept", 1))
    dump = await asyncio.to_thread(run, app, app.writer, "pg_dump", "-Fc")
    await app.everywhere(tenfold("twice"))
    await app.write("INSERT INTO kept VALUES (2, 20); INSERT INTO twice VALUES (1, 70)")
    await app.agree("twice")
    await app.everywhere(tenfold("twice"))
    await app.until(partial(has_noted, app.standby, "twice", 2))
    await restore(app, app.writer, dump)
    assert "a change to twice. Run it again" in await app.until(partial(refusal, "--remove", "twice"), 180)
    await app.until(is_the_only_one_named)
    known = "SELECT FROM siteswitch_tables.adopted WHERE (verified->>'table')::oid = 'twice'::regclass"
    await app.until(partial(app.rows, app.writer, known))
    await app.sql(app.writer, f"{tenfold('twice')}; {tenfold('twice')}")
    assert "has converted rows of twice" in await app.until(refusal)
    app.fail_over("needs_attention")
    app.rejoin()
    app.must("adopt")
    assert (await app.agree("kept"), await app.agree("twice")) == (["(1,10)", "(2,20)"], ["(1,700)"])


async def test_a_table_that_a_restore_left_empty_gets_its_rows_back(app):
    await app.everywhere("""
        CREATE FUNCTION is_open() RETURNS boolean LANGUAGE sql STABLE
        RETURN current_setting('application_name') <> 'pg_restore';
        CREATE TABLE offers (id int PRIMARY KEY CHECK (id < 3 OR is_open()))""")
    app.configure('\n[adopt]\ntables = ["offers"]\n')
    app.must("adopt")
    await app.write("INSERT INTO offers VALUES (1), (2), (3)", "DELETE FROM offers WHERE id = 2")
    await app.agree("offers")
    dump = await asyncio.to_thread(run, app, app.standby, "pg_dump", "-Fc")
    with pytest.raises(subprocess.CalledProcessError):
        await restore(app, app.standby, dump)
    await app.write("INSERT INTO offers VALUES (4)")
    assert await app.agree("offers") == ["(1)", "(3)", "(4)"]
    await app.write("DELETE FROM offers")
    await app.agree("offers")

    async def adopted():
        return app.adopt()["outcome"] == "done"

    await app.until(adopted, 180)


async def test_a_restore_beside_the_auditors_needs_only_one_try(app):
    await app.everywhere("CREATE TABLE once (id serial PRIMARY KEY)")
    app.configure('\n[adopt]\ntables = ["once"]\n')
    app.must("adopt")
    dump = await asyncio.to_thread(run, app, app.standby, "pg_dump", "-Fc")
    for _ in range(20):
        await app.write("INSERT INTO once DEFAULT VALUES")
        await asyncio.to_thread(run, app, app.standby, "pg_restore", "--clean", "--if-exists", feed=dump)


async def serves(app, site):
    async with app.guard(site) as opened, app.connect(site) as connection:
        await opened.expect_read(connection)
    return True


async def is_adopted(app):
    return app.adopt()["outcome"] == "done"


async def test_a_restored_site_is_served_though_another_restore_stays_connected(app):
    dump = await asyncio.to_thread(run, app, app.standby, "pg_dump", "-Fc")
    async with app.connect(app.standby) as lingering:
        await lingering.execute("SET application_name = pg_restore")
        await restore(app, app.standby, dump)
        await app.until(partial(serves, app, app.standby))


async def test_a_table_that_has_changed_and_that_a_restore_left_empty_gets_its_rows_back(app):
    await app.write("INSERT INTO offers VALUES (1), (3)")
    await app.agree("offers")
    await app.sql(app.standby, default := "ALTER TABLE offers ALTER id SET DEFAULT 2")
    dump = await asyncio.to_thread(run, app, app.standby, "pg_dump", "-Fc")
    with pytest.raises(subprocess.CalledProcessError):
        await restore(app, app.standby, dump)
    await app.until(partial(serves, app, app.standby))
    served = await app.rows(app.standby, "TABLE offers ORDER BY id")
    await app.sql(app.writer, default)
    await app.write("DELETE FROM offers")
    await app.until(partial(is_adopted, app), 180)
    assert served == [(1,), (3,)]


async def test_a_restore_that_could_not_add_a_cascade_is_not_served(app):
    async def is_named():
        with pytest.raises(guard.Unavailable) as raised:
            await opened.expect_read(connection)
        return "left parts without its constraint parts_id_fkey" in f"{raised.value} {raised.value.__cause__}"

    cascade = "ALTER TABLE parts ADD FOREIGN KEY (id) REFERENCES once ON DELETE CASCADE"
    await app.everywhere(f"CREATE TABLE parts (id int PRIMARY KEY); {cascade}")
    app.configure('\n[adopt]\ntables = ["once", "parts"]\n')
    await app.until(partial(is_adopted, app), 180)
    dump = await asyncio.to_thread(run, app, app.standby, "pg_dump", "-Fc")
    async with app.guard(app.standby) as opened, app.connect(app.standby) as connection:
        with pytest.raises(subprocess.CalledProcessError):
            await restore(app, app.standby, dump.replace(b"REFERENCES public.once(id)", b"REFERENCES public.none(id)"))
        await app.until(is_named)
        await app.sql(app.standby, "SELECT siteswitch_tables.note_storage()")  # No round of the auditors excuses it.
        assert await is_named()
    await app.sql(app.standby, cascade)
    await app.until(partial(serves, app, app.standby))


@pytest.mark.parametrize("role", ["standby", "writer"])
async def test_an_extension_s_table_has_the_committed_rows_after_a_restore(app, role):
    """The dump has neither its rows nor its triggers, and the extension's script inserts rows of its own."""
    site, name = getattr(app, role), f"units_{role}"
    # The servers may run as another user, who cannot enter pytest's folders.
    folder = app.lab.config_path.with_name("extension")
    folder.mkdir(exist_ok=True)
    (folder / f"{name}.control").write_text("default_version = '1'")
    (folder / f"{name}--1.sql").write_text(f"""
        CREATE TABLE {name} (id int PRIMARY KEY, size text);
        INSERT INTO {name} SELECT n, 'shipped' FROM generate_series(1, 200) n""")
    await app.everywhere(f"ALTER ROLE ALL SET extension_control_path = '{folder.parent}'")
    await app.everywhere(f"CREATE EXTENSION {name}")
    await app.sql(app.writer, f"DELETE FROM {name} WHERE id = 200")
    app.configure(f'\n[adopt]\ntables = ["{name}"]\n')
    app.must("adopt", "--overwrite-standby")
    await app.write(f"UPDATE {name} SET size = 'edited' WHERE id = 1; DELETE FROM {name} WHERE id = 2")
    await app.write(f"INSERT INTO {name} VALUES (201, 'added')")
    committed = await app.agree(name)
    dump = await asyncio.to_thread(run, app, site, "pg_dump", "-Fc")
    if role == "standby":  # As the runbook says. Otherwise its triggers keep their function from being dropped.
        await app.sql(site, f"DROP EXTENSION {name}")
    with pytest.raises(subprocess.CalledProcessError) if role == "writer" else contextlib.nullcontext():
        await restore(app, site, dump)
    await app.until(partial(serves, app, site))
    served = [row for (row,) in await app.rows(site, f"SELECT t::text FROM {name} t")]
    assert set(served) ^ set(committed) == set()
    await app.write(f"UPDATE {name} SET size = 'again' WHERE id = 3")
    await app.until(partial(is_adopted, app), 180)
    assert set(await app.agree(name)) ^ set(committed) == {"(3,shipped)", "(3,again)"}
