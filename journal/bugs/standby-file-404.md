# The standby answered 404 for the file of a row that it served

**Found by.** An independent check of clients and connectors, after the list was made.

**How it showed.** With the rows' copying stalled, a new attachment's page was 200 at the standby and its file 404.

**Cause.** Transactions travel in the journal, ahead of the keys that were written before them.

**Fix.** At the standby, the storage believes "not found" only once the watermark of rows has passed the newest transaction there. It waits 1.5 s for
that, and then raises `Missing`.

**Cost.** At a busy standby, a file that does not exist takes as long as the watermark's lag. At a lagging one it is 503.

**Test.** `tests/adoption/test_django.py::test_a_failover_leaves_no_wrong_answer_and_a_rejoin_repairs_it`.
