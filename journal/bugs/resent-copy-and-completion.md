# A resent copy or completion got a false answer

**Found by** an independent check of the S3 gateway (K186).

**How it showed.** A resent copy was answered with the ETag of bytes that it had not stored, or with 404 once its source was gone. A resent completion got 404 after the gateway's restart.

**Cause.** The answer was made from this try, and a completion was remembered only in memory.

**Fix.** A resent copy is described from the version that the guard names. Before a resend is refused, `Guard.earlier_put` asks the database for its first try. A completion's idempotency key has its ETag in it, so the answer needs no memory. Two tries of one copy take turns at a gateway.

**Cost.** One or two queries for a resend. A standby answers a resent completion with 503, where its memory gave 200.

**Test.** `test_a_resent_copy_tells_of_the_bytes_that_it_stored` and `test_a_resent_completion_is_answered_by_a_gateway_that_never_had_the_upload`, in tests/adoption/test_gateway_files.py.
