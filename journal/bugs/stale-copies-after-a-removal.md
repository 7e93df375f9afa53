# A guard served its old copies between `adopt --remove` and the next `adopt`

**Found by.** Reasoned in the project's own records.

**How it showed.** The application went back to its bucket, and deleted or replaced files there. When it was deployed with the guard again, that served the old copies until `adopt` had run.

**Cause.** The guard looked at the bucket only for a key that it had never had.

**Fix.** A key that is as the removal left it is compared with the bucket by its ETag. A changed object is fetched. A deleted one reads as not found, and a write deletes the key first.

**Cost.** One listing for each such read until `adopt` has finished, and the standby answers 503 for a changed object. A guard learns of the removal only once, so one that ran throughout must be restarted.

**Test.** `tests/adoption/test_bucket_changes.py::test_a_second_adoption_follows_what_was_done_in_the_bucket_since_the_first`.
