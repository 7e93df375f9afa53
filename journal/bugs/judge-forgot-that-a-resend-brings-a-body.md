# The judge called a line false after a resend had mended its key

**Found by** CI, in the drill `random` with seed 3.

**How it showed.** One of 49 lines was a false alarm. The file had been uploaded 1.2 s before the writer was killed, behind a lag of 2 s, and was listed as `dangling`. Its client resent it to the new site as the failover ended, and the survey then read it.

**Cause.** This was a fault of the check. The judge held that no body can arrive while the old site is dead. That stopped being true when a resend began to put a missing body back.

**Fix.** A `dangling` line is not counted as false if the new site acknowledged a resend of that very version between the start of the failover and the read.

**Cost.** The judge cannot tell whether such a line was true. The line stays `open` until the next repair looks at it.

**Test.** `test_only_a_resend_before_the_survey_explains_a_body_that_is_back` in tests/judge/test_checker.py.
