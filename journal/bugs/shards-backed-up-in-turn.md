# A shard that was backed up before the others stayed behind for good

**Found by** an independent check of the operator's tools.

**How it showed.** East's two shards were dumped one after the other, and west's after both. After `failover --accept-backup` and `rejoin`, east served pages that west's backup had deleted, and lacked its later writes. `check` and `lagging` were clean.

**Cause.** The new journal began above the newest revision of any shard, and every shard's watermark was raised to that. It holds for a live writer, whose database has every commit. Backups are from different moments, and even one shard's lacks the writes that were in flight. The rejoin looked only above that point.

**Fix.** Each shard records the gap between its backup's watermark and the journal's start. The rejoin treats what the other site has there, and this one lacks, as it treats the void range: deletes stand, and other writes are listed and replayed. Beginning the journal at the earliest shard instead would have hidden the other shards' own writes until a rejoin.

**Cost.** The rejoin reads the other site's revisions in each gap once.

**Test.** `test_a_shard_that_was_backed_up_before_the_others_gets_what_the_other_site_has_beyond_it` in tests/simulation/test_backups.py.
