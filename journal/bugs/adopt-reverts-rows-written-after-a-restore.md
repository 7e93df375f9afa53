# `adopt` reverted a row that a restored writer had taken

**Found by** an independent check of the operator's tools.

**How it showed.** The writer was restored to before `ALTER ... USING price * 100`, took a row with the price 7, and was migrated again. `adopt` turned that row's 700 back into 7 at both sites, and said nothing of it.

**Cause.** The restored writer took rows in the old form beside refilled ones in the new, and nothing told them apart.

**Fix.** Such a writer [takes no rows and serves none](restored-writer-converts-twice.md) until `adopt`. We first made `adopt` refuse and name the rows. That left the writer serving values that were converted twice, and a second restore hid the rows from it.

**Cost.** The tables are down until the change has been run again, and `adopt`.

**Test.** `test_a_writer_that_was_restored_to_before_a_migration_serves_and_commits_nothing_until_adopt` in tests/adoption/test_dumps.py.
