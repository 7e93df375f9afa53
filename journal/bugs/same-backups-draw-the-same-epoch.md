# A backup from between two returns to the same backups was believed

**Found by** reasoning about [abandoned histories](../abandoned-histories.md), and then shown in the simulator and on a lab.

**How it showed.** Both sites went on from their backups with `--accept-backup`, took writes, and then went on from the same backups again. Both runs opened epoch 7002. A database that was later restored from a backup taken between them was believed. A planned switch to it ended `done`, with keys that differed from the history that was kept.

**Cause.** The epoch follows from what the keepers and the databases hold, which is the same both times. So the two histories shared their versions, and the first lay in no void range.

**Fix.** Each return to backups adds its epoch and a random number to the deployment's id. A database or cache node whose id did not lead to the journal's is refused, and `check` names the cause. One from an earlier history records the new id before its marks move, so one whose marks have reached the new epoch without it is refused too. A body store from another history is checked in full. The epoch is now also drawn above the other site's databases, if they answer.

**Cost.** Such a database refills only once an operator has emptied it. After a return to backups, each body store is asked one more question a second.

**Tests.** `test_a_backup_from_between_two_returns_to_the_same_backups_is_refused` in tests/readiness/test_owners.py, `test_a_backup_is_taken_into_a_later_history_unless_it_has_reached_that_ones_epoch` in tests/stores/test_vetting.py, and `test_a_bucket_from_between_two_returns_to_the_same_backups_is_checked_in_full` in tests/simulation/test_backups.py.
