# A stranded write was a conflict with its own resend

**Found by** a lab's judge, once, with no trace of the cause. This is one way to get it, shown in the simulator.

**How it showed.** A lost put was sent again at the new site, and the rejoin listed a conflict between two equal writes.

**Cause.** Only a remembered request showed that the two were one. There is none if the client sent no idempotency key, or if the rejoin comes over two hours after the resend.

**Fix.** A stranded write ends as `restored` if the key's current write has the same data, body and listed keys.

**Cost.** One more read for each conflict.

**Test.** `test_a_stranded_write_is_no_conflict_with_its_own_resend` in tests/simulation/test_rejoins.py.
