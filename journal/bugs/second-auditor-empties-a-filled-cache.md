# A second auditor emptied a cache node that was being filled

**Found by** CI: just after a lab had started, held pages answered 503 once their database was killed. It then failed in 2 of 12 more runs.

**How it showed.** In 2 of 4 runs that passed, the web process had had to renew 4,550 cache entries, about its first two pages of filling.

**Cause.** [Claiming the list of cache nodes](../cache-lists.md) put a wait between an auditor's reading of a node's mark and its acting on it. As we read it, both auditors have that duty at a start. One emptied the node, the web process began to fill it, and the other emptied it again on the mark from before.

**Fix.** The mark is read after the claim. No entry was renewed in 3 runs, which is few.

**Cost.** None.

**Test.** `test_held_pages_go_on_when_their_primary_dies_and_none_is_stale` in tests/guard/test_held_in_cells.py shows it only now and then.
