# Open: an acknowledged put is closed when its keeper and its database both go back

**Found by** reasoning about [receipts](../receipts.md), and then shown in the simulator.

**How it shows.** A site is cut off with a put in flight, and acknowledges it. After the failover, its keeper's disk and its database both come back as they were between the cut and the commit, as from a snapshot of the machine. The report lists the put as `maybe_lost`. But `rejoin` closes the line as `removed`, and says that the put was never acknowledged.

**Cause.** A keeper learns that its disk is old from what its peers last heard of it. They heard nothing after the cut, so it vouches that it took no receipt.

**Why it is open.** Neither the keepers nor the databases can tell this from a power cut at that moment. Leaving all such lines open would end every power cut under load in `--give-up-on`.

**Test.** `test_an_acknowledged_put_stays_open_when_its_keeper_and_its_database_both_go_back` in tests/simulation/test_misjudged_writes.py, expected to fail.
