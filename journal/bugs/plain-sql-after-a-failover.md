# Plain SQL that a new writer runs after a failover converts some rows twice

**Open.**

**Found by** reading the code, while [the same bug after a restore](restored-writer-converts-twice.md) was being fixed.

**How it shows.** The writer runs `ALTER ... USING price * 10` and takes a row with the price 50. A failover comes before the standby has run the change. When that site runs it, the row becomes 500, and `adopt` copies that. The failover's report is incomplete and names the table. Django's `migrate` is not affected if the migration has a `RunSQL` or `RunPython` step.

**Cause.** The row arrived converted, and a rewrite fires no trigger.

**What was weighed.** [The change's note](../changes-that-run-twice.md) has arrived, so the new writer could be held as a restored one is. But only `adopt` ends a hold, and it needs both sites: a column that was added just before a disaster would keep the website down until the old site returned.
To put the rows back only at `adopt` leaves them served and edited in their wrong form until then. To put them back as soon as the table is rewritten would undo a new conversion, which looks the same.
Neither mends a converted row in which the new writer has since edited another column. None of these was built.

**Test.** `test_plain_sql_that_is_run_after_a_failover_converts_no_row_twice` in tests/adoption/test_second_runs.py, which is expected to fail.
