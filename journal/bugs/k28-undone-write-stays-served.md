# The cache went on serving writes that a takeover had undone

**Found by** an independent check of clients' requests under load and faults.

**How it showed.** With the synchronous replica stalled, three writes got 504 and were read. The replica then took over without them. The writer served a page that no database had, and hid one that both had, for as long as the entries lasted.

**Cause.** A commit whose wait for the replica is cut short is visible on the primary. The scribe later recorded it as refused, and nothing evicts a refused write.

**Fix.** Before the scribe records the fate of an intent that a new incarnation lacks, it waits until every reader has heard of that incarnation, and evicts the key. A cache node that does not answer is passed over. For an adopted transaction, the `era` that applications' caches use changes too. The database is admitted only after those fates. [The options](../undone-writes.md).

**Cost.** A restart with writes in flight waits for the readers twice, which is one more round trip unless one of them is dead.

**Test.** `test_a_write_that_a_takeover_undid_leaves_the_cache` in tests/simulation/test_replaced_databases.py.
