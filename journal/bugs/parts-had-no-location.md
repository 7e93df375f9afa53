# A completion had no `Location`, and `partNumber` was refused

**Found by** an independent check against S3's reference (K189).

**How it showed.** JavaScript's `Upload` gave no location, and Java's multipart client could download nothing.

**Cause.** Neither was implemented.

**Fix.** The completion gives the request's own URL. A stored file counts as one part. Neither SDK was run on the fix.

**Cost.** None.

**Test.** `test_a_resent_completion_is_answered_by_a_gateway_that_never_had_the_upload` and `test_a_completion_matches_every_checksum_that_it_gives`, in tests/adoption/test_gateway_files.py.
