# A retry was told of a commit that a failover then undid

**Found by** an independent check of the known limits (K128).

**How it showed.** The writer was cut off during a commit. The client's retry got a unique violation, and its `SELECT` showed the rows. After the failover they were gone.

**Cause.** A commit is visible for a round trip before its outcome is safe. Only transactions that wrote, and did not fail, waited for that.

**Fix.** A read's result or error waits until every commit that the database shows is safe: at the gateway, in Django's requests and jobs, and in `guard.transaction`. See [the options](../safe-reads.md).

**Cost.** One more query to the database for each read. Just after a commit, also about a round trip between the sites, and a scribe must be in office. With this and the release's other fixes, a gateway answers [half as many reads](../release-timings.md#the-sql-gateway).

**Test.** tests/adoption/test_unsafe_reads.py, and `test_a_row_is_shown_only_once_its_commit_is_safe` in tests/gateway/test_connections.py.
