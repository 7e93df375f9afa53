# After an incomplete failover, no S3 client could overwrite a file

**Found by** an independent check of the ways in (K130).

**How it showed.** Each overwrite and delete got 504 until the rejoin.

**Cause.** Every call of an SDK has an idempotency key, so each might have been the resend of one that only the other site knew.

**Fix.** `amz-sdk-request: attempt=1` marks a first try. For a completion, the upload itself knows whether one has been tried.

**Cost.** None.

**Test.** `test_first_tries_change_files_after_an_incomplete_failover`, in tests/adoption/test_gateway_files.py.
