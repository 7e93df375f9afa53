# A wiped writer and a site that had written alone waited for each other

**Found by** the simulator, in seed 810000101 at `da50c3d`. It has not been shown on real stores.

**How it showed.** After a failover with an incomplete report, the new writer's database came back empty. Every `rejoin` ended with "has gone backwards, and is not yet whole",
and a put that the old site had acknowledged alone was in no report. The only way on was `--accept-backup`, though the old site had every row.

**Cause.** The writer copies in full only from a member. A rejoin made the old site a member only after it had listed that site's voided writes, which needs a whole database.

**Fix.** A shard that waits for a full copy lists them after the copy. The first attempt did only that, and `rejoin` then said "No finding is open" while the writer was still empty.
So a repair now waits for each shard to be whole, and otherwise ends as `needs_attention` and names the shard.

**Cost.** `rejoin` and `reconcile` wait up to 15 s for a shard that has gone backwards. After a longer copy they must be run again.

**Test.** `test_a_wiped_writer_is_refilled_from_a_site_that_had_written_alone` in tests/simulation/test_false_alarms.py.
