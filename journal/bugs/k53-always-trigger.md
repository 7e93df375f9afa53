# K53: an `ENABLE ALWAYS` trigger ran again at the standby

**Found by** an independent check of adopted tables and Django, used as an application would, and by an independent check of scenarios drawn from public bug reports.

**How it showed.** The writer acknowledged a stock of 7, and after a switch the new writer had 4.

**Cause.** Placing relied on `session_replication_role = replica`, which such triggers ignore, and which turns on those that are `ENABLE REPLICA`.

**Fix.** Placing disables them, and such rules, and puts them back in the same transaction. Refusing the table would have left a trigger that is added later running until the next `adopt`. Such a rule is also refused, since disabling it must wait for the table's readers. A table that an earlier release kept with such a trigger counts as changed until `adopt` has compared it.

**Cost.** For a table that has one, each batch takes a stronger lock and rewrites two rows of the catalog.

**Test.** `test_no_trigger_runs_again_whatever_its_mode` in tests/adoption/test_placing.py, and `test_a_table_that_the_release_could_not_keep_exactly_must_be_compared_again` in tests/adoption/test_upgraded_tables.py.
