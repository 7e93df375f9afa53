# A report stayed complete after a restore had taken one shard's lines

**Found by** an independent check of the operator's tools.

**How it showed.** One of the new writer's two databases was restored before the rejoin. `report` said complete and verified, and left out that shard's six `dangling` keys, which answered 503.

**Cause.** [The earlier fix](k02-restore-erases-report.md) noticed only a failover whose record was gone, and another shard still had it. Only losses were listed again, and a missing body is none.

**Fix.** The failover notes when the site's databases had last gone backwards. If one does so again before the old site is back, the report is marked incomplete and the stores are compared again, which lists those keys. `report` checks the same after it has read the lines, and waits up to 3 s for a restarted database to be checked, so it is right from the first moment.

**Cost.** The report is marked incomplete even if the backup had all its lines. While the old site is away, each `report` asks every shard and the keepers once more.

**Test.** `test_a_report_that_a_restore_has_shortened_is_incomplete_and_gets_its_lines_back` in tests/simulation/test_restored_reports.py.
