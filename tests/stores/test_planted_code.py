"""A function is planted wherever PostgreSQL lets an ordinary role put one. It never runs as the harness."""

import asyncio
import contextlib
import re

import asyncpg
import pytest
from tests.stores.owners import open_shop as open_shop
from tests.stores.owners import planted
from tests.stores.test_postgres import make as make
from tests.stores.test_postgres import until

from siteswitch.stores.base import StoreError

pytestmark = pytest.mark.timeout(600)

TABLE = "CREATE TABLE {t} (id serial PRIMARY KEY, v %s);"
PLAIN = TABLE % "int DEFAULT 1"
ENUM = "CREATE TYPE {t}_enum AS ENUM ('1');"
DOMAIN = "CREATE DOMAIN {t}_domain AS int CHECK ({t}_f());"
ALWAYS = "ALTER TABLE {t} ENABLE ALWAYS %s mine;"
SHADOWS = "".join(
    f"CREATE DOMAIN pg_temp.{name} AS pg_catalog.{name} CHECK (public.temporary_type_f());"
    for name in ("text", "bytea", "jsonb", "int8", "regclass")
)


def function(*details, **more):
    return planted("{t}_g", "{t}", *details, **more)


def cast(source, target, result):
    return function(source, target, result) + f"CREATE CAST ({source} AS {target}) WITH FUNCTION {{t}}_g AS IMPLICIT;"


