# K178: the standby handed out the writer's jobs

**Found by** an independent check of migrations.

**How it showed.** `FOR UPDATE SKIP LOCKED` at the standby returned a row that a worker held at the writer.

**Cause.** Only a change fires the fence's triggers.

**Fix.** At a site that takes no writes, the gateway asks after each query in a transaction block whether it has locked adopted rows, and answers 25006. Advisory locks, and the library's own connections, are not covered.

**Cost.** One more local request for each such query.

**Test.** `test_the_standby_grants_no_lock_on_a_row` in tests/adoption/test_like_postgres.py.
