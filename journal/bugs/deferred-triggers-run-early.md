# K175: deferred triggers ran too early

**Found by** an independent check of the SQL gateway.

**How it showed.** An invoice was committed with the total 0, where plain PostgreSQL gives 70.

**Cause.** The guard ran deferred work by SET CONSTRAINTS ALL IMMEDIATE, so what that work queued was no longer deferred.

**Fix.** It runs in rounds, as at a commit. See [the decision](../deferred-work.md).

**Cost.** One more trigger on each table that has a deferrable one.

**Test.** `test_deferred_triggers_run_as_at_a_plain_commit` in tests/adoption/test_like_postgres.py.
