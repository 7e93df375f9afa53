# DISCARD SEQUENCES hid a setval from a failover

**Found by** a reading of [the fix for a lost setval](failover-lost-a-setval.md).

**How it showed.** A transaction set a sequence to 900,000,000, ran `DISCARD SEQUENCES` and committed. After a failover the new writer gave out 5,002.

**Cause.** A commit took the want of a `currval` for proof that its session had only read the sequence.

**Fix.** At the writer, a commit tells the journal of every adopted sequence that it has locked. The harness took that lock too as it read the numbers for a commit's rows, which would have cost each delete a round trip. It now reads them under a weaker one.

**Later.** A site that does not write still accepted such a transaction, and the number stayed there. Going by the lock [refused readers of `pg_sequences`](switch-loses-a-setval.md). We also thought of the sequence's `log_cnt`, which `setval` sets to 0, but an earlier `setval` that was refused leaves it so too. It now [goes by the lock](../what-writes.md#the-standby) after all, but only in a transaction that has written.

**Cost.** One more round trip for a transaction that writes and also reads `pg_sequences`.

**Test.** `test_a_failover_loses_no_setval` and `test_the_standby_refuses_a_setval_that_its_session_has_forgotten`, in tests/adoption/test_like_postgres.py.
