# K167: a logical subscription wrote past the fence

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** A switch said that nothing was lost, while a subscription's changes to an adopted table were gone.

**Cause.** The apply worker fires no trigger for statements, and the fence had no other.

**Fix.** `adopt` refuses a table that a subscription feeds. A trigger for rows refuses a later subscription's changes.

**Cost.** Each placed row evaluates that trigger's condition.

**Test.** `test_a_subscription_does_not_write_past_the_fence` in tests/adoption/test_access.py.
