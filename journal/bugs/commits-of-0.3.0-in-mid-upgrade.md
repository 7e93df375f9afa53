# A failover loses the transactions of an application that still runs 0.3.0 (open)

**Found by** a review of the project's own records (item 1.13).

**How it shows.** The nodes are upgraded and the application is not yet. It commits to an adopted table, and a failover comes before the rows have crossed. They are listed as lost, and become conflicts at the rejoin.

**Cause.** A guard of 0.3.0 sends the journal only the rows' names. It calls `seal` and `COMMIT` at its own database, and then acknowledges. Those two calls are all that an upgrade can change.

**What was mended.** The failover called its report complete, which promises that the tables hold every acknowledged transaction. The report is now incomplete if it lists a row that such a guard committed, or may have.

**Why the loss stays.** To survive the site, the values must leave it inside one of those two calls. We weighed each way, and built none.

| Way | Why not |
| --- | --- |
| `seal` refuses | The application could not write from the auditors' upgrade until its own, and the new guard cannot run before the nodes. |
| `COMMIT` waits for the other site's subscription | `synchronous_standby_names` is one setting for the whole server, which Patroni owns. Every commit would stop while the standby is away. |
| `seal` sends the values through `dblink` | The database has no certificate for the keepers, so it could reach only the standby, with the same stop. Going on without it is this bug again. |
| The rejoin replays the rows, as 0.3.0 did | They are still missing until then, and a replay beside newer transactions breaks the application's constraints. That is why 0.4.0 gave it up. |

Likewise, 0.3.0 stored no checksum from which damage to a keeper's file before the upgrade could be told.

**Cost.** Such a failover exits 5.

**Test.** `test_a_failover_keeps_what_an_application_of_0_3_0_committed_under_upgraded_nodes` in tests/packaging/test_upgrade.py holds the failover to the incomplete report, and is then expected to fail on the loss.
