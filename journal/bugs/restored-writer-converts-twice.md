# A restored writer converted a rewritten column twice

**Found by** an independent check of the operator's tools.

**How it showed.** A migration ran `ALTER ... USING price * 100` at both sites. The writer was restored to before it, and refilled with the converted rows. `migrate` and `adopt`, as `check` advised, left both sites with 100 times those prices.

**Cause.** A migration's second run is undone in the rows that it has changed, and triggers say which. A rewrite fires none.

**Fix.** A second run notes which tables got a new file. Their rows go back to their heads, if those are from after the first run. An earlier head has yet to be taken in by `adopt`, so its row is rightly converted.

**Cost.** Such a table's heads are read, and its rows written once more.

**What stays open.** Only a Django migration with a `RunSQL` or `RunPython` step leaves a note. Plain SQL that is run again on a restored writer converts the rows again, as any statement there would.

**Test.** `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
