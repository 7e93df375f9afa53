# A migration's second run converted twice the rows that the first had written

**Found by** an independent check of the operator's tools.

**How it showed.** One migration rewrote a column with `USING price * 100`, and then updated some rows. After a failover the other site ran it, and 1000 became 100000 at both sites.

**Cause.** The second run put back the rows whose heads were no older than the migration's note. The note rides on its transaction's last row, so the others counted as unconverted.

**Fix.** The note also says which version follows the database's latest, just before the commit. The rewritten table is locked then, so its rows from that version on have been converted. A version from the migration's start would have counted rows that were committed before it got the lock.

**Cost.** One look at an index for each data migration.

**What stays open.** With `atomic = False`, the rows that are committed between the rewrite and the note still count as unconverted. We know that from the code, and have not run it.

**Test.** `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
