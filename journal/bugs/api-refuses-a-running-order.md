# The API answered 503 to a switch that went on

**Found by** an independent check of the commands (K205).

**How it showed.** The new site's controller restarted during the drain.

**Cause.** A failure to follow the operation reached the general handler.

**Fix.** It tries for 30 s, and then answers 504.

**Cost.** None.

**Test.** `test_an_order_that_cannot_be_followed_for_a_while_is_not_answered_as_a_refusal`.
