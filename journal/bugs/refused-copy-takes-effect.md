# A copy takes effect after its resend was refused

**Found by** a reading of [the fix for resent copies](resent-copy-and-completion.md). It is still open.

**How it showed.** One gateway has read a copy's source, and has not stored it yet. The source is deleted. The resend reaches another gateway, which answers `NoSuchKey`. The first try then makes the file.

**Cause.** Two tries take turns only within one gateway. The database knows of a try only once it has committed.

**Ways to fix it.** None was built.

| Option | Why not, or why |
| --- | --- |
| Look at the source again just before the put. | It narrows the gap and does not close it. |
| Answer 504 to every resend that would be refused. | After one 503, a client could never learn that its source is absent or its condition false. |
| Take turns under a lock in the cache or the database. | A gateway that is frozen loses the lock, and goes on afterwards. |
| Record the refusal under the call's idempotency key, so that the first try cannot commit. | This would close it. It needs a new verdict from the database, which a failover's replay must heed too. |

**Test.** `test_a_copy_whose_resend_another_gateway_refused_has_no_effect`, an expected failure in tests/adoption/test_gateway_files.py. It holds the first try just before its put.
