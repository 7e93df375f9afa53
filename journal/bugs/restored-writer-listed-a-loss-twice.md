# A restored writer listed a failover's loss again as damage

**Found by** seed 69 of the simulator, after changes of timing had given it a new history.

**How it showed.** The writer's databases were restored in the middle of a rejoin. One `maybe_lost` put then had a line in the failover's report, and another under `damage`.

**Cause.** A loss with no line is listed again, under the last move if that was a failover. Only the move's record said so, and the restore had taken it. The other site's copy came 0.1 s too late.

**Fix.** Without the record, the journal's list of failovers decides. The new line is then the same one as the other site's.

**Cost.** None.

**Test.** The last in tests/simulation/test_restored_reports.py fails without the fix.
