# A throttled request failed at once (K114)

**How it showed.** MinIO's `SlowDownRead` and `SlowDownWrite` were not waited out, nor was anything from an adopted bucket.

**Cause.** One spelling was known, to one client. Removals bypassed the wait too, and the answer to `HEAD` has no code at all.

**Fix.** Both clients go through stores/s3_throttling.py, which also counts a 503 to `HEAD`.

**Cost.** A store that answers every `HEAD` with 503 takes up to 3 s longer to fail.

**Test.** `test_every_request_outlasts_each_way_of_throttling` in tests/stores/test_s3.py.
