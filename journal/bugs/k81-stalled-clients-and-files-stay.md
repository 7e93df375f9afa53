# Stalled clients and aborted downloads were kept

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** 16 of 20 stalled clients that had pipelined or offered an upgrade were connected after 120 s. Aborted downloads kept 320 MiB of
temporary files.

**Cause.** Pipelining made the connection stop following requests, and the limit applied only while it did. The download's error kept its frames in a
cycle.

**Fix.** The connection goes on following, or ends. The error's traceback is cleared.

**Cost.** None.

**Test.** `test_half_a_head_is_dropped_after_a_minute_whatever_came_before` and `test_a_download_that_is_given_up_keeps_no_file`, in `tests/lorewiki`.
