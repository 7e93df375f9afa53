# A restored writer converted a rewritten column twice

**Found by** an independent check of the operator's tools.

**How it showed.** A migration ran `ALTER ... USING price * 100` at both sites. The writer was restored to before it, and refilled with the converted rows. `migrate` and `adopt`, as `check` advised, left both sites with 100 times those prices.

**Cause.** A migration's second run is undone in the rows that it has changed, and triggers say which. A rewrite fires none.

**Fix.** A second run notes which tables got a new file. Their rows go back to their heads, if those are from after the first run. An earlier head has yet to be taken in by `adopt`, so its row is rightly converted.

That covers only a Django migration with a `RunSQL` or `RunPython` step. So `adopt` also puts the writer's rows back as their heads say, if the standby was last compared in the shape that the writer's table now has, and the writer earlier, in another.
At first it did not ask which comparison was the later. A second check restored the standby and took the migration back at the writer, and `adopt` undid that. Each comparison now records its version.

**Cost.** Such a table's heads are read, and its rows written once more.

**What stays open.** Without a note, the writer serves the wrong values until `adopt`. Plain SQL that leaves the table's shape as it was looks like a new change, as any statement that is run twice would.

**Tests.** `test_a_migration_that_is_run_again_on_a_restored_writer_converts_no_row_twice` in tests/adoption/test_dumps.py, and `test_a_second_run_rewrites_no_column_twice_and_stops_at_rows_that_were_written_since_the_first` in tests/adoption/test_django_answers.py.
