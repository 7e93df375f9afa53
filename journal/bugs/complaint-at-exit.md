# A program printed "Future exception was never retrieved" as it ended

**Found by** running the blocking example of docs/guard.md.

**Cause.** An early put is acknowledged before its outcome is in the journal, so nobody waits for that report. If the program ended first, the report failed unheard, and asyncio complained. Nothing was lost, since the scribe then asks the database.

**Fix.** A batch's fault is not reported to the event loop. Any other exception still is, since it is a bug.

**Test.** `test_a_batch_that_nobody_waits_for_is_given_up_in_silence`, in tests/test_runtime.py.
