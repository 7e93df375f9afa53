# Running processes accepted the wrong shard's backup

**Found by** an independent check of backups, restores, upgrades and commands.

**How it showed.** Shard 2 was restored from shard 1's backup. Half the pages answered 404, and a create overwrote one at both sites.

**Cause.** Each process compared a store's owner and placement once in its life.

**Fix.** Both are [compared again](../vetting.md) on each new connection, before a new life is admitted, and every 5 s. Buckets, Cassandra and caches are compared every 5 s too.

**Cost.** A new connection across the link takes three more round trips. Each process reads each store's record every 5 s while it uses the store.

**Test.** The first three tests in tests/stores/test_vetting.py.
