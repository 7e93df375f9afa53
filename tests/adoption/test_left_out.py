"""What `tables = ["*"]` takes, and what a switch may leave behind."""

import asyncio

import pytest

from siteswitch.config.settings import Adopt
from siteswitch.protocol.layouts import is_wanted


@pytest.fixture(scope="module")
def shop(app):
    asyncio.run(app.everywhere("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE log (id int PRIMARY KEY)"))
    asyncio.run(app.sql("west", "INSERT INTO log VALUES (1)"))
    app.configure('\n[adopt]\ntables = ["*"]\nleave_out = ["log"]\n')
    app.must("adopt", "--overwrite-standby")
    return app


@pytest.mark.parametrize(
    ("tables", "leave_out", "wanted"),
    [("*", "shop_log", False), ("shop_*", "*", True), ("shop_*", "*_log", False), ("shop_log", "shop_log", False)],
)
def test_a_table_that_both_lists_match_is_taken_only_by_a_narrower_pattern(tables, leave_out, wanted):
    assert is_wanted("shop_log", Adopt(tables=[tables], leave_out=[leave_out]).patterns) is wanted


async def test_each_site_keeps_its_rows_of_a_table_that_is_left_out(shop):
    await shop.sql("west", "INSERT INTO log VALUES (2)")
    shop.switch()
    assert await shop.rows("west", "TABLE log") == [(1,), (2,)]


async def test_a_rebuilt_table_refuses_a_switch_until_it_is_adopted_again(shop):
    await shop.everywhere("CREATE TABLE items (id int PRIMARY KEY)")
    shop.must("adopt")
    shop.must("adopt", "--remove", "items")
    await shop.everywhere("DROP TABLE items; CREATE TABLE items (id bigint PRIMARY KEY)")
    await shop.sql(shop.writer, "INSERT INTO items VALUES (1)")
    assert "Nothing protects items" in shop.must_refuse("switch", "--to", shop.standby)
    shop.must("adopt")
    shop.switch()
    assert await shop.rows(shop.writer, "TABLE items") == [(1,)]


async def test_what_cannot_be_copied_is_named_and_refuses_a_switch_unless_it_is_left_out(shop):
    await shop.everywhere("CREATE SEQUENCE tickets; CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders")
    await shop.sql(shop.writer, "SELECT lo_from_bytea(0, 'text')")
    names = "pg_largeobject, totals"
    assert names in shop.must("adopt", "--observe", outcome="needs_attention")["problems"][0]
    assert names in shop.must("adopt", outcome="needs_attention")["problems"][0]
    assert names in str(shop.lab.run("check")[1]["problems"])
    assert names in shop.must_refuse("switch", "--to", shop.standby)
    shop.configure('\n[adopt]\ntables = ["*"]\nleave_out = ["log", "pg_largeobject", "t*"]\n')
    shop.must("adopt")
    assert (
        "pg_largeobject, tickets, totals has stayed behind" in shop.switch()["reason"]
    )  # The nodes' own files leave nothing out.


async def test_what_no_pattern_names_refuses_a_switch_too(shop):
    await shop.everywhere("CREATE TABLE extras (id int PRIMARY KEY); CREATE SEQUENCE extra_numbers")
    shop.configure('\n[adopt]\ntables = ["orders", "items*"]\nleave_out = ["log", "pg_largeobject", "t*"]\n')
    shop.must("adopt")
    assert "leave extra_numbers, extras behind" in shop.must_refuse("switch", "--to", shop.standby)
    shop.configure('\n[adopt]\ntables = ["orders", "items*"]\nleave_out = ["*"]\n')
    shop.must("adopt")
    shop.switch()


async def test_an_extensions_data_and_a_foreign_table_refuse_a_switch_too(shop):
    await shop.everywhere("""
        DROP TABLE extras; DROP SEQUENCE extra_numbers; CREATE TABLE jobs (id int PRIMARY KEY); CREATE SEQUENCE runs;
        ALTER EXTENSION plpgsql ADD TABLE jobs; ALTER EXTENSION plpgsql ADD SEQUENCE runs;
        CREATE FOREIGN DATA WRAPPER disk; CREATE SERVER disk FOREIGN DATA WRAPPER disk;
        CREATE FOREIGN TABLE archive (id int) SERVER disk""")
    await shop.sql(shop.writer, "INSERT INTO jobs VALUES (1)")
    left_out = '"log", "pg_largeobject", "t*"'
    shop.configure(f'\n[adopt]\ntables = ["orders", "items*"]\nleave_out = [{left_out}]\n')
    shop.must("adopt")
    assert "leave archive, jobs, runs behind" in shop.must_refuse("switch", "--to", shop.standby)
    shop.configure(f'\n[adopt]\ntables = ["orders", "items*", "jobs"]\nleave_out = [{left_out}, "archive", "runs"]\n')
    shop.must("adopt")
    shop.switch()
    assert await shop.rows(shop.writer, "TABLE jobs") == [(1,)]
