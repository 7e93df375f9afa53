# The standby granted locks that the writer's clients held

**Found by** an independent check of the gateway.

**How it showed.** A client at each site held the same advisory lock. Outside the gateway, the same went for a row's lock.

**Cause.** A lock is local to its database. Only the gateway looked for row locks, and nothing looked for advisory ones.

**Fix.** A site that does not write [looks at each query's locks](../what-writes.md#the-standby), and a move ends the holders of advisory locks.

**Test.** The tests of locks in tests/adoption/test_like_postgres.py, and `test_the_standby_grants_no_lock_and_no_setval` in test_django_answers.py.
