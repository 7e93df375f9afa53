# The rejoin put a deleted row back at both sites

**Found by** independent checks of the known limits and of restores, on labs (K146).

**How it showed.** A site went on alone, or from an older backup, and missed an acknowledged `DELETE`. After the rejoin both sites served the row.

**Cause.** Every row of a voided transaction became a conflict, so that none was applied in part.

**Fix.** The rejoin replays each missed transaction that fits, whole, as the standby would, and checks the foreign keys itself. Any other stays whole as conflicts, and a tombstone withholds each version that it deleted. A restored database that takes no transaction yet gets the same at the end of its repair. [Two earlier fixes](../missed-transactions.md) failed.

**Cost.** A replay locks its tables against writers until it commits. A later row can refer to a withheld one until that conflict is settled.

**Test.** `test_a_missed_delete_of_a_row_stands_at_the_rejoin_and_spares_a_later_write`, in tests/simulation/test_lost_keys.py. Also `test_each_missed_transaction_is_replayed_whole_or_kept_whole_and_no_deleted_row_returns`, in tests/adoption/test_losses.py.

An independent check of that fix found [two gaps](missed-delete-taken-for-an-edit.md).
