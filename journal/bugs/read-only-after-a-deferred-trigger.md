# A transaction that ended READ ONLY was refused at its commit

**Found by** an independent check of the fix for K175, which had caused it.

**How it showed.** A transaction wrote to a left-out table with a deferred trigger, set itself `READ ONLY`, and got 25006 for its `COMMIT`.

**Cause.** The triggers that keep deferred work in order clear their own rows from `pending`, which such a transaction may not do.

**Fix.** They do nothing in it, unless it has changed an adopted row. An auditor clears the rows.

**Cost.** None.

**Test.** `test_a_transaction_on_a_table_that_is_left_out_can_end_read_only` in tests/adoption/test_like_postgres.py.
