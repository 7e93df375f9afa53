# A column that took another's name was served with the wrong values

**How it showed.** The writer dropped `a`, renamed `b` to `a`, and updated a row. After a failover the new writer, which had not run that, served the new value as `a` and the replaced one as `b`. If the tables still looked alike, as after a swap, `adopt` passed between the two sites' runs, and the second run moved the values again.

**Cause.** A revision knows its columns by name, and nothing said which column a name meant.

**Fix.** Each site keeps its tables' [lineage](../definitions.md#columns-have-a-lineage), and the writer's travels with its rows. A site whose names mean other columns serves no tables, and `adopt` refuses.

**Test.** `test_a_failover_after_a_column_took_another_s_name_serves_no_old_value` and the three after it, in tests/adoption/test_drafts.py.
