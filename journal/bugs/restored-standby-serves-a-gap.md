# A standby that was just restored showed a transaction without an earlier one

**Found by** the simulator, in seed 830355 with `--lose-data`. It has not been tried on a lab.

**How it showed.** The standby's database came back from a backup at 3.98 s, and was admitted at 4.29 s. At 4.30 s its tables could be served, and held transaction 1-136 but not the row of 1-127 that it had seen.

**Cause.** An auditor applied 1-127 before the restore and 1-136 after it. A follower noticed a new life only when it raised its mark, and the marks were standing still. For the same reason they had not fallen, so the database owed nothing. A switch's drain and a failover's promotion also checked the life only after they had written.

**Fix.** All three name the life that they began in, and `apply_whole` refuses any other. They then start again from the stored mark. A condition on the life was not enough on PostgreSQL: the statement passed it, waited for a restore's lock, and then wrote. It now locks `revisions` first.

**Elsewhere.** Puts, tombstones and losses depend on no other key's write, so they may arrive in any life. Adopted rows whose values have left the journal are copied one by one, into a database that has been made to owe them. That copy named no life at first, and [now does](../fenced-calls.md#by-life).

**Cost.** There is no further round trip. After a restart that lost nothing, a transaction waits until the database has been admitted.

**Test.** `test_a_standby_that_was_just_restored_gets_no_transaction_without_an_earlier_one`, in tests/simulation/test_transactions.py, covers all three. On PostgreSQL, see `test_a_database_that_has_been_restored_refuses_the_transactions_that_were_meant_for_its_last_life` and the test after it, in tests/stores/test_postgres.py.
