# Under steady commits, an upgrade of the schema never got its lock

**Found by** an independent check of the operator's tools.

**How it showed.** With 16 threads committing to an adopted table, the writer's auditors never upgraded its schema, and upgraded applications could commit nothing.

**Cause.** Each try waited 100 ms for a lock. The application's transactions last longer than that, and overlap. [`adopt` had the same fault](adopt-never-gets-its-lock.md).

**Fix.** The wait doubles with each try, up to 3.2 s, with a longer pause between.

**Cost.** Commits may wait that long while a schema is upgraded. If one deadlocks with a wait of over a second, it may be the one that is rolled back.

**Test.** `test_an_upgrade_gets_the_lock_of_a_table_that_is_never_idle` in tests/stores/test_upgrade.py.
