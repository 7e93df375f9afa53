# K61: after a forced failover, `rejoin` applied a transaction's delete but not its insert

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** A row that a transaction had moved between two tables was in neither. The insert was a conflict, and the delete had no line.

**Cause.** Deletes in a void range stand, since a client may have been told of them. That rule for lone deletes also took those of transactions.

**Fix.** A void range sets aside the deletes of adopted rows with the rest, and each becomes a conflict. Replaying the whole transaction was not tried: the journal that said which rows belong together is void. [A later fix](rejoin-puts-a-deleted-row-back.md) replaced this one, and ended its cost.

**Cost.** Such a row is there again at the old site too, until the operator keeps its delete. The failover that misses a delete needs `--accept-missed-deletes`, and the new site has served the row since then.

**Test.** `test_transactions_that_a_forced_failover_missed_are_replayed_with_their_deletes` in tests/adoption/test_losses.py, and its twin in tests/simulation/test_transactions.py.

**Since then,** [missed deletes stand at the rejoin](rejoin-puts-a-deleted-row-back.md). A transaction is [replayed whole or kept whole](../missed-transactions.md).
