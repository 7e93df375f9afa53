"""No number is handed out twice, and whatever one site may commit, the other can store."""

import json

import asyncpg
import pytest
from tests.stores.owners import open_shop as open_shop
from tests.stores.test_postgres import make as make

from siteswitch.protocol.layouts import differences, sequence_obstacles

pytestmark = pytest.mark.timeout(300)

STILL_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/numbers-handed-out-again.md")
COUNTING = "CREATE SEQUENCE tickets; CREATE TABLE t (id serial PRIMARY KEY, ticket bigint DEFAULT nextval('tickets'))"


@pytest.fixture
async def counting(open_shop):
    shop = await open_shop()
    await shop.run(COUNTING)
    await shop.adopt("t")
    await shop.tables.keep_sequences({"tickets": (await shop.tables.sequences())["tickets"].oid}, 1)
    return shop


async def draw(connection, sequence, count=1):
    return await connection.fetchval(f"SELECT max(nextval('{sequence}')) FROM generate_series(1, {count})")


@pytest.mark.parametrize(
    ("restart", "use"),
    [
        ("TRUNCATE t RESTART IDENTITY", "SELECT nextval('t_id_seq')"),
        ("ALTER SEQUENCE t_id_seq RESTART", "SELECT nextval('t_id_seq')"),
        ("ALTER SEQUENCE tickets RESTART", "SELECT nextval('tickets')"),
        ("SELECT setval('tickets', 1)", "INSERT INTO t DEFAULT VALUES RETURNING ticket"),
        pytest.param("SELECT setval('tickets', 1)", "SELECT nextval('tickets')", marks=STILL_OPEN),
    ],
)
async def test_a_sequence_that_is_set_back_repeats_no_number_within_that_transaction(counting, restart, use):
    owner = await counting.connect()
    for count in (40, 20):  # Nothing hears of the last draws.
        await counting.tables.tend_sequences(1)
        last = max([await draw(owner, sequence, count) for sequence in ("t_id_seq", "tickets")])
    await owner.execute(f"BEGIN; {restart}")
    assert await owner.fetchval(use) > last


async def test_a_restart_repeats_none_of_its_own_transaction_s_numbers(counting):
    owner = await counting.connect()
    insert = "INSERT INTO t SELECT FROM generate_series(1, 50) RETURNING id, ticket"
    for restart in (
        "TRUNCATE t RESTART IDENTITY; ALTER SEQUENCE tickets RESTART",
        "ALTER SEQUENCE t_id_seq RESTART INCREMENT BY 1; ALTER SEQUENCE tickets RESTART CACHE 20",
        "ALTER SEQUENCE t_id_seq OWNED BY NONE; ALTER SEQUENCE t_id_seq RESTART",
    ):
        await owner.execute("BEGIN")
        last = (await owner.fetch(insert))[-1]
        await owner.execute(restart)
        first = (await owner.fetch(insert))[0]
        assert (first["id"] > last["id"], first["ticket"] > last["ticket"]) == (True, True), restart
        await owner.execute("ROLLBACK")


@pytest.mark.parametrize("count", [100, pytest.param(100_000, marks=STILL_OPEN)])
async def test_a_database_that_has_forgotten_its_last_draws_goes_on_above_them(counting, count):
    server, database = counting.server, counting.tables.database
    await database.fetch("SELECT admit(life(), 0, 0)")
    server.stop()
    server.copy_to(earlier := server.disk.with_name("earlier"))
    await server.start()
    owner = await counting.connect()
    known = await draw(owner, "tickets", 50_000)
    given = [await draw(owner, sequence, count) for sequence in ("t_id_seq", "tickets")]
    server.stop()
    server.disk = earlier
    await server.start()
    await counting.tables.pass_forgotten_draws({"loose sequences": {"tickets": known}})
    owner = await counting.connect()
    assert all([await draw(owner, name) > last for name, last in zip(("t_id_seq", "tickets"), given, strict=True)])


@pytest.mark.parametrize(
    ("rule", "value"),
    [
        ("ALTER TABLE t ADD CHECK (v > 0) NOT VALID", "0"),
        ("ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID", "0"),
        ("ALTER TABLE t ADD NOT NULL v NOT VALID", None),
    ],
)
async def test_a_rule_that_is_not_valid_keeps_out_no_committed_row_and_binds_later_ones(open_shop, rule, value):
    shop = await open_shop("18")
    await shop.run(f"CREATE DOMAIN amount AS int; CREATE TABLE t (id int PRIMARY KEY, v amount); {rule}")
    await shop.adopt("t")
    assert await shop.arrive("t", {"id": "1", "v": value}) == []
    with pytest.raises(asyncpg.IntegrityConstraintViolationError):
        await shop.run(f"INSERT INTO t VALUES (2, {value or 'NULL'})")


@pytest.fixture
async def old_and_new(open_shop):
    old, new = await open_shop("16", name="old"), await open_shop("18", name="new")
    await old.tables.take_numbers(new.tables)
    await new.tables.take_numbers(old.tables)
    return old, new


async def test_a_value_that_the_other_site_s_version_lacks_is_refused(old_and_new):
    _, new = old_and_new
    await new.run("CREATE DOMAIN span AS interval; CREATE TABLE t (id int PRIMARY KEY, one interval, many span[])")
    await new.adopt("t")
    owner = await new.connect()
    await owner.execute("BEGIN; INSERT INTO t VALUES (1, '99 years', '{1 day}')")
    assert len((await new.read_for_commit(owner))[0]) == 1
    for values in ("'-infinity', NULL", "NULL, '{infinity}'"):
        await owner.execute(f"ROLLBACK; BEGIN; INSERT INTO t VALUES (1, {values})")
        with pytest.raises(asyncpg.DataError, match="infinite interval"):
            await new.read_for_commit(owner)


async def test_each_version_stems_a_search_column_s_words_in_its_own_way(old_and_new):
    old, new = old_and_new
    for shop in old_and_new:
        await shop.run(
            """CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE RETURN to_tsvector('english', $1);
               CREATE TABLE t (id int PRIMARY KEY, body text,
                               search tsvector GENERATED ALWAYS AS (words(body)) STORED)"""
        )
        await shop.adopt("t")
    owner = await old.connect()
    await owner.execute("BEGIN; INSERT INTO t VALUES (1, 'added')")
    revision = json.loads((await old.read_for_commit(owner))[0][0]["data"])
    assert await new.arrive("t", revision["row"], settings=revision["settings"]) == []
    assert await new.server.sql("SELECT search @@ to_tsquery('english', 'added') FROM public.t")


async def test_the_same_definitions_compare_equal_between_versions_and_other_bounds_do_not(old_and_new):
    async def compared():
        layouts = {shop.server.disk.name: await shop.tables.layout() for shop in old_and_new}
        return " ".join([*differences("t", layouts), *sequence_obstacles(["tickets"], layouts)])

    for shop in old_and_new:
        await shop.run(
            f"""{COUNTING}; CREATE DOMAIN title AS text NOT NULL CHECK (VALUE IS NOT NULL);
                ALTER TABLE t ADD name title, ADD json jsonb UNIQUE, ADD json_value int CHECK (json_value > 0)"""
        )
    assert await compared() == ""
    await old_and_new[0].run(
        "ALTER SEQUENCE t_id_seq AS bigint; ALTER SEQUENCE tickets MAXVALUE 99; ALTER DOMAIN title DROP NOT NULL"
    )
    found = await compared()
    for named in ("sequence for id, of bigint", "tickets is of bigint from 1 to 99 at old", "name that is not null"):
        assert named in found
