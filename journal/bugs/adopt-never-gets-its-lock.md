# `adopt` timed out on a busy table's lock

**Found by** an earlier independent check under load (item 3.10 of the known bugs).

**How it showed.** It failed five times running after a failover. That run was not traced, so this is the cause that the code shows and a test repeats.

**Cause.** Each run locked every table, and waited 200 ms for it. A commit keeps its table locked for a round trip or more, so on a busy table no wait that short ever ends.

**Fix.** A table that has its triggers is not locked again. Otherwise the wait doubles, up to 3.2 s, with pauses between.

**Cost.** Writes to a table that is being adopted or removed may wait that long.

**Test.** `test_adopt_and_its_removal_get_the_lock_of_a_table_that_is_never_idle` in tests/adoption/test_placing.py.
