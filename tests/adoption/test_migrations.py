"""What a migration changes is not taken for a true copy until `adopt` has compared it. Each test has its own table."""

import asyncio

import asyncpg
import pytest

from siteswitch import guard

MEMBERS = "INSERT INTO {} VALUES (1, 'Ann'), (2, 'Bob'), (1003, 'Cy')"
VALUES = """INSERT INTO app_values VALUES (1, 10, 1.25, 0.1, '2020-01-02', '2020-01-02 03:04', '007', '{"a":1}'),
                                          (2, 20, NULL, NULL, NULL, NULL, NULL, NULL)"""
UNWATCHED = "SET event_triggers = off; "
"""As under release 0.5.0, whose tables an upgrade finds in any state."""
KEYS = {
    "surrogate": "DROP CONSTRAINT {}_pkey, ADD id serial PRIMARY KEY",
    "still_unique": "DROP CONSTRAINT {}_pkey, ADD id uuid DEFAULT gen_random_uuid() PRIMARY KEY, ADD UNIQUE (number)",
    "composite": "DROP CONSTRAINT {}_pkey, ADD tenant int DEFAULT 7, ADD PRIMARY KEY (tenant, number)",
    "shifted": "DROP number, ADD number serial PRIMARY KEY",
}
SCHEMA = """
    CREATE TABLE app_prices (id int PRIMARY KEY, price numeric(10, 2));
    CREATE TABLE app_rules (id int PRIMARY KEY, code varchar(9) CHECK (code IN ('a', 'b')),
                            a int CHECK (a BETWEEN 1 AND 5 AND a <> 3),
                            total int GENERATED ALWAYS AS (id - a * 2) STORED);
    CREATE TABLE app_values (id int PRIMARY KEY, n int, price numeric(6, 2), ratio real, day date, at timestamp,
                             word varchar(9), doc json);
    CREATE TABLE app_stock (id int PRIMARY KEY, price int);
    CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
""" + "".join(f"CREATE TABLE app_{name} (number int PRIMARY KEY, name text UNIQUE);" for name in KEYS)


@pytest.fixture(scope="module", autouse=True)
def _adopted(app):
    asyncio.run(app.everywhere(SCHEMA))
    asyncio.run(app.sql("east", "INSERT INTO app_prices VALUES (1, 19.49);"))
    asyncio.run(app.sql("east", ";".join(MEMBERS.format(f"app_{name}") for name in KEYS)))
    asyncio.run(app.sql("east", VALUES))
    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    app.must("adopt")


def problems(app):
    return " ".join(found["problem"] for found in app.lab.run("check")[1]["problems"])


async def test_vacuum_full_and_a_plain_index_change_nothing(app):
    await app.sql(app.writer, "VACUUM FULL app_prices")
    await app.sql(app.writer, "CREATE INDEX ON app_prices (price)")
    app.must("switch", "--to", app.standby, "--dry-run")


@pytest.mark.parametrize(
    ("change", "undo"),
    [
        ("CREATE UNIQUE INDEX once ON app_rules (lower(code))", "DROP INDEX once"),
        ("ALTER TABLE app_rules ADD CONSTRAINT low CHECK (id < 9)", "ALTER TABLE app_rules DROP CONSTRAINT low"),
        ("ALTER TABLE app_rules ALTER a SET DEFAULT 2", "ALTER TABLE app_rules ALTER a DROP DEFAULT"),
        (
            "CREATE TRIGGER t BEFORE INSERT ON app_rules FOR EACH ROW EXECUTE FUNCTION nothing()",
            "DROP TRIGGER t ON app_rules",
        ),
        (
            "ALTER TABLE app_rules ALTER total SET EXPRESSION AS ((id - a) * 2)",
            "ALTER TABLE app_rules ALTER total SET EXPRESSION AS (id - a * 2)",
        ),
    ],
)
async def test_a_rule_that_only_the_writer_has_is_a_difference(app, change, undo):
    await app.sql(app.writer, change)
    try:
        assert "app_rules differs between the sites" in problems(app)
    finally:
        await app.sql(app.writer, undo)


async def test_a_check_that_a_dump_has_reworded_is_no_difference(app):
    checks = "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname ~ '^app_rules.*check'"
    before = await app.rows(app.standby, checks)
    for name, text in before:
        await app.sql(app.standby, f"ALTER TABLE app_rules DROP CONSTRAINT {name}, ADD CONSTRAINT {name} {text}")
    assert set(before).isdisjoint(await app.rows(app.standby, checks))
    app.must("adopt")


