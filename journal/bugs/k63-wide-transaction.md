# K63: a transaction of wide rows was refused far below 256 MiB

**Found by** an independent check of adopted tables and Django, used as an application would.

**How it showed.** 152 MiB in 80 rows were refused twice at a healthy site.

**Cause.** The scribe allowed time by the number of rows alone. A transaction that compressed well also counted as small, and did its slow work after it had taken its place.

**Fix.** The guard tells the scribe that it is at work, as for a large upload, and then has the time that the largest transaction may need. One of over 4 MiB is never small.

**Cost.** A guard that lives while its transaction hangs holds the watermarks back for up to 134 s more.

**Test.** `test_wide_rows_get_the_time_that_their_revisions_take` and the long `test_a_failover_applies_a_transaction_at_the_stated_limits` in tests/adoption/test_placing.py.
