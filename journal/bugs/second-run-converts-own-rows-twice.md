# A migration's second run converted twice the rows that the first had written

**Found by** an independent check of the operator's tools.

**How it showed.** One migration rewrote a column with `USING price * 100`, and then updated some rows. After a failover the other site ran it, and 1000 became 100000 at both sites.

**Cause.** The second run put back the rows whose heads were no older than the migration's note. The note rides on its transaction's last row, so the others counted as unconverted.

**Fix.** The note also says which version follows the database's latest, just before the commit. The rewritten table is locked then, so its rows from that version on have been converted. A version from the migration's start would have counted rows that were committed before it got the lock.

With `atomic = False`, rows are committed between the rewrite and the note, and 700 became 70000. So the note also names the files that the migration gave its tables, and the second run takes the version from [that rewrite's own note](../changes-that-run-twice.md).

**Cost.** One look at an index for each data migration.

**Tests.** `test_a_migration_that_is_not_atomic_converts_no_row_that_was_committed_after_its_rewrite` in tests/adoption/test_second_runs.py, and `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
