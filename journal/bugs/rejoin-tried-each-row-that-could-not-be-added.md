# A rejoin tried each missed row that could not be added

**Found by** an independent check with real applications, on 759d12a5.

**How it showed.** The new writer had run a `DELETE`, so no missed row could be added. The rejoin took 124 s for 222 rows, and the missed deletes waited behind them.

**Cause.** Only the database applied that rule, so the rejoin halved the rows down to single transactions, and tried each under the tables' locks.

**Fix.** It reads the `DELETE`'s bookmark once, and leaves those transactions out. One that does not fit for a reason of its own, such as a foreign key, still costs a few tries.

**Cost.** One query.

**Test.** `test_no_row_is_tried_that_a_later_delete_rules_out`, in tests/simulation/test_transactions.py.
