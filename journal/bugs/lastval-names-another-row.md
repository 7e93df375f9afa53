# K169: `lastval()` named another row

**Found by** an independent check of the SQL gateway.

**How it showed.** An insert got the id 83, and `lastval()` said 99, which was a row with a hand-chosen id.

**Cause.** The harness mended a sequence by calling `nextval` in the client's session.

**Fix.** There it uses `setval(..., false)`, which leaves `currval` and `lastval` alone. That could undo another session's `nextval`, so a sound sequence is set only under its lock. It passes only the keys that are in its way.

**Cost.** While other transactions use a sequence, it does not pass a hand-chosen key, and an insert can get 23505, as on plain PostgreSQL.

**Test.** `test_lastval_names_the_row_that_was_inserted` in tests/adoption/test_like_postgres.py.
