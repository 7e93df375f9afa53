# K164: after a failover in a migration, `adopt` copied wrong values over right ones

**Found by** an independent check of migrations.

**How it showed.** The new writer served 5 for 500, or NULL for a column that had been dropped and added back. `adopt` made that so at both sites.

**Cause.** Heads know columns only by name, and nothing recorded what a migration had done to the standby's columns.

**Fix.** It is recorded, and a failover acts on it. See [the decision](../failover-in-a-migration.md).

**Cost.** The failover reads each altered table. After a rename the tables may be unavailable until a switch back.

**Test.** `test_a_failover_keeps_no_draft_in_a_new_column_and_loses_no_dropped_one` and `test_a_new_writer_that_cannot_know_the_rows_yields_to_the_old_one` in tests/adoption/test_drafts.py.