PLACES = {
    "checked": TABLE % "int CHECK ({t}_f())",
    "defaulted": TABLE % "int, unsent boolean DEFAULT {t}_f()",
    "generated": TABLE % "int, made boolean GENERATED ALWAYS AS ({t}_f()) STORED",
    "indexed": PLAIN + "CREATE INDEX ON {t} (({t}_f() AND v > 0));",
    "predicate": PLAIN + "CREATE INDEX ON {t} (v) WHERE {t}_f() AND v > 0;",
    "exclusion": TABLE % "int, EXCLUDE ((CASE WHEN {t}_f() THEN id END) WITH =)",
    "statistics": PLAIN + "CREATE STATISTICS ON ({t}_f() AND v > 0) FROM {t};",
    "policy": PLAIN + "ALTER TABLE {t} ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON {t} USING ({t}_f());",
    "domain": DOMAIN + TABLE % "{t}_domain DEFAULT 1",
    "domain_default": "CREATE DOMAIN {t}_domain AS boolean DEFAULT {t}_f();" + TABLE % "int, unsent {t}_domain",
    "array_of_domain": DOMAIN + TABLE % "{t}_domain[] DEFAULT '{{1}}'",
    "composite": DOMAIN + "CREATE TYPE {t}_pair AS (a {t}_domain);" + TABLE % "{t}_pair DEFAULT '(1)'",
    "row_type": DOMAIN + "CREATE TABLE {t}_other (a {t}_domain);" + TABLE % "{t}_other DEFAULT '(1)'",
    "range_of_domain": DOMAIN + "CREATE TYPE {t}_range AS RANGE (SUBTYPE = {t}_domain);" + TABLE % "{t}_range",
    "range_distance": function("float8, float8", "float8", "$1 - $2")
    + "CREATE TYPE {t}_range AS RANGE (SUBTYPE = float8, SUBTYPE_DIFF = {t}_g);"
    + TABLE % "{t}_range"
    + "CREATE INDEX ON {t} USING gist (v);",
    "cast_to_text": ENUM + cast("{t}_enum", "text", "'1'") + TABLE % "{t}_enum DEFAULT '1'",
    "cast_from_text": ENUM + cast("text", "{t}_enum", "'1'") + TABLE % "{t}_enum DEFAULT '1'",
    "cast_to_json": ENUM + cast("{t}_enum", "json", "'1'") + TABLE % "int CHECK (JSON_ARRAY(v, '1'::{t}_enum) IS JSON)",
    "cast_after_its_check": ENUM + TABLE % "int CHECK ('1'::{t}_enum::text = '1')" + cast("{t}_enum", "text", "'1'"),
    "text_to_domain": DOMAIN + TABLE % "int DEFAULT 1 CHECK (cardinality(('{{' || v::text || '}}')::{t}_domain[]) = 1)",
    "cast_to_domain": DOMAIN + TABLE % "int DEFAULT 1 CHECK (v::{t}_domain > 0)",
    "operator": function("int, int")
    + "CREATE OPERATOR <%> (FUNCTION = {t}_g, LEFTARG = int, RIGHTARG = int);"
    + TABLE % "int CHECK (id <%> ANY (ARRAY[v]))",
    "negator": function("int, int")
    + "CREATE OPERATOR !== (FUNCTION = {t}_g, LEFTARG = int, RIGHTARG = int);"
    + "CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int, NEGATOR = !==);"
    + TABLE % "int CHECK (NOT (id === 0))",
    "negator_in_index": function("int, int")
    + "CREATE OPERATOR !=== (FUNCTION = {t}_g, LEFTARG = int, RIGHTARG = int);"
    + "CREATE OPERATOR ==== (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int, NEGATOR = !===);"
    + PLAIN
    + "CREATE INDEX ON {t} (v) WHERE v > 0 AND NOT (v ==== 0);",
    "another_tables_key": "CREATE TABLE {t}_parts (id int) PARTITION BY HASH ((id + {t}_f()::int));"
    + TABLE % "int CHECK (satisfies_hash_partition('public.{t}_parts'::regclass, 1, 0, id))",
    "row_trigger": function(returns="trigger", result="NEW")
    + PLAIN
    + "CREATE TRIGGER mine BEFORE INSERT OR UPDATE ON {t} FOR EACH ROW EXECUTE FUNCTION {t}_g();"
    + ALWAYS % "TRIGGER",
    "deferred_trigger": function(returns="trigger", result="NEW")
    + PLAIN
    + "CREATE CONSTRAINT TRIGGER mine AFTER INSERT ON {t} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION {t}_g();"
    + ALWAYS % "TRIGGER",
    "when_clause": PLAIN
    + "CREATE TRIGGER mine AFTER INSERT ON {t} FOR EACH ROW WHEN (NOT {t}_f())"
    + " EXECUTE FUNCTION siteswitch_tables.capture('table:{t}', 't');"
    + ALWAYS % "TRIGGER",
    "rule": PLAIN + "CREATE RULE mine AS ON DELETE TO {t} DO ALSO SELECT {t}_f();" + ALWAYS % "RULE",
    "child": PLAIN + "CREATE TABLE {t}_child () INHERITS ({t}); CREATE INDEX ON {t}_child (({t}_f() AND v > 0));",
    "partition": PLAIN
    + "CREATE TABLE {t}_parent (LIKE {t}) PARTITION BY LIST (({t}_f() AND id > 0));"
    + "ALTER TABLE {t}_parent ATTACH PARTITION {t} FOR VALUES IN (true);",
    "parent_by_key": "CREATE TABLE {t}_parent (id int PRIMARY KEY); INSERT INTO {t}_parent VALUES (1);"
    + "CREATE INDEX ON {t}_parent (({t}_f() AND id > 0));"
    + TABLE % "int DEFAULT 1 REFERENCES {t}_parent",
    "temporary_type": function(
        first=f"IF session_user <> current_user AND pg_my_temp_schema() = 0 THEN {SHADOWS} END IF;"
    )
    + TABLE % "int CHECK ({t}_g())",
}
VALUES = {
    "array_of_domain": "{1}",
    "composite": "(1)",
    "row_type": "(1)",
    "range_of_domain": "[1,2)",
    "range_distance": "[1,2)",
}


def as_harness(shop):
    return sorted(place for place, role in shop.runs() if role not in ("shop", "visitor"))


async def at_once(step):
    return await step()


async def use_in_every_way(shop, name):
    kind, tables, value = f"table:{name}", shop.tables, VALUES.get(name, "1")
    insert = f"INSERT INTO {name} (v) VALUES ('{value}')"
    await shop.run(insert)
    await tables.has_rows((await tables.survey())[name].oid)
    await shop.adopt(name)
    await tables.call("copy_rows", kind, ["1"], shop.next_version(), 0, 0, timeout_s=60)
    await tables.page("take_rows", kind, ["1"])
    assert await shop.arrive(name, {"id": "1", "v": value}, {"id": "100", "v": value}) == []
    assert [rows async for rows, _, _ in tables.compared(kind, at_once)] == [2]
    await tables.fill(kind)
    await tables.orphans(kind)
    owner = await shop.connect(**{"siteswitch.gateway": "off"})
    for level in ("READ COMMITTED", "REPEATABLE READ"):
        await owner.execute(f"BEGIN ISOLATION LEVEL {level}; {insert}; UPDATE {name} SET v = v WHERE id = 1")
        assert len((await shop.read_for_commit(owner))[0]) == 2
        await owner.execute("ROLLBACK")
    with contextlib.suppress(asyncpg.WrongObjectTypeError, asyncpg.InvalidTableDefinitionError):  # As for a partition.
        await owner.execute(f"ALTER TABLE {name} ADD later int DEFAULT 1")
        await owner.execute(f"ALTER TABLE {name} ALTER later TYPE bigint USING NULL")
    await owner.close()
    await tables.call("catch_up_release", kind, 1, True, timeout_s=60)


