# The rejoin put a deleted row back at both sites

**Found by** independent checks of the known limits and of restores, on labs (K146).

**How it showed.** A site went on alone, or from an older backup, and missed an acknowledged `DELETE`. After the rejoin both sites served the row.

**Cause.** Every row of a voided transaction became a conflict, so that none was applied in part.

**Fix.** Before the old site serves, the rejoin applies each missed delete whose row has no later write, through the table's constraints and triggers. It applies the whole transaction if the voided entries name its rows and none has changed. Otherwise the deletes stand alone, and the rest become conflicts. A delete that a constraint refuses, or that would cascade to a later write, stays a conflict, and its row is served meanwhile.

**Cost.** Such a transaction may be applied without those before it, or in part, until its conflicts are settled.

**Test.** tests/simulation/test_lost_keys.py and tests/adoption/test_losses.py.
