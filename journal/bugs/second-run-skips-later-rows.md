# A migration's second run passed over the rows that were written since the first

**Found by** an independent check of the clients and Django.

**How it showed.** East ran two migrations, which copied `text` to `body` and dropped `text`. After a failover the old code at west stored a page. West's `migrate` left its `body` empty, and dropped its text.

**Cause.** The second run was undone in every row, as if all had been through the first.

**Fix.** `migrate` stops, and names the rows, if it would change one that was written in a later epoch than the first run, or after a restore.
Keeping the step's change for those rows was no answer. The code that wrote them may be the new one, or may have edited another column of a converted row, and then they would be converted twice.

**Cost.** The operator decides: correct the rows so that the step leaves them alone, or set `SITESWITCH_LEAVE_ROWS` to the migration's name. A row that the first site wrote after its scribe was replaced can stop it needlessly.

**Test.** `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
