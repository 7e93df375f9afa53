# A failover lost an acknowledged setval

**Found by** reading the fix for K171.

**How it showed.** A client reserved ids by `setval`. After a failover, the new writer handed out ids from that range.

**Cause.** A sequence's number travelled only with its table's rows, or by the standby's look every 2 s.

**Fix.** A commit tells the journal of each sequence that it has moved, unless its rows carry the number. The journal keeps that until the standby has taken it, and a failover takes what is left. An independent check then lost one that followed `SET ROLE`, so every role that the user may take now counts.

**Still open.** A `setval` in a procedure or a `DO` block that commits by itself passes no guard, and no trigger can refuse it. One in a `SECURITY DEFINER` function is left out if its caller has no right on the sequence, since the guard learns the number in that caller's session, and must show it nothing new. Asking for the guard's proof there should mend that, and is untried. Either is lost only within the standby's 2 s.

**Cost.** One more round trip for such a commit. That includes a bare `nextval`, and an insert that drew an id and then did nothing.

**Test.** `test_a_failover_loses_no_setval` in tests/adoption/test_like_postgres.py.