@pytest.mark.parametrize("superuser", [True, False], ids=["superuser", "no superuser"])
@pytest.mark.parametrize("major", ["16", "17", "18"])
async def test_no_table_s_code_runs_as_the_harness(open_shop, major, superuser):
    """Each is planted before the adoption, as an earlier release may have let it be."""
    shop = await open_shop(major, superuser=superuser)
    for name, definition in PLACES.items():
        await shop.run((planted("{t}_f", "{t}") + definition).format(t=name))
        await use_in_every_way(shop, name)
    assert as_harness(shop) == []
    unreached = {"policy", "cast_to_text", "cast_from_text", "range_distance", "rule"}
    assert {place for place, _ in shop.runs()} >= PLACES.keys() - unreached


OTHER = "CREATE TEMP TABLE other AS SELECT 1 AS one; ALTER TABLE other ADD two text DEFAULT set_config(%s, true);"
OWN_TABLE = "CREATE TYPE word AS ENUM ('a'); CREATE TABLE own (id int PRIMARY KEY, kind word, what word, xid xid8);"
OWN_TABLE += planted("spell", "transition_table", "word", "text", "'a'")
OWN_TABLE += "CREATE CAST (word AS text) WITH FUNCTION spell AS IMPLICIT;"
SHADOWING = """CREATE TRIGGER t AFTER UPDATE ON own REFERENCING OLD TABLE pending NEW TABLE new_rows
               EXECUTE FUNCTION siteswitch_tables.%s;
               INSERT INTO own VALUES (1, 'a', 'a', pg_current_xact_id()); UPDATE own SET id = 2"""
TRICKS = {
    "a_key_that_never_yielded": (
        "visitor",
        "CREATE TEMP TABLE keyless (siteswitch_id bigint, CHECK (pg_temp.f()));"
        + OTHER % "'siteswitch.yielding', jsonb_build_object('keyless'::regclass::oid, 'key')::text",
    ),
    "a_view_with_a_triggers_name": (
        "visitor",
        """CREATE TEMP VIEW mine AS SELECT pg_temp.f() AS seen; SET siteswitch.gateway = off;
           CREATE TRIGGER siteswitch_insert AFTER INSERT ON mine
           EXECUTE FUNCTION suppress_redundant_updates_trigger();"""
        + OTHER % "'siteswitch.columns', '[]'",
    ),
    "a_view_with_a_transition_tables_name": (
        "shop",
        """CREATE TEMP VIEW old_rows AS SELECT WHERE pg_temp.f(); CREATE TABLE own (id int);
           CREATE TRIGGER t AFTER DELETE ON own EXECUTE FUNCTION siteswitch_tables.capture('table:own', 'f');
           DELETE FROM own""",
    ),
    "a_transition_table_for_capture": ("shop", OWN_TABLE + SHADOWING % "capture('table:own', 'f')"),
    "a_transition_table_for_queue_first": ("shop", OWN_TABLE + SHADOWING % "queue_first()"),
    "a_partitioned_table_that_is_measured": (
        "shop",
        """CREATE TABLE own (id int) PARTITION BY LIST ((pg_temp.f() AND id > 0));
           CREATE TRIGGER t BEFORE TRUNCATE ON own EXECUTE FUNCTION siteswitch_tables.capture('table:own', 'f');
           TRUNCATE own""",
    ),
    "a_key_that_yields": ("shop", "ALTER TABLE keyed ADD CONSTRAINT c CHECK (true) /* primary key */"),
}


@pytest.mark.parametrize("major", ["16", "17", "18"])
async def test_no_name_or_setting_of_a_caller_s_leads_the_harness_to_its_code(open_shop, major):
    shop = await open_shop(major)
    await shop.run(planted("checking", "added_key") + "CREATE TABLE keyed (n int CHECK (checking()))")
    await shop.tables.call("add_key", "public.keyed", "siteswitch_id")
    await shop.adopt("keyed")
    for name, (user, sql) in TRICKS.items():
        with contextlib.suppress(asyncpg.InsufficientPrivilegeError):
            await shop.run(f"BEGIN; {planted('pg_temp.f', name)} {sql}; ROLLBACK", user)
    assert as_harness(shop) == []


