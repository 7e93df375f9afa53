# Open: `rejoin` overrules the last choice on a conflict

**Found by** an independent check of the fixes for lost writes, on a lab.

**How it shows.** `--keep stranded` is done at a writer that cannot reach the standby, and that writer is then lost. After the failover the conflict is still listed, and `--keep current` ends `done`. The rejoin then replays the first choice. Both sites serve the stranded text, while the line says that the current write was kept.

If the first order was refused instead, the rejoin brings the settled conflict back into the list.

**Cause.** The first choice's write is a lost write like any other, and its replay does not look at how the conflict that it repeats has ended since. A refused order claims the conflict and lets go, which ranks its finding above the other site's end. That second fault came with the claims.

**Why it is open.** It was found too late for a change to the repair to be checked.

**Tests.** `test_a_rejoin_does_not_overrule_the_last_choice` and `test_a_refused_choice_brings_no_settled_conflict_back` in tests/simulation/test_misjudged_writes.py, expected to fail.
