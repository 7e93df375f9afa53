# A restored writer converted a rewritten column twice

**Found by** independent checks of the operator's tools, in three rounds.

**How it showed.** A migration ran `ALTER ... USING price * 100` at both sites. The writer was restored to before it, and refilled with the converted rows. `migrate` and `adopt`, as `check` advised, left both sites with 100 times those prices.
After a first fix, it still did so if the change kept the table's shape, if the restore came before the change's `adopt`, if a row was edited before `adopt`, or if the next migration had been run too.

**Cause.** A rewrite fires no trigger, and nothing recorded which rows had been through it. `adopt` guessed from the tables' shapes.

**Fix.** Each change to a table's columns leaves a note that travels with the rows. A database that was restored to before one serves and commits nothing of the tables until `adopt` has put back the rows that follow the note. [The design](../changes-that-run-twice.md) has the options and the limits.

An independent check of that fix found three faults. `adopt` took back a conversion that no write had followed. A backup from just after a change was told to run it again. And `adopt --remove` let go of a table whose change had not been run again.
Now the writer's auditors note each change, and both commands refuse to lose a conversion that only the standby has.

**Cost.** After such a restore the tables are down until the operator has run the change again, and `adopt`. That is so even if the change only renamed a column. Each check of a read and each commit looks at one more index.
Between a change and its `adopt`, a commit to that table makes one more call to its database.

**Tests.** `test_a_writer_that_was_restored_to_before_a_migration_serves_and_commits_nothing_until_adopt` and `test_plain_sql_that_is_run_again_on_a_restored_writer_converts_no_row_twice` in tests/adoption/test_dumps.py. `test_a_restore_loses_no_conversion_that_no_write_has_followed` has the faults that a check found in the first form of this fix.
