# A failover lost an acknowledged setval

**Found by** reading the fix for K171.

**How it showed.** A client reserved ids by `setval`. After a failover, the new writer handed out ids from that range.

**Cause.** A sequence's number travelled only with its table's rows, or by the standby's look every 2 s.

**Fix.** A commit tells the journal of each sequence that it has moved, unless its rows carry the number. The journal keeps that until the standby has taken it, and a failover takes what is left. An independent check then lost one that followed `SET ROLE`, so every role that the user may take now counts.

**Later.** A `setval` was still lost if a routine committed it by itself, or if a `SECURITY DEFINER` function made it for a caller with no right on the sequence. The guard now [reads the numbers on its own connection](../what-writes.md#commits-that-the-guard-cannot-make).

**Cost.** One more round trip for such a commit. That includes a bare `nextval`, and an insert that drew an id and then did nothing.

**Test.** `test_a_failover_loses_no_setval` in tests/adoption/test_like_postgres.py.
