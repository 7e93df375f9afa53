# K65. `adopt` reported clashes for files that were deleted as it ran

**Found by** an independent check of the leads from a review of the code, on 0.4.0.

**How it showed.** The application deleted replaced files while `adopt` ran. It exited 5 and named 10 to 25 files as written by both sides, though nothing had written to the bucket. Its advice would have brought them back.

**Cause.** It read a key's head, and later its revisions. A delete in between retired the original, and with it the proof that the object was unchanged.

**Fix.** The original's ETag moves to a table in the transaction that retires it, and one statement reads both places.

**Cost.** None beyond [K49](k49-adopt-skips-an-object.md)'s.

**Test.** `test_a_file_that_the_guard_deletes_as_it_is_being_compared_is_no_clash` in tests/adoption/test_bucket_changes.py, which puts the delete exactly there.
