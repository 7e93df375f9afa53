# A retry was told of a commit that a failover then undid

**Found by** an independent check of the known limits (K128).

**How it showed.** The writer was cut off during a commit. The client's retry got a unique violation, and its `SELECT` showed the rows. After the failover they were gone.

**Cause.** A commit is visible for a round trip before its outcome is safe. Only transactions that wrote, and did not fail, waited for that.

**Fix.** In part. The gateway holds back the violation of a unique, exclusion or foreign key until earlier commits are safe. So does Django with the answer to a `POST` or the like that has read and committed nothing.
**A plain query still shows such a commit,** and so does a constraint's error in a Django job or on an application's own connection. See [the options](../acknowledgements.md).

**Cost.** One round trip between the sites for each such error or request.

**Test.** See `test_a_unique_violation_is_told_only_once_earlier_commits_are_safe` in tests/gateway/test_connections.py, the expected failure after it, and `a_retry_that_finds_its_work_done_waits_until_that_is_safe` in tests/adoption/answering.py.
