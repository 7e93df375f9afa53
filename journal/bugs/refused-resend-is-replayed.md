# A resend got 412, and the rejoin then made that write current

**Found by** an independent check of the core, on a lab.

**How it showed.** A failover lost two conditional edits of one page, the second of which had got no answer. Its resend got 412, though nobody had touched the page. `rejoin` replayed the write, so the page held a text whose only answer was a refusal.

**Cause.** The resend's condition named the first edit, which the new site lacked. The guard reported that without regard to the lost first try.

**Fix.** When a put with an idempotency key fails its condition, the guard looks for its earlier tries among the key's losses. If one is unsettled, and no write is known to have changed the key since, the answer is 504. After the replay a resend gets the first try's version, and after a give-up 412.

Committing the resend was not chosen: unless the first try is known to have committed, its condition may never have held.

**What remains.** If a later write of the key is known to be lost too, the resend gets 412, as promised for a key that has changed. Should that later write be given up and the first try be whole, the first try is still replayed. A resend is also judged from its first lost try, though only a later one may have committed.

**Cost.** One more query for each such 412, and the method `Rows.losses_above`.

**Test.** `test_a_resend_is_not_refused_while_its_first_try_may_be_replayed` in tests/simulation/test_resends.py.