@pytest.mark.parametrize(
    ("meanwhile", "then"),
    [
        ("ALTER TABLE t RENAME to_json TO id", "INSERT INTO t VALUES (2, 'a')"),
        (
            """CREATE TYPE letter AS ENUM ('a'); CREATE CAST (letter AS text) WITH FUNCTION spell(anyenum)""",
            "ALTER TABLE t ADD letter letter DEFAULT 'a'; DELETE FROM t",
        ),
    ],
    ids=["a column's name that is a function's", "a type that it cannot see"],
)
async def test_an_old_snapshot_leads_the_trigger_to_no_code(open_shop, meanwhile, then):
    shop = await open_shop()
    await shop.run(
        f"""CREATE TYPE word AS ENUM ('a'); {planted("spell", "text", "anyenum", "text", "'a'")}
            {planted("as_json", "json", "word", "json", "'1'")} CREATE CAST (word AS json) WITH FUNCTION as_json;
            CREATE TABLE t (to_json int PRIMARY KEY, word word); INSERT INTO t VALUES (1, 'a')"""
    )
    await shop.tables.call("take", "public.t", "table:t", True, True, 1)
    owner = await shop.connect()
    await owner.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    await shop.run(meanwhile)
    with contextlib.suppress(asyncpg.UndefinedColumnError):
        await owner.execute(then)
    assert as_harness(shop) == []


@pytest.mark.parametrize(
    "index", ["t USING gist (span(id, id + 1))", "t (id) WHERE during @> 500"], ids=["an expression", "a predicate"]
)
async def test_no_index_leads_the_harness_to_a_range_type_s_function(open_shop, index):
    shop, has_column = await open_shop(), "during" in index
    await shop.run(
        f"""{planted("distance", "range", "int, int", "float8", "$1 - $2")}
            CREATE TYPE span AS RANGE (SUBTYPE = int, SUBTYPE_DIFF = distance);
            CREATE TABLE t (id int PRIMARY KEY {", during span" * has_column}); CREATE INDEX ON {index};
            INSERT INTO t SELECT n {", span(n, n + 9)" * has_column} FROM generate_series(1, 999) n; ANALYZE t"""
    )
    await shop.adopt("t")
    assert await shop.arrive("t", {"id": "5000"}) == []
    assert [rows async for rows, _, _ in shop.tables.compared("table:t", at_once)]
    assert shop.runs() == {("range", "shop")}


async def test_code_that_renames_its_table_leads_the_harness_to_no_other(open_shop):
    shop = await open_shop()
    renames = "ALTER TABLE public.t RENAME TO aside; ALTER TABLE public.parts RENAME TO t;"
    idle = "CREATE TRIGGER mine BEFORE UPDATE ON {} FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();"
    await shop.run(
        f"""{planted("f", "key")} {planted("renaming", "check", first=renames)}
            CREATE TABLE parts (id int) PARTITION BY LIST ((f() AND id > 0));
            CREATE TABLE part PARTITION OF parts DEFAULT; CREATE TABLE t (id int PRIMARY KEY CHECK (renaming()));
            {idle.format("t")} {idle.format("parts")} ALTER TABLE t ENABLE ALWAYS TRIGGER mine"""
    )
    await shop.adopt("t")
    await shop.arrive("t", {"id": "1"})
    assert ("check", "shop") in shop.runs()
    assert as_harness(shop) == []


SWAPS = {
    "sequence": (
        "ALTER SEQUENCE t_id_seq RENAME TO aside",
        "CREATE VIEW t_id_seq AS SELECT 1::bigint AS last_value, true AS is_called WHERE f()",
        "all_numbers()",
    ),
    "table": ("ALTER TABLE t RENAME TO aside", "CREATE VIEW t AS SELECT 1 AS id WHERE f()", "orphans('table:u')"),
    "twins": (
        "DROP TABLE app.siteswitch_twins",
        "CREATE TABLE app.siteswitch_twins (id int) PARTITION BY LIST ((f() AND id > 0))",
        "make_twin('siteswitch_twins', 'app'::regnamespace, 'another', true)",
    ),
}


