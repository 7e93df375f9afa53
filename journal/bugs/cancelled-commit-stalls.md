# A cancelled commit held up the others

**Found by** an independent check of the guard and the Django package (K133).

**How it showed.** Other transactions waited 3 s, and after a large one the watermarks stood still.

**Cause.** Nobody told the scribe of an intent whose caller was cancelled while waiting for it, or during the rollback.

**Fix.** The intent is made by a task of the guard's, which abandons it if its caller has gone. The report follows the rollback however that ends.

**Cost.** One task for each commit.

**Test.** `test_a_cancelled_commit_holds_up_no_other` and `test_a_large_commit_that_is_cancelled_twice_is_settled`, in tests/simulation/test_acknowledgements.py.
