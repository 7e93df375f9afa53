# K66. One object named `a//b` got all of `adopt` refused

**Found by** an independent check of faults that the project's records had only reasoned, on 0.4.0.

**How it showed.** `adopt` was refused, with advice to correct the configuration or the key.

**Cause.** The S3 client library fails a whole page of a listing for a name that is not a normal path.

**Fix.** The adopted bucket is listed, read and written by exact names, so such objects are adopted like any other. See [the decision](../originals.md#names-that-the-s3-client-cannot-say).
A bucket that has been removed after its first copy no longer gets `adopt` refused either.

**Cost.** Requests are signed in Python. We did not time it. A file is written back in one request, where it went in parts.

**Tests.** `test_objects_with_odd_names_are_adopted_under_exactly_those_names` in tests/adoption/test_buckets.py, and `test_adopt_needs_no_bucket_once_its_first_copy_is_finished` in test_bucket_changes.py.
