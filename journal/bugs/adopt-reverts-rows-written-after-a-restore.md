# `adopt` reverted a row that a restored writer had taken

**Found by** an independent check of the operator's tools.

**How it showed.** The writer was restored to before `ALTER ... USING price * 100`, took a row with the price 7, and was migrated again. `adopt` turned that row's 700 back into 7 at both sites, and said nothing of it.

**Cause.** The fix for [a column converted twice](restored-writer-converts-twice.md) put back every row that differed from its head, even if the head was written after the restore.

**Fix.** `adopt` refuses, before it puts back or copies any row, and names such rows. To keep them as they stand was no answer: an edit of another column of a refilled row would stay converted twice.

**Cost.** The operator updates each such row through the guard, and runs `adopt` again. That is so even where the migration only added or renamed a column. Until then the writer serves the other rows converted twice.

**Test.** `test_a_migration_that_is_run_again_on_a_restored_writer_converts_no_row_twice` in tests/adoption/test_dumps.py.
