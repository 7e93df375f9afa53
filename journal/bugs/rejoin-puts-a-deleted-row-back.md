# The rejoin put a deleted row back at both sites

**Found by** independent checks of the known limits and of restores, on labs (K146).

**How it showed.** A site went on alone, or from an older backup, and missed an acknowledged `DELETE`. After the rejoin both sites served the row.

**Cause.** Every row of a voided transaction became a conflict, so that none was applied in part.

**Fix.** If the missed transactions include a delete and none of their rows has changed, the rejoin replays them all as one, before the old site serves. Otherwise it applies the deletes of unchanged rows alone, and the rest become conflicts. A replay is rolled back unless it changes exactly the missed rows.

The first fix replayed only the transactions that deleted, and let cascades and triggers run. An independent check showed it deleting rows that an earlier transaction had moved to another parent, applying half of a transfer, and paying a refund twice.

**Still open.** A delete stays a conflict, and its row is served, if a later row refers to it or a trigger would write another row. So does one whose key was inserted again, unless all can be replayed, and any at a writer whose restored database still lacks rows.

**Cost.** A delete that is applied alone lacks the rest of its transaction until those conflicts are settled.

**Test.** tests/simulation/test_lost_keys.py and tests/adoption/test_losses.py.
