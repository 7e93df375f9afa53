# A row written between two sites' migrations was wrong at the second

**Found by** reasoning, and then reproduced in two ways.

**How it showed.** The writer added `cents`, filled it, dropped `price` and renamed `cents` to `price`. It then took a row with the price 700. The standby ran the same definitions, and served that row with no price until `adopt`.
When the steps were a Django migration that is not atomic, a site that had become the writer served 70,000.

**Cause.** A row's values are known by their columns' names. The row arrived while `price` was still the old column, and went with it. Django's second run is undone from the heads, but a head says nothing of a column that it lacks, so `cents` kept what the step wrote.

**Fix.** After a column is dropped or renamed, an event trigger places again each row that followed the other site's change, if the table now has exactly that row's columns. Rows that lacked a column get it in the statement that adds it, and no longer up to 2 s later.

The first fix looked only at the notes of changes that `adopt` had not taken in. But this change leaves the names as they were, so `adopt` takes it in between the two runs. With no such note, a standby places every row that fits. So does a writer, after a second run has written to the table.

**Cost.** At the second site, dropping or renaming a column reads the table's heads while it holds the table's lock.

**What it does not decide.** If `adopt` and a move both come between the two runs of plain SQL, the second is a new change at the writer, and is taken as meant.

**Tests.** `test_rows_written_between_two_sites_migrations_are_right_before_adopt` in tests/adoption/test_migrations.py, and `test_a_migration_that_is_not_atomic_converts_no_row_that_was_committed_after_its_rewrite` in test_second_runs.py.
