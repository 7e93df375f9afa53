# A corrected prefix counted as copied

**Found by** an independent check of the fixes for adopted buckets.

**How it showed.** `adopt` with a mistyped prefix was `done`, with no objects. Once the prefix was corrected, the guard said "not found" for files in the bucket, and a switch went ahead without them.

**Cause.** That the first copy had ended was recorded for the kind, and not for its bucket and prefix.

**Fix.** Both blob stores also record which source was copied. When the configuration names another, `--observe` and `adopt` begin the first copy again.
That copy follows no deletes. We tried to reason out a record for each source, and found a loss: a site that 0.4.0 adopted has no such record, so a typo and its correction would have made an emptied bucket look like deletes.

**Cost.** One more small object in each blob store. A change of source is not noticed at a site that has run no `adopt` since the upgrade.

**Test.** `test_a_corrected_prefix_has_a_first_copy_of_its_own` in tests/adoption/test_bucket_changes.py.
