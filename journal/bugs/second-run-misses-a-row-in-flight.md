# A migration's second run dropped the value of a request that was in flight

**Found by** an independent check of the clients and Django.

**How it showed.** East ran a migration that copied `text` to `body` and dropped `text`. After a failover west ran it, while a request had inserted a page and had yet to commit. The request got 201, `migrate` said OK, and the text was gone at both sites.

**Cause.** The second run [looked for later rows](second-run-skips-later-rows.md) only once, before it had locked any table.

**Fix.** It looks again after its last step. An atomic migration is then rolled back. One that is not atomic must not run again, so it is recorded, and `migrate` names the rows and stops before the next.

**Cost.** One more look at those tables' heads. A single migration that is not atomic, and both copies a column and drops it, loses a row that is written meanwhile, as it would without the harness. The row is named.

**Tests.** `test_a_second_run_stops_at_a_row_that_is_committed_while_it_runs` and `test_no_migration_follows_one_that_is_not_atomic_and_has_passed_over_a_new_row` in tests/adoption/test_second_runs.py.
