# A restored standby served one row of a transaction without the others

**Found by** the simulator, in seed 300168. It has not been shown on real stores.

**How it showed.** The standby's database was restored, and caught up. It then served an adopted table that had one row of a three-row transaction, until the journal recorded that transaction's outcome.

**Cause.** The standby lacked an old row whose value had left the journal, and which the writer had collected. In its place it copied the writer's newest row of that key.
That belonged to a transaction from after the restore, and the standby served as soon as it had caught up with the restore.

**Fix.** Before such a copy, the database raises what it owes to that row's version. So it serves only once the journal has brought the whole transaction.
Copying the oldest row that the writer keeps was the other option. That takes a call for each key, and does not help if the row lies beneath a later delete.

**Cost.** A restored site may refuse reads for a few seconds longer.

**Test.** `test_a_restored_standby_serves_no_row_that_it_copied_ahead_of_its_transaction` in tests/simulation/test_transactions.py.
