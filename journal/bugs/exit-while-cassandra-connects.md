# A process never exited if Cassandra's driver was connecting

**Found by** the upgrade tests, on a loaded machine, twice.

**How it showed.** A web process of 0.4.0 or 0.6.0 was still there 60 s after SIGTERM. Of 48 web processes of 0.6.0 that shared one core, six at a time, and got SIGTERM within 3 s of starting, one hung. It was still hung ten minutes later, with none of its Python threads running.

**Cause.** A debugger showed the main thread in `cass_session_free`, under asyncio's last step, which cancels every task. A session's connection had been cancelled, so the driver freed the session. That closes it and waits, with the interpreter's lock held, for an event that a session which is still connecting never gets. Closing the store does wait for a connection in progress. But a closed store connected again for any request that came later. A program whose loop ends with its guard open has the same deadlock.

**Wrong guesses.** The first time, only old processes with no lease had hung, so the wait for a lease was suspected. One test was changed to kill them, and the cause was left untraced. Then the next test that stops an old process failed. The second guess was a task that swallows its cancellation. A thread that was added to print the tasks printed nothing, which was the clue.

**Fix.** A connection to Cassandra cannot be cancelled: it runs to its end, which the driver's timeouts bound. A closed store refuses requests. `asyncio.shield` would not do, since the loop's end cancels the shielded task too. Keeping a cancelled session for ever would need the driver's private names, and leak its threads.

Released code keeps the bug. So the upgrade steps say to kill such a process, and the tests do so after 30 s, for the processes of earlier releases alone (tests/earlier.py). Today's must still end on SIGTERM.

**Cost.** A process that exits while it connects to a silent host waits for the driver to give up. Its connection timeout is 3 s.

**Test.** `test_a_process_exits_though_the_driver_is_connecting` in tests/stores/test_cassandra.py. Its program hung in six runs of six without the fix, and ended in all six with it. The first case was then rerun on 240 web processes, and none hung.
