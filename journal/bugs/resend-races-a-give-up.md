# A resend was acknowledged, and then given up

**Found by** reading the fix for [resent bodies](resend-acknowledged-without-its-body.md), and then shown in the simulator.

**How it showed.** A resend put a body back between a give-up's look for it and its rollback. The client got 200, and the key was rolled back or removed. Or a failover lost the rollback, the client resent, and `rejoin` replayed the rollback over the file.

**Cause.** A rollback commits if the key is unchanged, and putting a body back changes no row.

**Fix.** The resend stores its bytes and then looks for a running order that could give them up. An order is saved before it looks for the bytes, so one of the two sees the other. If there is such an order, and the key has an open finding, the resend gets 504, and the next one gets the true answer. A lost rollback whose head has its body again becomes a conflict, and is not replayed.

**What failed.** We first dropped the lost rollback. The simulator's custody rule refused that, rightly: no stranded write goes without an operator's word.

**Cost.** Resends of a key that has an open finding get 504 while `reconcile --give-up-on` runs.

**Tests.** `test_a_resend_is_not_acknowledged_and_then_given_up` and `test_a_lost_rollback_is_not_replayed_over_a_body_that_has_come_back` in tests/simulation/test_resent_bodies.py.
