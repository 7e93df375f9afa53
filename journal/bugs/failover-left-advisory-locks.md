# After a failover, two clients held one advisory lock

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** The old site's holder kept its lock until the rejoin, while the new writer granted the same one.

**Cause.** The duty that ends such sessions did not run at a fenced site, and a site that is cut off hears of no move.

**Fix.** It runs there too, and also when the auditor has heard from no quorum for 5 to 10 s.

**Cost.** Holders are ended by a cut of that length even if no failover follows. A failover that is quicker still leaves two holders for some seconds.

**Test.** `test_a_failover_ends_the_holders_of_advisory_locks`, in tests/adoption/test_like_postgres.py.
