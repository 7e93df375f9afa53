# Open: a failover loses the transactions of an application that still runs 0.3.0

**Found by** a review of the project's own records (item 1.13).

**How it shows.** The nodes are upgraded and the application is not yet. It commits to an adopted table, and a failover comes before the rows have crossed. They are listed as lost, and become conflicts at the rejoin.

**Cause.** A guard of 0.3.0 sends the journal only the rows' names, and then acknowledges on its own database's word.

**Why it is open.** The old program cannot be changed, and no other has the rows' values before it acknowledges. The upgraded database could refuse its commits, but then a rolling upgrade would stop the application.
Likewise, 0.3.0 stored no checksum from which damage to a keeper's file before the upgrade could be told.

**Test.** `test_a_failover_keeps_what_an_application_of_0_3_0_committed_under_upgraded_nodes` in tests/packaging/test_upgrade.py, expected to fail.
