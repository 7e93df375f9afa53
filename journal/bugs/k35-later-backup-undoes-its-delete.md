# A page that the later of two backups had deleted came back

**Found by** an independent check of backups, restores, upgrades and commands.

**How it showed.** With both sites restored and the standby's backup the later, the rejoin replayed a put that lay beneath one of that backup's tombstones.

**Cause.** The tombstones of a void range are in no journal, and a restore breaks replication. So the writer, whose head decides a replay, never had them.

**Fix.** While the old site is still fenced, the rejoin copies those tombstones to the writer and evicts their keys. A put beneath one ends as `removed`, and a re-creation above it is replayed.

**Cost.** The rejoin reads the keys of each void range across the link once more.

**Test.** `test_the_deletes_of_a_later_backup_stand_at_both_sites_and_no_put_beneath_them_is_replayed` in tests/simulation/test_backups.py.
