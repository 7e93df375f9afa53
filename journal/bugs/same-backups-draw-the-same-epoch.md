# Open: a backup from between two returns to the same backups is believed

**Found by** reasoning about [abandoned histories](../abandoned-histories.md), and then shown in the simulator.

**How it shows.** Both sites go on from their backups with `--accept-backup`, take writes, and then go on from the same backups again. Both runs open epoch 7002. A database that is later restored from a backup taken between them is believed. A planned switch to it ends `done`, with keys that differ from the history that was kept.

**Cause.** The epoch follows from what the keepers and the databases hold, which is the same both times. So the two histories share their versions, and the first lies in no void range.

**Why it is open.** A fix needs something that no restore takes back, such as a random name for each history that every store records. Until then, destroy the backups that were taken between the two runs.

**Test.** `test_a_backup_from_between_two_returns_to_the_same_backups_is_copied_afresh` in tests/simulation/test_backups.py, expected to fail.
