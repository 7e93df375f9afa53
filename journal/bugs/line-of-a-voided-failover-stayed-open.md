# A line of a voided failover stayed open for a write that was there

**Found by** the simulator, in seed 810000172 at `da50c3d`. It has not been shown on real stores.

**How it showed.** West failed over alone and listed a put as lost. East, which had the put, then failed over alone in its turn, and west's database was restored.
`rejoin` left the line open, and only `--give-up-on` ended it, as given up, though east had served the put all along.

**Cause.** A rejoin learns of such a dispute from the old site's record of its losses, which the restore had taken. The line itself had survived, and nothing was stranded for it.

**Fix.** A line of a voided failover with no loss and no stranded write behind it ends as the writer's history has it: `restored` if the write is the key's newest, and `removed` if a later one is.

**Cost.** None.

**Test.** `test_a_line_of_an_overruled_failover_ends_though_its_site_was_restored` in tests/simulation/test_false_alarms.py.
