# No command could settle the lost write of a key with 6 GB of history

**Found by** an independent check of the leads from a review of the code.

**How it showed.** The line stayed open, `explain` said that no store answered, and an auditor grew to 1.4 GB.

**Cause.** The whole history was fetched, data and all, to look at one revision.

**Fix.** `history` can leave the data out, and whoever needs a revision's data fetches that one.

**Cost.** None.

**Test.** `test_a_busy_keys_history_is_never_fetched_whole` in tests/simulation/test_custody.py.
