# K95: `status` called the standby ready though its tables differed

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** A column was added at the writer only. `check` and the dry run named it, and `status` did not.

**Cause.** Only those two compared the sites' tables.

**Fix.** Each controller compares them every second, for the routine verdict too.

**Cost.** With adopted tables, a read of both sites' catalogs each second for each controller.

**Test.** tests/adoption/test_verdicts.py.
