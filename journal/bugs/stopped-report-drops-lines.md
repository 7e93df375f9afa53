# A report that was stopped and continued dropped lines

**Found by** stopping the commands of tests/api at random, for up to half a second.

**How it showed.** `report` into a pipe gave 597,140 of 600,000 lines, and exited with 0.

**Cause.** A signal cuts short a write that waits for a full pipe, as Ctrl-Z does. With `PYTHONUNBUFFERED` set, as it is in many containers, Python's standard output then drops the rest.

**Fix.** Every command writes through a buffer of its own, which finishes each write.

**Cost.** None. Each line is still flushed at once.

**Test.** `test_a_report_that_is_stopped_and_continued_amid_a_write_loses_no_line`, in tests/api/test_client.py.
