# A restore between a failover and its rejoin erased the report

**Found by** an independent check of the operator's tools.

**How it showed.** The new writer's database was restored. `rejoin` said that no finding was open, and the old site's only copies were deleted.

**Cause.** Findings lived in one database. The losses came back from the journal, their findings did not, and a loss with no finding was released.

**Fix.** A loss that has neither a finding nor an end is listed again, by the leading controller and before each repair. A failover whose record is gone gets one that says that its report is incomplete.

**Cost.** Each repair first reads the unreleased losses and their findings. The erased report's `stale` and `resurrected` lines, which needed no repair, do not come back.

**Test.** `test_a_restore_that_erases_a_report_loses_none_of_its_writes` in tests/simulation/test_custody.py.
