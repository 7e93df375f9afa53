# `adopt --remove` overwrote an object that old code had rolled back

**Found by** an independent check of the fixes for adopted buckets. 0.4.0 overwrote it too.

**How it showed.** The guard saved two revisions of a file. Old code then uploaded the bytes of the first to the bucket. `adopt` named nothing, and `--remove` wrote the second over it.

**Cause.** The fix for [K48](k48-remove-overwrites-newer-file.md) took an object with the bytes of any kept revision for one that the harness had copied. That was one more guess.

**Fix.** Only the head's bytes count, or those of a lost write if the file has no record at all.

**Cost.** A file that 0.3.0 copied and the guard has since replaced is named until its object is removed from the bucket.

**Test.** `test_an_object_that_old_code_rolls_back_to_an_earlier_revision_is_named_and_left` in tests/adoption/test_bucket_changes.py.
