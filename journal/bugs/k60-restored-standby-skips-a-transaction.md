# K60: a restored standby took over with a later transaction but not an earlier one

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** Balances that summed to 300 were served as 350.

**Cause.** The promotion went on past a transaction whose values had left the journal.

**Fix.** The work that followed 0.4.0 had already made such rows holes: the tables serve and commit nothing until `rejoin` has filled them.

**Cost.** The tables are down until the old site is back, or is given up on.

**Test.** `test_tables_that_a_restore_has_left_without_a_transaction_serve_nothing_until_it_is_back` in tests/adoption/test_losses.py.
