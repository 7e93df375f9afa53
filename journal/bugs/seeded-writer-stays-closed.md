# A writer that was seeded from the standby never took writes again

**Found by** trying each kind of backup at each site.

**How it showed.** `check` said for good that the fence had not been opened.

**Cause.** The standby's fence is closed in the current epoch, and within an epoch a fence only closes. The scribe ignored that answer.

**Fix.** The scribe opens a new epoch when it finds a fence closed in its own.

**Cost.** One takeover.

**Test.** `test_a_writer_that_is_seeded_from_the_standby_takes_writes_again` in tests/simulation/test_replaced_databases.py.
