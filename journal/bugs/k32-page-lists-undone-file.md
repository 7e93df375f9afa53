# A page stayed unavailable because it listed a version that a takeover undid

**Found by** an independent check of clients' requests under load and faults.

**How it showed.** A file's new version got 504 behind a stalled replica. A page in another shard that listed the file was acknowledged. After the takeover it answered 503 for good, in no report.

**Cause.** The guard pinned the link to a head that was visible and not durable.

**Fix.** A head above its shard's mark is pinned only after `holds` has made it durable. Nor is a link taken from a database that is not whole. [The options](../undone-writes.md).

**Cost.** A write that lists a key which was written in the last moments makes one more call. While that key's shard can make nothing durable, the write is refused.

**Test.** `test_a_row_lists_no_version_that_a_takeover_may_undo` in tests/simulation/test_replaced_databases.py.
