# K48. `adopt --remove` overwrote newer objects, and brought deleted ones back

**Found by** an independent check of scenarios drawn from public bug reports, on 0.4.0.

**How it showed.** While a bucket was being observed, the guard read two files. Old code replaced one and deleted the other. `adopt --remove` put both stale copies back, and exited 0.

**Cause.** It wrote back every file whose bytes differed from the object's, without asking which side had changed.

**Fix.** It carries back only what the guard has changed, and only over the very object that was copied. A file that both sides changed is named and left, and the
bucket stays adopted. An unchanged file is put back only once the first copy had ended, since only then may the bucket have been emptied. See [the decision](../originals.md#the-etag-outlives-the-revision).

**Cost.** One listing request for each file, in place of a download. An object whose ETag an earlier release forgot must be removed from the bucket by hand.

**Tests.** `test_backing_out_leaves_what_old_code_did_to_files_that_were_only_read` and `test_files_that_both_wrote_are_all_named_and_left_alone` in tests/adoption/test_bucket_changes.py.
