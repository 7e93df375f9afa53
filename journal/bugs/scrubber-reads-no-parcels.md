# A body that only the keepers had waited for `reconcile`

**Found by** a review of the fixes for carried puts.

**How it showed.** With the standby away, a carried file that its store had lost answered 503.

**Cause.** The scrubber and the full copy asked only the other site.

**Fix.** Both mend through one function, which now asks the keepers for what is left.

**Cost.** None.

**Test.** `test_a_body_that_only_the_keepers_have_comes_back_unasked`, in tests/simulation/test_parcels_in_recovery.py.
