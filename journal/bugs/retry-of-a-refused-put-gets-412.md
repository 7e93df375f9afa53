# The retry of a refused put with no condition got 412

**Found by** an independent check of clients' histories (K132).

**How it showed.** A put got 503 as its site failed, and another client wrote the key. Even after the rejoin, its retry was refused.

**Cause.** The database took a write's basis from every loss of its request, even one that the rejoin had shown never to have committed.

**Fix.** Such a loss gives no basis. The retry is still not acknowledged early, since a recovery would not apply it.

**Cost.** One more index look-up for each commit with an idempotency key.

**Test.** See `test_the_retry_of_a_put_that_never_committed_is_a_first_try`, in tests/simulation/test_acknowledgements.py.
