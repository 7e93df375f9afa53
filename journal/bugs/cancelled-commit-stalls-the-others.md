# A commit that was cancelled during `COMMIT` stalled its site's others

**Found by** a review of the code.

**How it showed.** In the simulator the next commit took 3.26 s in place of 0.17 s. A connection that broke there did the same.

**Cause.** The guard told the scribe nothing, and the scribe recorded commits only in the order of their places. So all later ones waited until it gave that one up.

**Fix.** No commit waits for another any more: see [safe-intents](../safe-intents.md). The guard also tells the scribe at once to ask the database, so that the standby need not wait.

**Test.** `test_a_cancelled_commit_holds_up_no_other`, in tests/simulation/test_acknowledgements.py.
