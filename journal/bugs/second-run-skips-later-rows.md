# A migration's second run passed over the rows that were written since the first

**Found by** an independent check of the clients and Django.

**How it showed.** East ran two migrations, which copied `text` to `body` and dropped `text`. After a failover the old code at west stored a page. West's `migrate` left its `body` empty, and dropped its text.

**Cause.** The second run was undone in every row, as if all had been through the first.

**Fix.** The first run notes the adopted tables that it has locked. At first it took the names in its statements, and so missed a table behind a view or a function. The second stops before any step, and names some rows, if one of those tables has a row from a later epoch, or from after a restore.
We first stopped only after a step had changed such a row. A second check showed three holes: a migration that is not atomic had already undone the change, or had committed its rewrite and then ran it again, and a step that only copies from the row was not seen.
Keeping the step's change for those rows was no answer. The code that wrote them may be the new one, or may have edited another column of a converted row, and then they would be converted twice.

**Cost.** The operator decides: correct the rows, and set `SITESWITCH_LEAVE_ROWS` to the migration's name. A migration that is not atomic keeps no locks, so it counts as using every table, and a later row of any stops it. A row that the first site wrote after its scribe was replaced can stop it needlessly.

**Tests.** `test_a_second_run_stops_at_a_later_row_of_a_table_that_it_reaches_through_a_view` in tests/adoption/test_second_runs.py, and `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
