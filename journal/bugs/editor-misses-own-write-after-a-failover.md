# Just after a failover, a client did not see its own write

**Found by** an independent check of the commands and the shipped balancer (K127).

**How it showed.** The writer was cut off as a failover was ordered. Clients got 201 from the new site, and then 404 for that page from the old one.

**Cause.** The new site wrote after half a second, while the old one took itself for the writer until its leases ran out. Only deletes waited for that.

**Fix.** A process's first puts and commits after a failover are acknowledged only once every reader has heard of it, or a lease's length has passed. Having each marked read ask a quorum would have cost a round trip on every one.

**Cost.** If the failover comes within 3 s of the fault, its first writes take up to 3 s longer. A later one costs one round trip in each process.

**Since.** [A leader lease](../waits.md) has replaced that wait.

**Test.** See `test_the_old_writer_shows_no_client_less_than_it_has_written`, in tests/simulation/test_own_writes.py.
