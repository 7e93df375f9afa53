# A command hung at a fenced site that had restarted (K117)

**How it showed.** The writer lost power during a `rejoin` or an `audit`, and came back after a failover. Nothing ran the operation, and nothing ended it.

**Cause.** A controller takes up a record only once the restarted database has been checked, since it could be a backup's. A fenced site runs no such check.

**Fix.** It ends the operation as `unknown`, at the next revision, so that a true record still outranks it. We first closed failovers too, but an existing test holds that a fenced site leaves those untouched.

**Cost.** A failover's unfinished record at such a site still waits for the rejoin.

**Test.** tests/simulation/test_fenced_orphans.py.
