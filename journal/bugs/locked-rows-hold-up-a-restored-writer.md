# An idle transaction kept a restored writer from taking writes

**Found by** the independent check of adoption, as [refused transactions](../adoption.md#refused-transactions-kept-the-missing-rows-out). The application's own locks were left over from that.

**How it showed.** A transaction held `FOR UPDATE` on a row that the restored writer lacked a write to. The row never came, and the shard served nothing for as long as the transaction stayed open.

**Cause.** The harness ended such a transaction only behind a closed fence. We had thought that a database cannot know that it is behind, but its floors are 0 until it is whole.

**Fix.** It also ends it while the floors are 0. No commit is taken then, and the transaction has read rows that are out of date.

**Cost.** The application loses that connection, as it does at the standby. A schema change is still waited for.

**Test.** `test_an_idle_transaction_does_not_keep_a_restored_writers_rows_out` in tests/adoption/test_unfilled.py.
