# A rejoin in the middle of a refill left a needless conflict

**Found by** the simulator, in seeds 410180 at `2be51c3` and 410435 at `5f725f2`, both with `--lose-data`. It has not been shown on real stores.

**How it showed.** The writer's database was restored while the other site was fenced, so it listed the rows that it lacked as `damage`. The rejoin began before it had listed them all, and it copied the rest.
A listed write then lay beneath the edit or delete that had replaced it, and became a conflict.

**Cause.** The repair took a write for replaced only by another lost write. And a follower that missed a row before the restore was announced recorded no time for that restore.

**Fix.** A `damage` line ends as `removed` if its key has a later revision of the same epoch from before the restore. Until the restore is announced, the journal's last entry stands for its time.

**Cost.** One more query for each such line whose key has changed.

**What that left.** In seed 410180 the key was edited and deleted again before the repair, and the replacing revision had been collected. Nothing in the rows then showed that it had existed, so the conflict stayed.
The writer's auditor now ends such lines itself, once after each refill and before it retires any revision. That costs one walk of the shard's open `damage` lines.
The repair could have asked the journal instead, which may have been collected by then. Keeping the revision would have kept a deleted key's bytes.

**And after a failover.** In seed 186, on a step towards the [quicker takeovers](../quicker-takeovers.md), the restored writer listed one put and was lost before it came to the next. The other site had received that next put, and kept it as it took over.
Its own database had never been refilled, so its auditor did not look. A delete then removed the replacing revision, and the rejoin made a conflict. Seed 106 had once ended in the same way.
The auditor now also looks once after a move, if a database of the other site has ever gone backwards.

**Test.** In tests/simulation/test_refills.py, `test_a_write_that_a_refill_lost_is_a_conflict_only_beneath_one_from_after_the_restore` and `test_a_loss_that_is_found_ahead_of_the_announcement_is_dated_by_the_journal` fail without the fix.
`test_a_write_that_a_refill_lost_is_no_conflict_once_its_replacement_has_been_collected` fails without the second.
`test_a_write_that_a_refill_lost_is_no_conflict_if_a_failover_brings_its_replacement_back` fails without the third.
