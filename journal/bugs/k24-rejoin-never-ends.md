# A `rejoin` whose full copy was stuck never ended

**Found by** an independent check of the leads from a review of the code.

**How it showed.** After 261 s it had copied nothing, and `--give-up-on` was queued behind it.

**Cause.** Any watermark below the journal's start counted as headway.

**Fix.** A full copy counts as headway only while that site's auditors report no task as stuck. After three minutes without, the command names the task.

**Cost.** A copy that moves nothing for three minutes needs the command again.

**Test.** `test_a_rejoin_whose_full_copy_is_stuck_ends_and_says_why` in tests/simulation/test_custody.py.
