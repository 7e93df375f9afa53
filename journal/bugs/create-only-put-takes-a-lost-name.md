# A create-only put took a lost file's name

**Found by** independent checks of the known limits and of the S3 gateway (K142).

**How it showed.** A failover lost a file's creation. A second upload with `If-None-Match: *` succeeded, and the first one's page was served with it.

**Cause.** Conditions were judged on the head, which for a lost key is no answer.

**Fix.** A conditional put of a lost key gets 503, unless it is a resend. See [lost keys](../lost-keys.md).

The first fix looked at the condition that the guard substitutes after an incomplete report, and so let a put with an idempotency key through. It now looks at the client's own.

**Cost.** A conditional put with no body makes one more query.

**Test.** `test_a_create_only_put_cannot_take_a_lost_files_name`, in tests/simulation/test_lost_keys.py.
