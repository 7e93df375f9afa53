# Plain SQL that a new writer runs after a failover converts some rows twice

**Found by** reading the code, while [the same bug after a restore](restored-writer-converts-twice.md) was being fixed.

**How it shows.** The writer runs `ALTER ... USING price * 10` and takes a row with the price 50. A failover comes before the standby has run the change. When that site runs it, the row becomes 500, and `adopt` copied that. The failover's report is incomplete and names the table. Django's `migrate` is not affected if the migration has a `RunSQL` or `RunPython` step.

**Cause.** The row arrived converted, and a rewrite fires no trigger.

**First fix.** [The change's note](../changes-that-run-twice.md) has arrived too. `adopt` puts back the rows that follow it in the same epoch, if the old writer's table is still the one that this rewrite made. We first asked only that the old writer's rows agree with their heads. An independent check rebuilt that site from the heads, and `adopt` took back a new conversion.

**What stayed open.** Until `adopt` the rows were served wrong, and one that was edited meanwhile stayed so. The new writer could be held as a restored one is. But only `adopt` ends a hold, and it needs both sites: a change that was made just before a disaster would keep the website down until the old site returned.
To put the rows back as soon as the table is rewritten would undo a new conversion, which looks the same. Neither mends a converted row in which the new writer has already edited another column. They were not built.

**Fix.** [The database refuses an `ALTER TABLE` that changes an adopted value.](../no-conversions.md) The first fix stays for what 0.5.0 has left.

**Cost.** A conversion takes a new column, and a fill through the guard.

**Tests.** `test_a_new_writer_serves_no_row_that_plain_sql_has_converted_twice` and `test_adopt_puts_back_the_rows_that_an_earlier_release_let_plain_sql_convert_twice` in tests/adoption/test_second_runs.py.
