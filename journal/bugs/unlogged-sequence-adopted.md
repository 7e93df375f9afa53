# An unlogged sequence was adopted, and lost its `setval`

**Found by** an independent audit of who can run code as the harness.

**How it showed.** The writer acknowledged a `setval`, and a failover with a complete report lost it.

**Cause.** Such a `setval` gives its transaction no number, so nothing saw a write. Only sequences that no column owns were checked.

**Fix.** `adopt` makes it logged, `check` names one that is not, and a definition cannot make it unlogged again.

**Cost.** None.

**Test.** `test_an_unlogged_sequence_is_made_logged_and_another_increment_is_left_as_it_is`, in tests/stores/test_kept_tables.py.
