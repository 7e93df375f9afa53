# A give-up left a key at a revision that could not be served

**Found by** an independent check of the core, on a lab with two shards.

**How it showed.** A document was rolled back to a revision that listed a lost edit of an image. It answered 503 for good, and no finding was open.

**Cause.** A key that had been rolled back or rendered again had its finding ended with no look at its links.

**Fix.** The finding waits for the links of the new head, like any other. If they stay unmet, the repair's last pass writes the row again with the versions that exist.

A further check found that this second write made the resend of the given-up upload get 412. It now carries a request, by which the resend tells it from a client's write.

**Cost.** One more query for each batch of such keys.

**Test.** `test_a_key_is_not_left_at_a_revision_that_lists_a_lost_write` in tests/simulation/test_lost_links.py.
