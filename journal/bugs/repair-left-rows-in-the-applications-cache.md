# A rejoin deleted a row, and the application's cache went on serving it

**Found by** an independent check of applications and their connectors.

**How it showed.** After an incomplete failover, `rejoin` replayed a missed delete. The cache in `gateway.caches` had the row until it expired.

**Cause.** The gateway emptied that cache only in a new era, and a repair changed only the tables' tokens.

**Fix.** Every change of rows by the harness also renews one token for all tables. At the writer that is part of the era in which the gateway empties the cache. Django's cache still goes by each table's token.

**Cost.** The cache is emptied again and again while a repair changes rows.

**Test.** `test_each_missed_transaction_is_replayed_whole_or_kept_whole_and_no_deleted_row_returns` and `test_a_delete_that_is_open_during_the_rejoin_keeps_a_missed_row_out`, in tests/adoption/test_losses.py.
