# `pg_restore --clean` always failed for a dump from before an adopted table was made

**Found by** an independent check of the operator's tools.

**How it showed.** It exited with errors however often it was run, and the runbook said only to run it again.

**Cause.** `--clean` drops only what its dump has, and without `CASCADE`. The later table's triggers hold on to the harness's function, and its foreign keys to the application's tables.

**Fix.** The runbook has the step that was missing: drop the later tables first, and make them again afterwards. The harness cannot do that, since a foreign key stops the restore whatever it does.
On a lab, at the writer, the restore then exited 0 and the table's rows came back from the standby. Without that step, in three runs, the site refused to serve the tables until `adopt`, and had the right rows after it.

**Cost.** None.

**Test.** `test_a_dump_from_before_a_table_was_made_is_restored_by_the_runbook_s_steps` in tests/adoption/test_dumps.py.
