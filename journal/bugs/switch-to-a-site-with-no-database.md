# `bench scale` took an honest "unknown" for a failure

**How it showed.** `test_the_whole_sequence_keeps_every_promise` failed once. Every promise held, but a switch in the step `machines` ended as `unknown`.

**Cause.** That step now always cuts a primary's machine, and in this test that machine has all of its site's databases. A switch to the site had recorded its order just before the cut.
It then found the site unfit and could not record the refusal, so another controller might still have carried the order out. The manual promises `unknown` for exactly that. The step's rule was wrong.

**Fix.** The step takes `unknown` only from a site that has lost every database, and then demands that a further switch ends `done` once they are back. The fault is unchanged.
