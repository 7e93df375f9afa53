# The resend of a put that took effect got 412

**Found by** an independent check of clients' histories (K131).

**How it showed.** A bare put was replaced by a carried one, and only the second survived a failover. The report rightly listed nothing, but the first put's resend was refused.

**Cause.** A row that had not arrived is a loss, even if it is moot, and a loss's request is forgotten.

**Fix.** Before a keyed put is refused, the guard looks at how its lost tries ended. One that committed and was replaced gives its version. Until the report has judged it, the answer is unknown.

**Cost.** One more query, for a refused put that has a lost try.

**Test.** See `test_the_resend_of_a_put_that_only_a_later_write_replaced_gets_its_first_version`, in tests/simulation/test_acknowledgements.py.
