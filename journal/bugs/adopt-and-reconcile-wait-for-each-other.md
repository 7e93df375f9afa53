# `adopt` and `reconcile` waited for each other after a column was dropped

**Found by** an earlier independent check (item 3.11 of the known bugs), and repeated by the test below.

**How it showed.** Rows that had a column which the standby had dropped were `dangling` after a failover. With the column dropped at both sites, `reconcile` waited for `adopt`, which stopped with "This site's database takes no writes just now".

**Cause.** `adopt` rewrites such rows in ordinary transactions, and those are refused for a row whose head has a column that the table lacks.

**Fix.** `adopt` has found the same columns at both sites, so it takes such rows off the list in the transaction that rewrites them.

**Cost.** None.

**Test.** `test_adopt_and_a_repair_end_once_both_sites_have_dropped_a_column_that_a_failover_s_rows_had` in tests/adoption/test_migrations.py.
