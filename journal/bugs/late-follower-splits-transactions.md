# A follower that woke late copied parts of later transactions

**Found by** the simulator, in seed 1510111105 at `bb02d296`. It has not been shown on real stores.

**How it showed.** The standby served transaction 3-2503 without a row that it had built on.

**Cause.** An auditor was paused for 10 s. Meanwhile another applied its batch, and both sites replaced and collected those rows. On waking it missed them, and copied the writer's newest rows of those keys, one by one.

**Fix.** It copies no adopted row whose key has a head here that is new enough.

**Cost.** One more read of heads when such a row is missing.

**Test.** `test_a_follower_that_wakes_late_copies_no_row_ahead_of_its_transaction` in tests/simulation/test_transactions.py.
