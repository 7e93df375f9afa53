# A request was sent to the standby before the writes had moved

**Found by.** A reading of the Django middleware.

**How it showed.** While a switch waited for `on_commit` work, other requests with such work got 307 at once, and the standby would send them back.

**Cause.** The refusal was answered as though the site had been fenced.

**Fix.** The middleware rolls the request back, and holds its answer until the site no longer writes, for at most 10 s. If it still writes then, the answer is 503. At first it was the 307 after all. Waiting inside the transaction would have kept locks that the awaited work may need.

**Cost.** If the switch aborts or waits longer, such a request has waited 10 s for a refusal.

**Test.** `tests/adoption/test_django_answers.py::test_a_switch_waits_for_slow_work_after_a_commit`, and its case `no_request_is_sent_to_a_site_that_would_send_it_back`.
