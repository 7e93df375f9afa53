"""What the database's own clock, and other people's locks, may not do to the harness."""

import asyncio
import json

import asyncpg
import pytest
from test_postgres import NO_FLOORS, PASSWORD, commit, east, make, revision, until, url  # noqa: F401

from siteswitch.protocol.keys import Result, Write
from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres import checks

# ruff: noqa: F811

LEAP = """
DO $$ BEGIN
    UPDATE requests SET added = added - interval '3 hours';
    PERFORM setval(oid::regclass, pg_sequence_last_value(oid) - 3 * 3600000)
    FROM pg_class WHERE relname IN ('steady_ms', 'wall_ms');
END $$"""
"""All that is stored falls three hours behind the wall clock, just as when that leaps ahead."""


async def test_requests_outlast_a_leap_of_the_wall_clock_and_go_as_time_passes(east):
    rows = east.rows
    await east.sql("SELECT setval(oid::regclass, 99999999) FROM pg_class WHERE relname = 'steady_ms'")
    await rows.retire(0, 0, 1, 10)
    await rows.commit([Write(revision(), request=b"key")], NO_FLOORS)
    await east.sql(LEAP)
    await rows.retire(0, 0, 1, 10)
    assert list(await rows.remembered([b"key"])) == [b"key"]

    await east.sql("SELECT setval('steady_ms', last_value + 7199000) FROM steady_ms")
    await asyncio.sleep(1.2)
    await rows.retire(0, 0, 1, 10)
    assert await rows.remembered([b"key"]) == {}


async def test_a_refused_write_never_commits_and_its_refusal_goes_only_once_the_mark_has_passed_it(east):
    rows, late = east.rows, revision()
    await rows.settle([late.version])
    await east.sql("SELECT setval('steady_ms', last_value + 3 * 3600000) FROM steady_ms")
    await rows.retire(0, 0, 1, 10)
    assert [verdict.result for verdict in await commit(rows, late)] == [Result.FENCED]

    await rows.advance("rows", None, 0, late.version)
    await rows.retire(0, 0, 1, 10)
    assert await east.sql("SELECT count(*) FROM refusals") == 0
    assert [verdict.result for verdict in await commit(rows, late)] == [Result.FENCED]


async def test_a_call_that_waits_for_a_prepared_transaction_names_it(east):
    await east.sql("ALTER SYSTEM SET max_prepared_transactions = 1")
    east.stop()
    await east.start()
    await east.sql("BEGIN", "LOCK TABLE heads", "PREPARE TRANSACTION 'forgotten'")
    await until(lambda: east.rows.marks())
    for _ in range(2):
        with pytest.raises(StoreError, match="behind a lock of the prepared transaction 'forgotten'"):
            await east.rows.heads([("page", "a")])


async def test_a_transaction_that_is_left_open_is_named_and_does_not_slow_the_marks(east, monkeypatch):
    async def pages_read(query):
        plan = json.loads(await east.sql(query, f"EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) {query}"))
        return plan[0]["Plan"]["Shared Hit Blocks"]

    forgotten = await asyncpg.connect(url(east.port), password=PASSWORD, server_settings={"application_name": "psql"})
    try:
        await forgotten.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert not any("has been open" in found.problem for found in await east.rows.problems())
        await east.sql("SELECT count(advance('rows', NULL, 0, v, '')) FROM generate_series(1, 20000) v")
        assert await pages_read("TABLE floors") < 40
        assert await pages_read("SELECT advance('rows', NULL, 0, (SELECT rows + 30000 FROM floors), '')") < 80
        monkeypatch.setattr(checks, "_LEFT_OPEN_S", 0)
        assert any("postgres (psql) has been open" in found.problem for found in await east.rows.problems())
    finally:
        await forgotten.close()
