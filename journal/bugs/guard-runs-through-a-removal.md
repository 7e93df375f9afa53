# A guard that ran through `adopt --remove` served stale copies

**Found by** reading the code, and then reproduced.

**How it showed.** After `adopt --remove`, an object was replaced in its bucket. A new guard served the new bytes, and one that had been running served the old.

**Cause.** A guard asked once whether the first copy was finished, and kept the answer for life.

**Fix.** The removal already raises the journal's generation of adoptions, which every lease carries. A guard keeps its answer for one generation, and `adopt --remove` ends only once every reader has heard.
A field of its own in the journal would have said no more, and the beacons would still be needed for removals by 0.5.0.

**Cost.** Three queries in each guard after each `adopt` that raises the generation, and a round trip for `--remove`.

**Test.** `test_a_guard_that_has_run_through_a_removal_follows_the_bucket_again` in tests/adoption/test_bucket_changes.py.
