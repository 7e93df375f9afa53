# K91: a switch whose id ended in `-back` had no way back

**Found by.** An independent check of the leads from a review of the code.

**How it showed.** With `Idempotency-Key: drill-back`, a switch whose target could not write ended `needs_attention`,
and tried no way back.

**Cause.** A way back was known by the ending of its id. That id could also be another order's, or be shared by two
switches with long ids.

**Fix.** The call that starts it says what it is part of, and its record keeps that. Its id has a hash of the switch's.

**Cost.** None.

**Test.** tests/simulation/test_rival_orders.py, `test_a_way_back_runs_no_hook_whatever_the_switch_is_called`.
