# S3 acknowledged a delete that the guard had refused

**How it showed.** A review of the new gateway, and then two scripts in the simulator. After a failover, a file was put at the new writer and deleted at the old one, which was cut off and answered 204. The file stayed.
And a site that had gone on alone answered 204 for a file that it had never seen, which the rejoin then replayed.

**Cause.** S3 answers 204 to the delete of an absent file, so the gateway turned the guard's `NotFound` into that. But `NotFound` is a refusal, from a look at one database, and leaves nothing in the journal.

**Fix.** After a `NotFound`, `guard/files.py` deletes again under a condition that always holds, which writes a tombstone though the key is absent. That also records the idempotency key, so a resend removes no later put.

**Cost.** Such a delete takes two round trips and leaves a tombstone, like any other.

**Test.** `tests/simulation/test_absent_deletes.py`, and the resent delete in `tests/adoption/test_gateway_files.py`.
