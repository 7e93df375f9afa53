"""A table's code runs as its owner, in a session that other roles have used too. Their types must not run with it."""

import contextlib

import asyncpg
import pytest
from tests.stores.owners import open_shop as open_shop
from tests.stores.owners import planted
from tests.stores.test_postgres import make as make

pytestmark = pytest.mark.timeout(600)

STILL_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/deputies.md#what-is-left")
SLUGS = """CREATE FUNCTION slug(v varchar) RETURNS varchar IMMUTABLE LANGUAGE plpgsql {}
           AS 'DECLARE s text := lower(v); BEGIN PERFORM FROM words; RETURN s; END'; CREATE TABLE words ();
           CREATE TABLE t (id int PRIMARY KEY, v varchar, w varchar GENERATED ALWAYS AS (slug(v)) STORED);
           GRANT INSERT ON t TO visitor; GRANT SELECT ON words TO visitor"""
OWN_TEXT = "CREATE DOMAIN {0}.text AS pg_catalog.text CHECK ({0}.f());"


def roles(shop):
    return {role for _, role in shop.runs()}


async def insert_as_visitor(shop, before, after="SELECT"):
    visitor = await shop.connect("visitor")
    await visitor.execute(f"{before}; BEGIN; INSERT INTO t (id, v) VALUES (1, 'A'); {after}")
    return await shop.read_for_commit(visitor)


@pytest.mark.parametrize(
    ("clause", "temporary", "after"),
    [
        ("SET search_path = public", OWN_TEXT.format("pg_temp"), "SELECT"),
        ("", OWN_TEXT.format("pg_temp"), "ALTER DOMAIN pg_temp.text RENAME TO other"),
        (
            "SET search_path = public",
            "CREATE TEMP VIEW words AS SELECT WHERE pg_temp.f()",
            "GRANT ALL ON words TO shop",
        ),
    ],
    ids=["a type", "a type that the session has compiled in", "a view"],
)
async def test_a_writer_s_temporary_object_does_not_run_as_the_table_s_owner(open_shop, clause, temporary, after):
    shop = await open_shop()
    await shop.run(SLUGS.format(clause))
    await shop.adopt("t")
    with pytest.raises(asyncpg.InsufficientPrivilegeError, match="while this session has the temporary"):
        await insert_as_visitor(shop, planted("pg_temp.f", "temporary", first="NULL;") + temporary, after)
    assert roles(shop) == {"visitor"}


async def test_a_writer_may_have_temporary_tables_and_any_type_if_the_table_has_no_code(open_shop):
    shop = await open_shop()
    await shop.run(SLUGS.format("") + "; CREATE TABLE plain (id serial PRIMARY KEY); GRANT INSERT ON plain TO visitor")
    for name in ("t", "plain"):
        await shop.adopt(name)
    visitor = await shop.connect("visitor")
    await visitor.execute("CREATE TYPE pg_temp.mood AS ENUM ('a'); CREATE TEMP TABLE staging (id serial PRIMARY KEY)")
    await visitor.execute("BEGIN; INSERT INTO plain VALUES (1)")
    assert len((await shop.read_for_commit(visitor))[0]) == 1
    await visitor.execute("ROLLBACK")
    assert len((await insert_as_visitor(shop, "CREATE TEMP TABLE staging (id serial PRIMARY KEY)"))[0]) == 1


@STILL_OPEN
async def test_a_type_in_a_writer_s_own_schema_does_not_run_as_the_table_s_owner(open_shop):
    shop = await open_shop()
    await shop.run(SLUGS.format(""))
    await shop.run("CREATE SCHEMA own AUTHORIZATION visitor", "postgres")
    await shop.adopt("t")
    own = planted("own.f", "compiled", first="NULL;") + OWN_TEXT.format("own")
    with contextlib.suppress(asyncpg.InsufficientPrivilegeError):
        await insert_as_visitor(shop, own + "SET search_path = own, pg_catalog, public")
    assert roles(shop) == {"visitor"}


@STILL_OPEN
async def test_another_role_s_domain_in_a_superuser_s_table_does_not_run_as_a_superuser(open_shop):
    shop = await open_shop()
    await shop.run("CREATE DOMAIN amount AS int")
    await shop.run("CREATE TABLE t (id int PRIMARY KEY, v amount)", "postgres")
    await shop.adopt("t")
    await shop.run(planted("f", "domain") + "ALTER DOMAIN amount ADD CHECK (f()) NOT VALID")
    await shop.arrive("t", {"id": "1", "v": "1"})
    assert roles(shop) <= {"shop"}