@pytest.mark.parametrize(
    "change",
    [
        "ALTER n TYPE bigint USING n * 100",
        "ALTER n TYPE int USING NULL",
        "ALTER n TYPE boolean USING n > 0",
        "ALTER price TYPE numeric(6, 1)",
        "ALTER price TYPE int",
        "ALTER price TYPE numeric USING coalesce(price, 0)",
        "ALTER at TYPE date",
        "ALTER day TYPE timestamp USING day + interval '1 hour'",
        "ALTER word TYPE int USING word::int",
        "ALTER word TYPE varchar(2) USING word::varchar(2)",
        "ALTER id TYPE int USING id + 5",
        "ALTER id TYPE int USING 3 - id",
        "RENAME n TO cents; ALTER TABLE app_values ALTER cents TYPE bigint USING cents * 100",
        "ALTER n TYPE int; SET session_replication_role = replica; ALTER TABLE app_values ALTER n TYPE int USING 0",
    ],
)
async def test_no_alter_table_changes_an_adopted_value(app, change):
    for site in (app.writer, app.standby):
        with pytest.raises(asyncpg.InsufficientPrivilegeError, match="Add a column, fill it through the guard"):
            await app.sql(site, f"ALTER TABLE app_values {change}")


async def test_the_table_s_owner_may_change_a_type_if_that_keeps_every_value(app):
    await app.everywhere(
        """CREATE ROLE owner; ALTER TABLE app_values OWNER TO owner; GRANT CREATE ON SCHEMA public TO owner;
           SET ROLE owner; SET DateStyle = German;
           ALTER TABLE app_values RENAME n TO count; ALTER TABLE app_values ALTER count TYPE numeric(9, 2);
           ALTER TABLE app_values ALTER id TYPE bigint, ALTER price TYPE numeric(9, 3), ALTER ratio TYPE float8,
               ALTER day TYPE timestamp, ALTER word TYPE varchar(3), ALTER doc TYPE jsonb, ALTER count TYPE bigint"""
    )
    app.must("adopt")
    assert (await app.agree("app_values"))[0].startswith('(1,10,1.250,0.10000000149011612,"2020-01-02 00:00:00"')


@pytest.mark.parametrize(
    "change",
    [
        "CREATE TABLE up (LIKE app_prices) PARTITION BY LIST (id); ALTER TABLE up ATTACH PARTITION app_prices DEFAULT",
        "CREATE TABLE kin (LIKE app_prices); ALTER TABLE app_prices INHERIT kin",
        "CREATE TABLE kin () INHERITS (app_prices)",
    ],
)
async def test_an_adopted_table_gets_no_parent_and_no_child(app, change):
    with pytest.raises(asyncpg.InsufficientPrivilegeError, match="a partition or a child of"):
        await app.sql(app.writer, change)


async def test_rows_written_between_two_sites_migrations_are_right_before_adopt(app):
    add, swap = "ALTER TABLE app_stock ADD cents int", "ALTER TABLE app_stock DROP price"
    swap += "; ALTER TABLE app_stock RENAME cents TO price"
    await app.write("INSERT INTO app_stock VALUES (1, 10)", add, "UPDATE app_stock SET cents = price * 100", swap)
    await app.write("INSERT INTO app_stock VALUES (2, 700)")
    await app.until(lambda: app.rows(app.standby, "SELECT FROM app_stock WHERE id = 2"))
    await app.sql(app.standby, f"{add}; {swap}")
    found = await app.rows(app.standby, "TABLE app_stock ORDER BY id")
    app.must("adopt")
    assert (found, await app.agree("app_stock")) == ([(1, 1000), (2, 700)], ["(1,1000)", "(2,700)"])


async def test_a_column_that_was_narrowed_and_widened_holds_back_a_switch(app):
    await app.sql(app.standby, UNWATCHED + "ALTER TABLE app_prices ALTER price TYPE numeric(10, 0)")
    await app.sql(app.standby, UNWATCHED + "ALTER TABLE app_prices ALTER price TYPE numeric(10, 2)")
    assert "app_prices has changed" in app.must_refuse("switch", "--to", app.standby)
    app.must("adopt")
    app.switch()
    assert await app.agree("app_prices") == ["(1,19.49)"]


@pytest.mark.parametrize("order", [1, -1])
async def test_placing_gives_way_to_a_migration_of_several_tables(app, order):
    first, second = ("app_prices", "app_shifted")[::order]
    waiting = f"SELECT FROM pg_locks WHERE relation = '{first}'::regclass AND mode = 'RowExclusiveLock' AND NOT granted"
    async with app.connect(app.standby) as migration, migration.transaction():
        await migration.execute(f"LOCK {first}")
        await app.write("UPDATE app_prices SET price = price; UPDATE app_shifted SET name = name")
        await app.until(lambda: app.rows(app.standby, waiting))
        await migration.execute(f"LOCK {second}")


