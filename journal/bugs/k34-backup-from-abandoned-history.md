# A backup of a history that had been given up was believed

**Found by** an independent check of backups, restores, upgrades and commands.

**How it showed.** After `--accept-backup`, the standby was restored from a later backup. A planned switch lost two pages, and `audit` deleted the rescued one at both sites.

**Cause.** The backup's marks lay inside the void range and counted as verified. The range's deletes stood, and the revisions beneath its puts had been retired.

**Fix.** Once both sites are members, a database that lacks a void range and holds anything inside it gets a full copy, which erases that range first. No body is swept until the database is whole. A body store that goes back into a void range is checked in full. [The options](../abandoned-histories.md).

**Cost.** A full copy of that shard. Sweeps pause while a database is being made whole.

**Test.** `test_a_backup_of_a_history_that_was_given_up_is_copied_afresh` in tests/simulation/test_backups.py, at the standby and at the writer.