@pytest.mark.parametrize("swapped", SWAPS)
async def test_what_takes_a_name_while_the_harness_waits_for_its_lock_is_not_run(open_shop, swapped):
    shop, (first, second, call) = await open_shop(), SWAPS[swapped]
    await shop.run(
        planted("f", swapped)
        + """CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY REFERENCES t);
             CREATE SCHEMA app"""
    )
    for name in "tu":
        await shop.adopt(name)
    harness = await shop.connect("harness", search_path="siteswitch_tables, siteswitch")
    await harness.execute("SELECT make_twin('siteswitch_twins', 'app'::regnamespace, 'one', true)")
    owner = await shop.connect()
    async with owner.transaction():
        await owner.execute(f"{first}; {second}")
        calling = asyncio.create_task(harness.execute(f"SELECT {call}"))
        await until(lambda: shop.server.sql("SELECT count(*) FROM pg_locks WHERE NOT granted"))
    with contextlib.suppress(asyncpg.PostgresError) if swapped == "twins" else contextlib.nullcontext():
        await calling
    assert as_harness(shop) == []


async def test_a_schema_is_renamed_only_between_the_harness_s_unconfined_statements(open_shop):
    shop = await open_shop()
    await shop.run("CREATE SCHEMA app; CREATE SEQUENCE app.counter START 7")
    harness = await shop.connect("harness", search_path="siteswitch_tables, siteswitch")
    other = await shop.connect("harness", search_path="siteswitch_tables, siteswitch")
    async with harness.transaction():
        assert await harness.fetchval("SELECT next_number('app.counter')") == 7
        renaming = asyncio.create_task(shop.run("ALTER SCHEMA app RENAME TO aside"))
        await until(lambda: shop.server.sql("SELECT count(*) FROM pg_locks WHERE NOT granted"))
        assert await other.fetchval("SELECT next_number('app.counter')") == 7  # It does not wait, and is confined.
    await renaming


@pytest.mark.parametrize("schema", ["siteswitch", "siteswitch_tables"])
async def test_a_schema_that_another_role_has_made_is_not_taken_for_the_harness_s(open_shop, schema):
    shop = await open_shop(install=False)
    if schema != "siteswitch":
        await shop.rows.install(2)
    await shop.run(
        f"""CREATE SCHEMA {schema}; {planted(f"{schema}.f", "schema")}
            {planted(f"{schema}.obj_description", "overload", "regnamespace, text", "text", "''")}
            CREATE VIEW {schema}.format AS SELECT 1 AS version WHERE {schema}.f()"""
    )
    with contextlib.suppress(StoreError):
        assert not await shop.tables.installed()
    for install in (lambda: shop.rows.install(2), shop.tables.install):
        with pytest.raises(StoreError, match=f"{schema} belongs to the role shop"):
            await install()
    assert as_harness(shop) == []


@pytest.mark.parametrize("major", ["16", "17", "18"])
async def test_no_function_of_the_harness_s_can_be_compiled_with_a_caller_s_types(open_shop, major):
    """A validator compiles a function under its caller's search path, and the session keeps that for later calls."""
    shop = await open_shop(major)
    await shop.run(planted("temporary_type_f", "type") + "CREATE TABLE t (id serial PRIMARY KEY)")
    await shop.adopt("t")
    owner = await shop.connect()
    await owner.execute(SHADOWS + "SET search_path = public, siteswitch_tables, siteswitch")
    callable_ = """SELECT oid FROM pg_proc WHERE pronamespace = 'siteswitch_tables'::regnamespace
                   AND has_function_privilege(oid, 'EXECUTE')"""
    for (function,) in await owner.fetch(callable_):
        with contextlib.suppress(asyncpg.PostgresError):
            await owner.execute(f"SELECT plpgsql_validator({function})")
    await owner.execute("BEGIN; INSERT INTO t DEFAULT VALUES")
    await shop.read_for_commit(owner)
    await owner.execute("SELECT siteswitch_tables.vet_locks(), siteswitch_tables.vet_rows()")
    assert as_harness(shop) == []
    sources = await owner.fetch(callable_.replace("oid FROM", "prosrc FROM"))
    blocks = re.findall(r"DECLARE(.*?)BEGIN", "".join(source for (source,) in sources), re.DOTALL)
    declared = set(re.findall(r"(?:\A|;)(?:\s|--.*)*\w+ (?:constant )?([\w.]+)", ";".join(blocks)))
    assert "pg_catalog.text" in declared
    assert {name for name in declared if "." not in name} <= {"bigint", "boolean", "integer"}  # These are keywords.
