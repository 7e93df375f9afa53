# K180: a held cursor or a large commit stalled other clients

**Found by** an independent check of the SQL gateway.

**How it showed.** Other commits waited over 5 s for a WITH HOLD cursor, whose job got 08007. During a commit of 110 MiB, `SELECT 1` took 5.3 s.

**Cause.** PostgreSQL fills such a cursor inside COMMIT, when later commits wait. The guard compressed and sealed on the event loop.

**Fix.** Nothing makes PostgreSQL fill the cursor sooner, so that transaction gets 0A000, with the way out. More than 4 MiB is sealed in a thread.

**Cost.** A quick WITH HOLD cursor is refused too, if its transaction changes an adopted table.

**Test.** `test_a_cursor_is_not_filled_inside_a_commit_that_others_wait_for` and `test_a_large_commit_is_sealed_off_the_loop_and_cannot_stay_frozen` in tests/adoption/test_like_postgres.py.
