# K171: a switch lost a `setval`

**Found by** an independent check of the SQL gateway.

**How it showed.** The new writer issued ids inside blocks that a client had reserved.

**Cause.** A transaction carries only its changed tables' sequences. The others were polled every 2 s, and the old writer went on acknowledging `setval` after its fence.

**Fix.** A switch copies the sequences after the fence. A transaction that has written to an adopted table's sequence is acknowledged only by the writer. The first fix went by the sequence's lock alone, and so refused a transaction that had only read `pg_sequences`. A failover was [covered later](failover-lost-a-setval.md).

**Cost.** A round trip more in a switch's pause, and in a transaction that only sets a sequence.

**Test.** `test_no_number_that_was_reserved_before_a_switch_is_issued_after_it` in tests/adoption/test_like_postgres.py.
