# K50: `adopt` doubled rows, revived deleted ones or stopped both sites after a change of primary key

**Found by** an independent check of adopted tables and Django, used as an application would, and by an independent check of scenarios drawn from public bug reports.

**How it showed.** After the manual's three steps, each row was there twice and a deleted one was back. If the old key stayed unique, neither site served.

**Cause.** A head is named by its row's key. `adopt` took the heads under the old names for rows that had been removed with the triggers off, and put them back.

**Fix.** The table's description records its key. If that has changed or been rewritten, `adopt` deletes the names that have no row, in ordinary transactions, and removes the rows that the standby's own migration named differently. A name now finds only a row of that very name, and a row that would land under another does not fit. See [the design](../unverified-tables.md#a-new-primary-key).

**Cost.** From the writer's change of a key until `adopt` ends, the standby serves no reads of the tables, since a delete could miss its row there. Widening a key from `integer` to `bigint` counts.

**Test.** `test_the_three_steps_work_for_a_new_primary_key` in tests/adoption/test_migrations.py, for four kinds of change.
