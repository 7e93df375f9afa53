# After the rejoin, a resend of a lone site's put undid later writes

**Found by** an independent check of the fix for [K15](k15-resend-overwrites-edit.md), on a lab.

**How it showed.** A site that wrote alone acknowledged a put with an idempotency key, and was lost. The other site took over, and the key was edited or deleted. After the rejoin, a resend of the put was written anew. It overwrote the edit or brought the key back, and no line said so. A resend before the rejoin that undid a delete was not listed either.

**Cause.** A voided write's request was kept only in the old site's losses, and reached the writer only with a replay. A write that ends as a conflict, or as replaced or deleted, is never replayed. And the search for what a resend had overwritten passed over tombstones.

**Fix.** Before it admits the old site, `rejoin` records in the journal each voided loss whose request only one site knows. Both databases then refuse a resend if the key has changed. A delete that a resend has undone already becomes a `resurrected` conflict, whose stranded side is the delete. Its tombstone stays where it is, since it still covers the older revisions. The harness does not delete the key again by itself, because the resend was acknowledged too.

**Cost.** One journal record for each voided write that has an idempotency key.

**Tests.** tests/simulation/test_voided_requests.py, and `test_a_voided_write_that_came_without_its_request_is_given_it_later` in the contract suite.
