# The standby showed a deleted row whose transaction used its key again

**Found by** an independent check of the SQL gateway.

**How it showed.** One transaction deleted rows and inserted others under the same keys. Just after its acknowledgement, the standby showed the old ones.

**Cause.** Readers heard only of a transaction that left a tombstone.

**Fix.** Such a transaction's intent is marked as a delete too, and the read check waits until the head of its first row has reached its version. The mark waits for `upgrade --finish`, since the SQL of 0.7.0 would wait for a tombstone.

**Cost.** Reads at the standby wait for such a transaction, as they do for any delete.

**Test.** `test_no_read_shows_a_row_whose_delete_has_been_acknowledged`, in tests/adoption/test_gateway.py.
