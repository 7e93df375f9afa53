# A second `TRUNCATE` at REPEATABLE READ got 21000

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** It got an internal error where it should have been told to try again. A sequence that was dropped after the snapshot gave 42601.

**Cause.** The snapshot showed two rows of the catalog for one table, or a relation that had no name any more.

**Fix.** Both raise 40001.

**Cost.** None.

**Test.** `test_a_snapshot_that_meets_another_s_truncation_is_told_to_try_again`, in tests/stores/test_kept_tables.py.
