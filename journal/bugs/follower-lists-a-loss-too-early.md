# A report listed a write as lost that a later one had replaced

**Found by** the simulator, with seed 466 at `b1f7ba2`.

**How it showed.** A failover's report had a `lost` line for a page whose next write had arrived and was served. The rejoin closed it as replaced.

**Cause.** A follower gives way to the promotion only when it next wakes. A look that was under way as the epoch opened found the row absent and the old site fenced, and listed it. Rows that were on their way then arrived, and the promotion counted them.

**Fix.** Nothing else settles a shard's absent rows until it has been promoted.

**Cost.** None that we know of: the follower was about to stop for as long anyway.

**Test.** tests/simulation/test_late_rows.py, which fails without the fix. Later changes had already hidden the bug from the seed. It was not tried on a lab.
