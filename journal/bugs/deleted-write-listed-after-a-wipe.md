# A report listed a write that its own site had deleted

**Found by** the simulator, in seed 114 with `--lose-data` at `822986c`. It has not been shown on real stores.

**How it showed.** The old site uploaded a file, deleted it and uploaded it again, and a failover lost both uploads. The new site's database was wiped between the promotion and the report.
The report listed the first upload as lost. The second never turned up, so `rejoin` made the first a conflict.

**Cause.** The report kept only each key's newest write from the journal. When that one was lost, it asked the database what lay beneath, and the wipe had taken the tombstone.

**Fix.** The report also keeps the journal's deletes. A failover applies every one, so they vouch for what they removed whatever the database holds.

**Cost.** The report holds one more intent in memory for each delete whose key was written again.

**What it leaves.** A put that had replaced a lost write, and that the wipe took, vouches for nothing. The report then lists the older write too, and says that it is incomplete.

**Test.** `test_a_write_that_its_own_site_had_deleted_is_not_listed_though_the_new_site_is_wiped_before_its_report` in tests/simulation/test_refills.py fails without the fix.
