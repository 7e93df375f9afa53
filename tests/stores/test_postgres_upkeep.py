"""What the database's own clock, and other people's locks, may not do to the harness."""

import asyncio

import pytest
from test_postgres import NO_FLOORS, east, make, revision, until  # noqa: F401

from siteswitch.protocol.keys import Write
from siteswitch.stores.base import StoreError

# ruff: noqa: F811

LEAP = """
DO $$ BEGIN
    UPDATE requests SET added = added - interval '3 hours';
    UPDATE refusals SET added = added - interval '3 hours';
    PERFORM setval(oid::regclass, pg_sequence_last_value(oid) - 3 * 3600000)
    FROM pg_class WHERE relname IN ('steady_ms', 'wall_ms');
END $$"""
"""All that is stored falls three hours behind the wall clock, just as when that leaps ahead."""


async def test_requests_and_refusals_outlast_a_leap_of_the_wall_clock_and_go_as_time_passes(east):
    rows = east.rows
    await east.sql("SELECT setval(oid::regclass, 99999999) FROM pg_class WHERE relname = 'steady_ms'")
    await rows.retire(0, 0, 1, 10)
    await rows.commit([Write(revision(), request=b"key")], NO_FLOORS)
    await rows.settle([revision().version])
    await east.sql(LEAP)
    await rows.retire(0, 0, 1, 10)
    assert (await rows.remembered([b"key"]), await east.sql("SELECT count(*) FROM refusals")) == ({b"key"}, 1)

    await east.sql("SELECT setval('steady_ms', last_value + 7199000) FROM steady_ms")
    await asyncio.sleep(1.2)
    await rows.retire(0, 0, 1, 10)
    assert (await rows.remembered([b"key"]), await east.sql("SELECT count(*) FROM refusals")) == (set(), 0)


async def test_a_call_that_waits_for_a_prepared_transaction_names_it(east):
    await east.sql("ALTER SYSTEM SET max_prepared_transactions = 1")
    east.stop()
    await east.start()
    await east.sql("BEGIN", "LOCK TABLE heads", "PREPARE TRANSACTION 'forgotten'")
    await until(lambda: east.rows.marks())
    for _ in range(2):
        with pytest.raises(StoreError, match="behind a lock of the prepared transaction 'forgotten'"):
            await east.rows.heads([("page", "a")])
