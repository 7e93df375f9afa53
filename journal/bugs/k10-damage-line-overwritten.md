# A put in flight replaced the only line of a lost write

**Found by** an independent check of clients' requests under load and faults.

**How it showed.** Plain `reconcile` closed the key's line as never committed, and no line named the acknowledged write any more.

**Cause.** `damage` had one line for each key, and a higher version replaced it.

**Fix.** Each write has its own finding, and the line shows the least settled. See [each write's own record](../each-write.md).

**Cost.** The casebook stores each line twice.

**Test.** `test_a_put_in_flight_does_not_close_the_line_of_a_lost_write` in tests/simulation/test_custody.py.
