# A replay, or a kept stranded write, left the application's cache older

**Found by** reading, in an independent check of Django.

**How it showed.** It was not shown to a client. The kind's token stayed the same, so entries from before the write stayed valid.

**Cause.** At the writer a token changed only for a delete or a placed row. Evicting after an edit is the application's job, but it does not make these edits.

**Fix.** Keeping a row changes the token of every table that it touches. So does any write of a key that has an unreleased loss, for its kind.

**Cost.** A repair voids all that is cached of the kinds that it writes.

**Test.** `test_each_missed_transaction_is_replayed_whole_or_kept_whole_and_no_deleted_row_returns` and `test_a_delete_that_is_open_during_the_rejoin_keeps_a_missed_row_out`, in tests/adoption/test_losses.py.
