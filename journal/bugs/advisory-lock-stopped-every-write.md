# K157: one advisory lock stopped every write

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** A user with no grant took the lock (21335, -1). Every insert and upload timed out, while `check` passed.

**Cause.** Advisory locks need no right, and the harness waited for whoever held one.

**Fix.** Each second an auditor ends other users' sessions that have kept somebody waiting for one of these locks for 3 s, and logs the user.

**Cost.** One query a second on each shard. Writes still pause for about 4 s each time.

**Test.** `test_a_user_who_takes_one_of_the_harnesss_locks_is_ended` in tests/adoption/test_access.py.
