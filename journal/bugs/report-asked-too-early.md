# A report that was asked for too early said that nothing was lost

**Found by** [the recorded check of every way in](../checks/ways-in.md), in two of three armed failovers.

**How it showed.** Just after `status` named the new writer, `report` said that it was complete and that no failover had run, or gave the failover before. Nothing was lost by that, but a script that waits for the writer and then reads the report was misled.

**Cause.** The latest report was the latest operation that had noted one, and a failover notes its report only after it has moved the writer. An operator's own `failover` command hid the gap, since it returns later. A second observer, or an armed failover, did not.

**Fix.** The journal names the move that made the writer. If that is a failover that is still running, it is the latest report, and is not complete.

**Test.** [test_early_reports.py](../../tests/simulation/test_early_reports.py) asks at several moments, after both kinds of failover.
