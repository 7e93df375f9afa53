# A worker hung when it was forked just after a guard had closed

**Found by** `tests/guard/test_sync.py`, once, at a load average of 70. Another 212 tries did not repeat it.

**How it showed.** The child never returned from making its first TLS context.

**Cause.** `Thread.join` returns when Python has finished with a thread. The thread then still runs the destructors of native libraries, and OpenSSL's takes a global lock.
A child that is forked in that moment has the lock, and no thread to release it. A script with no guard shows it: it uses TLS on a thread, joins that thread and forks. 11 of 1,767 children hung.
When it also waited for the kernel to end the thread, none of 1,139 did.

**A wrong guess.** We first blamed the Cassandra driver's two threads, which do outlive `close`. But the driver brings its own copy of OpenSSL, so they hold no lock of Python's.

**Fix.** Closing a blocking guard, and failing to open one, wait until the kernel has ended its thread and its workers, which sign requests for S3.
A fork beside an open guard also ends those workers first. It used to stop only the guard's own thread.

**Cost.** About a millisecond. A fork waits for a worker that is fetching credentials, for at most 10 s.

**What is left.** Nothing can stop the driver's threads for a fork. With TLS to Cassandra, one might then hold a lock of the driver's OpenSSL. We have not seen that. An application's own threads are its own concern.

**Test.** `test_a_worker_writes_and_ends_whenever_it_was_forked` gives each such thread a native destructor that takes a second. Its four new cases all failed before the fix.
