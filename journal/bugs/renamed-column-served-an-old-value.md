# After a failover, a renamed column was served with its old value

**Found by** an independent check of migrations.

**How it showed.** One site had renamed a column, and the writer changed a row and was lost. The row was listed as `dangling`, but was served with its older value, or with NULL.

**Cause.** A row names its columns. The standby placed the rest of one whose column it did not know.

**Fix.** A rename through `--migrations` is remembered, and the value goes to the renamed column. Any other rename cannot be told from a drop and an add. So a writer serves no tables while a row has a column that its table lacks, and lacks one that it has. Running the change there ends that, and so does giving up on the rows.

**Cost.** That unavailability, after a failover in the middle of such a change.

**Test.** `test_a_failover_between_two_renames_serves_no_old_value` in tests/adoption/test_drafts.py.
