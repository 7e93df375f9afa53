# A switch fenced a database that had gone backwards while it waited

**Found by** a reading of [the wait for `on_commit` work](switch-cuts-off-on-commit-work.md), and then shown in the simulator.

**How it showed.** The writer's database was restored during that wait, past a write that the standby lacked. The switch fenced, and the whole site refused writes until the allowed pause ran out. We saw nothing lost unlisted in 18 timings.

**Cause.** Only the drain's rounds asked whether the old site was whole, and the wait comes after the last of them. A scribe that has yielded records no loss, so the last drain waited for a row that no site had.

**Fix.** The old scribe asks again as it yields, and the switch aborts with that reason.

**Cost.** None. A restore that is noticed only after the fence still costs the allowed pause, and the switch then aborts.

**Test.** tests/simulation/test_sequels.py.
