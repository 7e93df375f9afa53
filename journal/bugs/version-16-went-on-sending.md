# PostgreSQL 16 went on sending rows that its replica might lack

**Found by** the test of that refusal, which failed every time once the subscriber came back quickly.

**How it showed.** With a synchronous replica, 16 must not feed a subscription, since a takeover can undo what it has sent. The harness said so, but the slot stayed and the rows went on.

**Cause.** It ended the sender with `pg_terminate_backend` and a time limit, which looks every 100 ms, and then dropped the slot if it was idle. The subscriber had connected again by then.

**Fix.** It ends the sender and tries the drop 2 ms later, again and again for a second. The change from a subscription to replication by the journal uses the same step.

**Test.** `test_version_16_sends_no_row_that_its_synchronous_replica_may_lack` failed six times of six without this, and passed six of six with it.
