# K165: a failover kept drafts in new tables and columns

**Found by** an independent check of migrations.

**How it showed.** Users were shown in another user's company, and a demoted one was an administrator.

**Cause.** Only adopted tables' rows were drafts, and placing kept the value of a column that the head lacked.

**Fix.** A failover gives such a column its initial value, and takes a new table for an unfinished first copy. See [the decision](../failover-in-a-migration.md).

**Cost.** With a new table, the tables are unavailable until a switch back or `adopt --remove`.

**Test.** `test_a_failover_keeps_no_draft_in_a_new_column_and_loses_no_dropped_one` and `test_a_new_writer_that_cannot_know_the_rows_yields_to_the_old_one` in tests/adoption/test_drafts.py.
