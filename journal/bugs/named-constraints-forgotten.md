# A named SET CONSTRAINTS did not hold for work that deferred triggers queued

**Found by** reading the fix for K175.

**How it showed.** A trigger had been deferred by name. When another deferred trigger queued it, it ran at once, and summed 65 where PostgreSQL sums 70.

**Cause.** The guard runs deferred work by `SET CONSTRAINTS ALL`, which forgets every name. PostgreSQL shows that state to nobody.

**Fix.** The gateway and Django note each such statement in a setting, which follows savepoints, and each round repeats them.
**It stays open for a statement inside a function, or on the application's own connection.** A twin of each constraint, with the same name and schema, would show its state everywhere. But that needs a table of ours in each of the application's schemas, which its tools would take for drift.

**Cost.** One more statement for each `SET CONSTRAINTS`.

**Test.** `test_deferred_triggers_run_as_at_a_plain_commit` in tests/adoption/test_like_postgres.py, whose last case is expected to fail, and the test after it.
