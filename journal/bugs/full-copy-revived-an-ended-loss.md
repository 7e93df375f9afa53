# A full copy revived a loss that had ended

**Found by** the simulator, in seed 810010154 with `--lose-data` at `da50c3d`. It has not been shown on real stores.

**How it showed.** The writer's database was wiped and refilled. An old failover's report then gained an open `maybe_lost` line, for a put that its own site had replaced long before.

**Cause.** A full copy takes the other site's losses, but held back the end of any whose key had a later unsettled finding, since the copying site might have the only copy of that write.
A loss with no end and no finding is listed.

**Fix.** An end is held back only if the write is in fact stranded at the copying site.

**Cost.** None.

**Test.** `test_a_full_copy_does_not_revive_a_loss_that_had_ended` in tests/simulation/test_false_alarms.py.
