# A body that only the keepers had waited for `reconcile`

**Found by** a review of the fixes for carried puts.

**How it showed.** With the standby away, a carried file that its store had lost answered 503.

**Cause.** The scrubber and the full copy asked only the other site.

**Fix.** Both mend through one function, which now asks the keepers for what is left.

**Cost.** None.

**Test.** tests/simulation/test_parcels_in_recovery.py.
