# After an incomplete report, a resend overwrote a later edit

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** The resend got 200, and the edit was gone with no line.

**Cause.** The new site had never heard of the request, and the old site's voided loss did not keep it.

**Fix.** It cannot be prevented: the only record of the first try is at a site that is down. But a voided loss now keeps its request. Its replay meets the resend as a duplicate, and the edit between the two becomes a conflict.

No rule at the new site can do better. Take two histories. In one, the lone site took the put and the client resends it. In the other, the lone site died first and the client sends the same put for the first time. The new site holds the same data and gets the same request in both, and in the second it must accept it. To refuse in the first, it would have to refuse every put with an idempotency key over a changed key, for two hours.

**Cost.** The resend is served until an operator chooses. Requests are remembered for two hours of a database's running time, so after that the first try is an ordinary conflict and the edit is not listed.

**Test.** `test_an_edit_that_a_resend_overwrote_unawares_becomes_a_conflict` in tests/simulation/test_custody.py, and `test_a_voided_write_keeps_its_request` in the contract suite.

What stays open is shown by `test_a_resend_after_an_incomplete_report_overwrites_no_later_edit` in tests/simulation/test_misjudged_writes.py, which is expected to fail.
