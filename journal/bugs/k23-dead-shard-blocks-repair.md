# One dead shard at the old site held up the repair of the others

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** On 0.4.0, `rejoin` gave no answer in 90 s, and the healthy shard's pages read 404.

**Cause.** The repair waited for all shards to set their writes aside.

**Fix.** It was already fixed by [repairing cell by cell](../cell-by-cell.md), and the check's script held on the base of this work.

**Cost.** None.

**Test.** tests/simulation/test_repair_by_cell.py.
