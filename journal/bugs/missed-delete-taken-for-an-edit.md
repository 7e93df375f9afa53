# The rejoin took a missed delete for an edit, and split a transaction of deletes

**Found by** an independent check of adopted tables, on two labs.

**How it showed.** A site went on alone, and missed a transaction that deleted a key and inserted it again. That no longer fitted at the rejoin, and both sites served the deleted row.
It also missed the delete of an order with its lines, and then marked the order paid. The lines' deletes were reported as replayed, with no conflict.

**Cause.** A transaction has one revision for each key, so nothing recorded the first delete. And we had taken a transaction that only deletes row by row, since each of its deletes stands anyway.

**Fix.** A revision's data says whether its own transaction had deleted the key, and the rejoin withholds whatever is older. A transaction of deletes is replayed whole or kept whole, like any other.

A second check showed that this withheld rows which were inserted again with the same values, as code that saves a list does. Such a row now stays: `test_a_row_that_it_inserted_again_unchanged_stays`. A tester of the clients then found that this held only while the table's sequence stood still, since we compared all of a revision's data. Now only the columns count, and that test moves the sequence.

**Cost.** A `DELETE` notes each row twice until its commit, which we have not timed. A large delete of which one row has changed leaves a conflict for every row. Revisions that earlier releases wrote have no such mark. A key that an `UPDATE` vacates, and that the same transaction uses again, was [covered later](missed-update-reuses-a-key.md).

**Test.** `test_a_row_that_a_missed_transaction_deleted_and_inserted_again_is_withheld` and the test after it, in tests/adoption/test_losses.py.
