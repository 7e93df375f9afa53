# As `pg_restore` began, the standby served rows whose deletes were acknowledged

**Found by** an independent check of the operator's tools.

**How it showed.** Reads after `expect_read` returned 25 such rows over 2 s, while a slow query held the restore up. Two of three plain restores showed one or two.

**Cause.** `--clean` first drops the triggers that put arriving rows into the tables. The heads went on moving, and the read check looked only at those. The vetting came up to 5 s later.

**Fix.** The read check looks for both triggers, in the snapshot in which it reads the heads.

**Cost.** Two looks at a catalog's index for each check. We did not time them.

**Test.** `test_no_read_passes_once_a_restore_has_dropped_a_trigger_that_places_rows` in tests/adoption/test_placing.py.
