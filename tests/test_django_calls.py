"""Which statements Django's backend gives a transaction in autocommit, since they may run code that writes."""

import pytest

from siteswitch.django.sources import is_call


@pytest.mark.parametrize(
    "sql",
    [
        "/* a /* nested */ comment's end */ SELECT purge()",
        "-- nightly\nDO $$BEGIN PERFORM 1; BEGIN NULL; END; END$$",
        "/**/CALL purging()",
        "SELECT pg_catalog.setval('s', 9, true)",
        """SELECT setval(pg_get_serial_sequence('"t"','id'), coalesce(max("id"), 1)) FROM "t";""",
        'SELECT "t"."id" FROM "t" WHERE PURGE /* why */ ("t"."id")',
        'SELECT 1, "purge"()',
        "SELECT app.count()",
        "SELECT pg_temp.purge()",
        "SELECT '--', E'\\'', $a$'$a$, purge(), ''",
        "SET LOCAL statement_timeout = 5000; SELECT purge('; BEGIN')",
        "(SELECT purge())",
        "VALUES (purge())",
        "EXECUTE prepared",
        "EXPLAIN ANALYZE DELETE FROM t",
    ],
)
def test_a_call_is_found_however_it_is_spelled(sql):
    assert is_call(sql)


@pytest.mark.parametrize(
    "sql",
    [
        'SELECT COUNT(*) AS "__count" FROM "t" INNER JOIN "u" ON ("t"."id" = "u"."id") WHERE NOT ("t"."id" IN (%s))',
        'SELECT DATE_TRUNC(%s, "t"."at" AT TIME ZONE %s), RANK() OVER (ORDER BY ("t"."n")::varchar(9)) FROM "t"',
        '(SELECT "t"."id" FROM "t") UNION (SELECT MAX("u"."id") FILTER (WHERE "u"."on") FROM "u")',
        "/* view(x) */ SELECT 'purge()' AS \"f(x)\" -- purge()",
        "SELECT pg_advisory_lock(1), pg_catalog.pg_backend_pid()",
        "CREATE INDEX CONCURRENTLY i ON t (f(x))",
        "VACUUM (ANALYZE) t",
        "BEGIN; SELECT purge()",
    ],
)
def test_an_ordinary_query_is_no_call_and_nor_is_what_no_transaction_can_hold(sql):
    assert not is_call(sql)
