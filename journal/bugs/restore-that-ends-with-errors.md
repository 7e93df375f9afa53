# A restore that ended with errors was served

**Found by** an independent check of the operator's tools. It also shows on 0.6.0.

**How it showed.** An adopted table had `CHECK (ends > now())` and one expired row. The runbook's `pg_restore` at the standby failed to copy that table, went on, and exited with 1, as it would at every try. `check` passed, `status` had no keys at risk, and a switch said that nothing was lost. The new writer served none of the ten rows. Only `audit` noticed.

**Cause.** A restored database was vetted by the harness's own tables, which had come back whole. Nothing compared the application's tables with them. The signs of a restore that broke off were gone, since this one ran to its end.

**Fix.** A restored table has another number, and the site serves nothing until an auditor has noted that, which it does only once `pg_restore` has left. A failed `COPY` loses all of the dump's rows, so the auditor looks for the 100 oldest among the first 100,000. If one is missing, every row is placed again from its head, by the same code that places rows which did not fit at first.

Asking whether the table is empty would not do, since the standby may have placed newer rows by then. Counting the rows reads the whole table in a call that has 30 s. Treating every restored table as changed would refuse switches after restores that the runbook ends without `adopt`.

**Cost.** A restored site serves one round of the auditors later, and they pause for 0.5 s between rounds. Only tables of up to ten rows have been refilled; a large one is placed in one transaction.

**Test.** `test_a_table_that_a_restore_left_empty_gets_its_rows_back` in tests/adoption/test_dumps.py. The check's own script now gets all ten rows.

## A constraint that could not be added

The same check dumped a database while a withheld row had children. The restore could not add their foreign key, and was served. An acknowledged delete then did not cascade.

The description that comes back with the dump lists the tables that a cascade comes from, so the loss can be seen. But a dump that was taken within half a second of a migration which dropped the cascade looks the same, and its site would then stop with no way out. So the event triggers now [list each rule in the transaction that makes it](../definitions.md#rules-are-listed-as-they-are-made), and the dump's own list names the missing key. The test is `test_a_restore_that_could_not_add_a_cascade_is_not_served`.

## Two more, found by reading

A table that had changed since `adopt` was not refilled, and so was served empty. It is refilled now. If its primary key has changed, its rows cannot be found by name, so it is refilled only if it has none.

Any `pg_restore` that stayed connected kept a restored site unserved, both in the vetting of the database and in the auditors. A restore makes the event triggers last, so those now show that it has ended. A database with no adopted table has no such sign, and still waits.

The tests are `test_a_table_that_has_changed_and_that_a_restore_left_empty_gets_its_rows_back` and the one before it.