async def test_a_table_that_has_become_a_partition_takes_no_commit(app):
    """Only the parent's triggers would fire."""
    await app.sql(
        app.writer,
        f"""{UNWATCHED} CREATE TABLE all_prices (LIKE app_prices) PARTITION BY RANGE (id);
           ALTER TABLE all_prices ATTACH PARTITION app_prices DEFAULT""",
    )
    try:
        for change in ("INSERT INTO all_prices VALUES (9, 9)", "DELETE FROM all_prices"):
            with pytest.raises(guard.Unavailable, match="app_prices is a partition"):
                await app.write(change)
        await app.until(lambda: app.rows(app.writer, "SELECT FROM siteswitch_tables.changes WHERE changed"))
    finally:
        await app.sql(app.writer, "ALTER TABLE all_prices DETACH PARTITION app_prices; DROP TABLE all_prices")
    assert "app_prices has changed" in problems(app)  # Others may have written through it.
    app.must("adopt")


async def test_the_three_steps_work_for_a_new_primary_key(app):
    """The standby's rows are in another order, so its migration numbers them differently."""
    await app.sql(app.standby, "CLUSTER app_surrogate USING app_surrogate_name_key")
    await app.write("UPDATE app_surrogate SET name = name WHERE number = 1")
    migration = ";".join(f"ALTER TABLE app_{name} {change.format(f'app_{name}')}" for name, change in KEYS.items())
    await app.sql(app.writer, migration)
    await app.write(";".join(f"INSERT INTO app_{name} (number, name) VALUES (2000, 'Di')" for name in KEYS))
    await app.sql(app.standby, migration)
    await app.write(";".join(f"DELETE FROM app_{name} WHERE name = 'Bob'" for name in KEYS))
    async with app.guard(app.standby) as standby:
        with pytest.raises(guard.Unavailable):
            await standby.expect_read()
        wanted = {name: await app.rows(app.writer, f"SELECT t::text FROM app_{name} t ORDER BY 1") for name in KEYS}
        await asyncio.to_thread(app.must, "adopt")
        await app.until(standby.expect_read)
    for name, rows in wanted.items():
        assert (len(rows), await app.agree(f"app_{name}")) == (3, [row for (row,) in rows])
    assert not any(tally["copied"] or tally["mended"] for tally in app.must("adopt")["tables"].values())
    app.switch()
    await app.write("INSERT INTO app_surrogate VALUES (3000, 'Ed')")


async def test_a_failover_as_a_primary_key_changes_brings_no_deleted_row_back(app):
    change = "ALTER TABLE app_shifted DROP CONSTRAINT app_shifted_pkey, ADD PRIMARY KEY (name)"
    await app.write(change, "DELETE FROM app_shifted WHERE name = 'Ann'")
    app.fail_over("needs_attention")
    async with app.guard() as writer:
        with pytest.raises(guard.Unavailable, match="app_shifted"):
            await writer.expect_read()
    app.rejoin()
    await app.sql(app.writer, change)
    assert "Switch back" in app.must("adopt", outcome="refused")["problems"][0]
    app.switch()
    app.must("adopt")
    assert [row.split(",")[0] for row in await app.agree("app_shifted")] == ["(Cy", "(Di"]


@pytest.mark.parametrize("changed", ["writer", "standby"])
async def test_a_failover_s_report_names_a_table_that_has_changed_at_either_site(app, changed):
    """No auditor is at work to notice, so the commit must tell the journal."""
    auditors = [node.name for node in app.lab.nodes(app.writer, "auditor")]
    app.lab.pause(*auditors)
    try:
        await app.sql(getattr(app, changed), "ALTER TABLE app_prices ALTER price TYPE numeric(10, 2) USING price + 0")
        await app.write("UPDATE app_prices SET price = price + 1")
        result = app.lab.run("failover", "--to", app.standby, "--via", app.standby)[1]
        app.writer = result["writer"]
    finally:
        app.lab.resume(*auditors)
    app.rejoin()
    app.must("adopt")
    assert not result["complete"] and "app_prices" in result["reason"]
    await app.agree("app_prices")


async def test_the_report_is_complete_again_once_adopt_has_compared_the_table(app):
    await app.everywhere("ALTER TABLE app_prices ADD token uuid DEFAULT gen_random_uuid()")
    await app.write("INSERT INTO app_prices VALUES (2, 5)")
    assert "app_prices has changed" in problems(app)
    app.must("adopt")
    assert app.fail_over()["complete"]
    app.rejoin()
    await app.agree("app_prices")


async def test_adopt_and_a_repair_end_once_both_sites_have_dropped_a_column_that_a_failover_s_rows_had(app):
    await app.sql(app.standby, "ALTER TABLE app_prices DROP token")
    await app.write("UPDATE app_prices SET price = 8")
    await app.until(lambda: app.rows(app.standby, "TABLE siteswitch_tables.unplaced"))
    app.fail_over(outcome="needs_attention")
    app.rejoin(outcome="needs_attention")
    await app.sql(app.standby, "ALTER TABLE app_prices DROP token")
    app.must("adopt")
    app.must("reconcile")
    await app.write("UPDATE app_prices SET price = price + id")
    assert (await app.agree("app_prices"), app.must("status")["open_findings"]) == (["(1,9.00)", "(2,10.00)"], 0)
