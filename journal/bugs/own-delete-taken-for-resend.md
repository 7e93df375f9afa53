# After an incomplete failover, Django could not finish a file's delete

**Found by** an independent check of the guard and the Django package (K130).

**How it showed.** The request got 504, and each repeat 503, until the rejoin.

**Cause.** The harness's own delete has a request, and so passed for a client's resend.

**Fix.** A write can say that it is a `first_try`.

**Cost.** None.

**Test.** `test_the_harness_takes_no_delete_of_its_own_for_a_resend`, in tests/simulation/test_acknowledgements.py.
