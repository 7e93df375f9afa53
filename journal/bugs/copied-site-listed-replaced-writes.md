# A site that had been copied in full listed replaced writes as lost

**Found by** the simulator, in seed 115, once a change to the comparison's pace had given that seed another path.

**How it showed.** West lost a put in a failover, but a later delete of its key had arrived, so the put was declared moot and never listed. West was given up, and rejoined by a full copy. The next failover to west listed that put as lost.

**Cause.** A full copy takes the other site's losses, and how each ended. It withheld the end of any write that is stranded beneath an unsettled finding of its key, and this key had a conflict.
A site that follows the journal drops a moot write whatever lies above it. So the copied site alone kept a loss with no end and no finding.

**Fix.** `moot_among` releases a replaced write that neither site has ever listed. This is one more case in rules that should become one table of states for each lost write.

**Test.** `test_a_full_copy_drops_a_replaced_write_whatever_finding_lies_above_it`, in [test_moot_losses.py](../../tests/simulation/test_moot_losses.py), fails without the fix.
