# A forked worker hung

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** 6 of 6 workers never ended after their parent had closed a guard, and 4 of 8 hung when forked during its first call.

**Cause.** The child freed a Cassandra session whose threads it did not have. Or it inherited an import's lock from the guard's thread.

**Fix.** A child never frees an inherited session. A fork waits until the guard has connected and its thread is between two steps.

**Cost.** A fork during the first call waits for it, about 2 s.

**Test.** `tests/guard/test_sync.py::test_a_worker_writes_and_ends_whenever_it_was_forked`.
