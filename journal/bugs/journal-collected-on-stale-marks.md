# The journal was collected on the marks of a restored database

**Found by** the simulator, in seed 7100046, on 5685d6ae.

**How it showed.** After a failover, the new writer's database was restored from a backup, and the operator then gave up the old site. The journal had every delete and transaction that the backup lacked. Half a second later it had none of them. Both sites then waited for `--accept-backup`, which would have lost acknowledged transactions and brought deleted keys back.

**Cause.** The keepers collect what every site that may return has verified, by the marks in the journal's state. That state already said that the database had gone backwards, but it kept the old marks until an auditor next reported, 2.8 s later. Only the old site's low marks had protected the journal meanwhile, and the give-up took those out of the count.

**Fix.** `SiteState.verified` counts a site's marks as nothing from the news of a restart or a rollback until they have passed that news. It is the one bound for collecting the journal, for removing replaced revisions and stray bodies, and for forgetting void ranges.

**What is left.** A site that is given up before anything has noticed the restore is the same as one that was given up before it. The writer then has the only whole rows.

**Test.** tests/simulation/test_restored_writer.py.
