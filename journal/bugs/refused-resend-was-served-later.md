# A resend got 412, and its write was served later

**Found by** reading the code, at `35bcc30`.

**How it showed.** A failover lost two edits of a page. A resend of the first was refused because of the second. No site had the second, so the repair replayed the first.

**Cause.** `may_be_replayed` took a later lost write for a change of the key, though it may be given up.

**Fix.** Only the head rules a replay out, and not if it is a mere copy of an adopted bucket's file. Until then the resend gets 504.

**Cost.** Such a resend gets 504 in place of 412 until its first try has ended.

**Test.** `test_a_resend_is_not_refused_for_a_later_write_that_is_lost_too`, in tests/simulation/test_second_faults.py. No test covers the adopted bucket's case.
