# C11. A stalled rejoin showed a time left, which grew

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** The estimate went up by the second while nothing moved.

**Cause.** It divided all the time so far by the count, whether or not the count was still rising.

**Fix.** After five seconds with the same count, the step says for how long there has been no progress.

**Cost.** None. The five seconds count from when the page first saw the step.

**Test.** `test_a_stalled_step_shows_no_time_left` in tests/api/test_console.py.
