# K55: renumbering a unique column stopped the standby and the failover

**Found by** an independent check of adopted tables and Django, used as an application would.

**How it showed.** After 20,000 positions were shifted by one, every try at the standby ran out of time, and 330 s into a failover it took no writes.

**Cause.** On a unique violation, placing halved the batch down to single rows, at about 2 ms each. It had 1 ms a row, and each try had the same deadline.

**Fix.** On such a violation all the older forms make way at once, and the rows go in by one statement. The search for rows that do not fit ends at the first that holds the transaction back. And each try that runs out of time doubles the next one's, since a table's checks and indexes may cost anything.

**Cost.** None.

**Test.** `test_a_renumbered_list_is_placed_at_one_stroke`, `test_placing_gets_more_time_whenever_it_has_run_out` and the long `test_a_failover_applies_a_transaction_at_the_stated_limits` in tests/adoption/test_placing.py.
