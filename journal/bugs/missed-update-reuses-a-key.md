# The rejoin took a key that had passed to another row for an edit

**Found by** a reading of [the fix for a key that is deleted and inserted again](missed-delete-taken-for-an-edit.md).

**How it showed.** A site went on alone, and missed a transaction that gave rows new keys and used their old keys for other rows. That no longer fitted at the rejoin, and both sites served the first rows under the old keys. Without the reuse they were withheld.

**Cause.** Only a `DELETE` noted that a key had lost its row.

**Fix.** An `UPDATE` notes each key that its row has left. Comparing the sets of old and new keys would miss `SET id = id - 1`, so the rows are paired by their places in the two transition tables. PostgreSQL fills those together, though its manual promises no order. The test has a row that is only edited beside one that moves.

**Cost.** An `UPDATE` of more than one key reads its keys once more, which we have not timed. Rows that trade keys in a missed transaction that no longer fits are withheld until their conflicts are settled. Revisions of earlier releases have no such mark, and nothing tells them from edits.

**Test.** `test_a_row_whose_key_a_missed_update_gave_to_another_is_withheld`, in tests/adoption/test_losses.py.
