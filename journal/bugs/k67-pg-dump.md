# K67: an ordinary user's `pg_dump` failed on the harness's schema

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** It ended with "permission denied for schema siteswitch".

**Cause.** `pg_dump` reads every schema unless it is told which.

**Fix.** The manual gives the commands that dump the application's schemas and restore them without the harness's triggers. Work that followed 0.4.0 had let the tables' owner read the harness's schemas instead. That gave away the sealing keys and deleted rows' revisions, and was taken out before any release.

**Cost.** A plain `pg_dump` by an ordinary user still fails. That is a limit of the manual, and loses nothing: `test_that_user_s_dump_fails_aloud_unless_it_names_its_schemas` shows that it exits 1 and writes no partial dump.

**Test.** `test_an_ordinary_user_dumps_and_restores_its_tables_as_the_manual_says` in tests/adoption/test_exactness.py runs the manual's own lines.
