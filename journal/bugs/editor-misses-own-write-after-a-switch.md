# Just after a switch, a client did not see its own write

**Found by** an independent check of takeovers and moves, on a lab.

**How it showed.** A web process of the old writer stalled across a switch. A put at the new writer got 201, and that process then answered a read that was marked for the writer with 404.

**Cause.** [The wait for the old writer's readers](editor-misses-own-write-after-a-failover.md) followed only a failover. A switch also ends within a lease.

**Fix.** It follows every move.

**Cost.** Each process begins the wait as it hears that the switch is safe. At first it began on hearing of it, and an independent check showed in the simulator that the wait could then run out while the old leases were still being renewed. A write that is ready before that ends takes one more round trip, or up to 3 s beside a frozen process.

**Since.** [A leader lease](../waits.md) has replaced that wait.

**Test.** See `test_the_old_writer_shows_no_client_less_than_it_has_written`, in tests/simulation/test_own_writes.py.
