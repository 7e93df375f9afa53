# A write was listed twice on the old writer's late word

**Open.** No fix has been tried.

**Found by** the simulator, in seed 197 at `6e8b32d`. It has not been shown on real stores.

**How it showed.** The writer's database was wiped while the other site was fenced. Half a second later the writes failed over, and the report listed a lost write. `rejoin` followed at once, and the same write then got a `damage` line too. Both lines ended alike.

**Cause.** The old writer's auditor had declared the row lost just before the seal, and went on sending that to whichever scribe was in office. A scribe refuses such a loss from a fenced site, but takes it once that site is rejoining.
By reasoning, if the new writer holds that row, it would set it aside until the repair replays it. That has not been shown.

**A fix** would have the loss name the move under which it was judged, so that a later scribe can refuse it. That changes a message that earlier releases also send.

**Test.** In tests/simulation/test_late_losses.py, the case that sends the loss again is expected to fail, and the other passes.
