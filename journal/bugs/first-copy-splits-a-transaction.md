# `rejoin` kept half of an unanswered transaction during a table's first copy

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** Its rows in the new table were at both sites afterwards, and those in the older tables at neither.

**Cause.** A row that had not been copied yet had no revision to go back to, so undoing a change to it would have deleted it. Repair therefore replayed such rows.

**Fix.** Until its first copy has ended, the source keeps what each row was before a transaction first changed it, and an undo puts that back. Repair then drops the whole transaction.

**Cost.** One more local write for each changed row during a first copy. A first copy that an earlier release began has no such rows, and is repaired as before.

**Test.** `tests/adoption/test_losses.py::test_an_undecided_transaction_is_undone_whole_during_a_table_s_first_copy`.
