# K93: a repeated failover exited 0, though the site took no write

**Found by.** An independent check of switches, failovers and repairs.

**How it showed.** West's only web process was down. The first failover exited 5 and the second 0. A repeated switch did
the same, and said `done` while the first was still deciding whether to go back.

**Cause.** Only the operation that had moved the writes tried the site.

**Fix.** A repeated failover tries it too. A repeated switch waits for the first, is aborted if that went back, and
tries the site if that was stuck.

**Cost.** A repeat takes up to 10 s longer while the site cannot write.

**Test.** tests/simulation/test_rival_orders.py, `test_a_move_that_is_resumed_or_repeated_ends_as_the_first`.
