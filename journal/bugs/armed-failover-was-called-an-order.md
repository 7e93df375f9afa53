# An armed failover was said to be an operator's order (K340)

**Found by** an independent check of the console in a browser.

**How it showed.** History, Report and `history` said that the operator who had armed a failover had ordered it. The card for an ended arming gave that failover's last words as if they still held.

**Cause.** The API did not say that an operation had fired.

**Fix.** An operation has `fired`, and all three use it. The card dates those words.

**Cost.** One more field in the API.

**Test.** `test_nobody_is_said_to_have_ordered_a_failover_that_fired_by_itself` in `tests/api/test_console_in_trouble.py`.
