# A write was listed twice on the old writer's late word

**Found by** the simulator, in seed 197 at `6e8b32d`. It has not been shown on real stores.

**How it showed.** The writer's database was wiped while the other site was fenced. Half a second later the writes failed over, and the report listed a lost write. `rejoin` followed at once, and the same write then got a `damage` line too. Both lines ended alike.

**Cause.** The old writer's auditor had declared the row lost just before the seal, and went on sending that to whichever scribe was in office. A scribe refused such a loss from a fenced site, but took it once that site was rejoining.
By reasoning, if the new writer holds that row, it would set it aside until the repair replays it. That has not been shown.

**Fix.** A loss names the move under which its sender began to look, and the scribe refuses it after a later move. The sender then judges afresh.

**Test.** tests/simulation/test_late_losses.py.
