# K62: sequences handed out numbers twice

**Found by** an independent check of scenarios drawn from public bug reports, and by an independent check of adopted tables and Django, used as an application would.

**How it showed.** After a `setval` on a column that is not the whole key, after a lost database, and after a switch and a removal when the column held `INV-` and the number.

**Cause.** How far a sequence had counted was inferred from the rows, which show only bare numbers, and not those of deleted rows.

**Fix.** Each database notes the highest number that each sequence has reached, and puts back one that falls below it, before any insert can draw on it. A transaction's rows carry those numbers, and each site's auditors fetch the other's: every two seconds, and before a restored database counts as whole. The first version also sent back the numbers that the standby had passed on account of a row, so one row with a chosen id of two billion would have used up the writer's sequence.

**Cost.** About 25 bytes for each sequence in each row's revision, and one small row for each commit that draws a number. Each insert statement runs one more trigger, which a table that an earlier release adopted gets with its next `adopt`. A sequence can no longer be set back on purpose.

**Test.** `test_no_number_is_handed_out_twice_whatever_column_it_feeds` in tests/adoption/test_placing.py. `test_a_restored_writer_does_not_hand_out_a_deleted_row_s_number_again` in tests/adoption/test_generations.py guards the restore, but passed before the fix too.
