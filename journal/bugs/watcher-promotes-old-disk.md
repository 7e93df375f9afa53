# A database node led from an old disk (K107)

**How it showed.** First in our watcher. The synchronous replica came back on a disk from an earlier timeline, and the primary died while it was catching up. The watcher had it promoted without an acknowledged row.
Once that was mended, Patroni 4.1.6 still did the same by itself. We took a backup, committed one table, killed both nodes and started one on the backup. It led without the table, whether it had been the replica or the primary.

**Cause.** The watcher took the stream's `latest_end_lsn` for the end of the primary's log. While an old timeline is being sent, that is only the end of that timeline.
Patroni goes by names. It promotes whichever node `/sync` names, if that lacks less than `maximum_lag_on_failover`, and a node that still has the leader key with no check at all.

**Fix.** A node leads only on evidence that belongs to one life of its server: it has caught up with the primary since it started, or it has compared logs with every other node that `/sync` names.
No process beside Patroni can forbid a promotion, so the watcher became an extension of Patroni's own loop. [Database takeover](../database-takeover.md) has the options and the model.

**Cost.** If both nodes stop and only one returns, the shard waits for the other or for `patronictl failover`. An old disk cannot be told from a power cut. A primary that was going on alone still restarts by itself.

**Test.** tests/lab/test_patroni_takeover.py. Both cases of `test_an_old_disk_that_lacks_one_row_leads_only_once_it_has_caught_up` lose the row under plain Patroni.
