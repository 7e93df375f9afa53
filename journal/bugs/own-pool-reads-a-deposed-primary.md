# An application's own pool could read from a deposed primary

**Found by** looking for the mistake of K124 elsewhere.

**How it showed.** It was not shown on a lab. A kept connection to a deposed primary still answers, with rows that have since been deleted.

**Cause.** `expect_read` checked the site's primary, and knew nothing of the connection that was then used.

**First fix.** It took that connection, and closed it if it led to another server. Given none, it shut down all of its process's connections to the old primary's address. That missed one that led through a separate pooler or was opened later, a `connect_sync` worker whose first call followed the takeover, a block with no check since the takeover, and a block that raised.

**Fix.** A `transaction` block makes the read check as it begins, and compares the servers inside its transaction, since only that binds a pooler. `expect_read` needs its connection once tables are adopted, and nothing closes sockets any more.
The comparison takes the block's snapshot, so `SET TRANSACTION ISOLATION LEVEL` would fail after it, and a read after `LOCK TABLE` could miss a row. The block therefore takes its level and its locks as arguments.
Row security could not do the job, since it breaks `COPY FROM` and `pg_dump`.

**Test.** `test_a_block_on_another_server_is_refused_with_no_read_check_before_it`, in tests/adoption/test_losses.py, `test_a_read_check_needs_the_connection`, in tests/adoption/test_commits.py, and tests/adoption/test_blocks.py.
