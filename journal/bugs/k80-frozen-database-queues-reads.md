# Reads queued without bound behind a frozen database

**Found by.** An independent check of `ha` labs, seeded sites and rotation.

**How it showed.** After 40 s of 500 reads a second, one more read had no answer in 65 s.

**Cause.** Two batches of 200 failed in each timeout of 5 s, and the rest waited.

**Fix.** A read's batch that times out fails the reads that are waiting behind it too.

**Cost.** A read that came just before the database woke may get 503.

**Test.** `tests/simulation/test_silent_stores.py::test_reads_do_not_queue_behind_a_silent_database`.
