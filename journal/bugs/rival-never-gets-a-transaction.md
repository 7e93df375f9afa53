# A site that had gone on alone never got a transaction of the other's

**Found by** seed 239, with `--carry all --repair`.

**How it showed.** Both sites had gone on alone. After the rejoin they differed in an adopted row, and no finding said so.

**Cause.** The rejoining site's database takes no version in its own void range, so its followers passed over the other history's transactions there. The rejoin sent those separately, but only once the site had caught up. By then both sites' marks had passed them, and a journal with more than `journal_records` had been collected.

**Fix.** They are sent while the site is still fenced. The search also reads on until each has its outcome, which a later failover may have recorded.

**Test.** The cases `transactions_handed_over_late` and `rows_not_sent_from_the_database_either`, in tests/simulation/test_placed_transactions.py.
