# A migration's second run passed over the rows that were written since the first

**Found by** an independent check of the clients and Django.

**How it showed.** East ran two migrations, which copied `text` to `body` and dropped `text`. After a failover the old code at west stored a page. West's `migrate` left its `body` empty, and dropped its text.

**Cause.** The second run was undone in every row, as if all had been through the first.

**Fix.** The first run notes the adopted tables that its statements name. The second stops before any step, and names some rows, if one of those tables has a row from a later epoch, or from after a restore.
We first stopped only after a step had changed such a row. A second check showed three holes: a migration that is not atomic had already undone the change, or had committed its rewrite and then ran it again, and a step that only copies from the row was not seen.
Keeping the step's change for those rows was no answer. The code that wrote them may be the new one, or may have edited another column of a converted row, and then they would be converted twice.

**Cost.** The operator decides: correct the rows, and set `SITESWITCH_LEAVE_ROWS` to the migration's name. A table that is reached only through a view or a function is not noted. A row that the first site wrote after its scribe was replaced can stop it needlessly.

**Test.** `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
