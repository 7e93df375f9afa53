# Open: after the rejoin, a resend of a lone site's put undoes later writes

**Found by** an independent check of the fix for [K15](k15-resend-overwrites-edit.md), on a lab.

**How it shows.** A site that writes alone acknowledges a put with an idempotency key, and is lost. The other site takes over, and the key is edited or deleted. After the rejoin, a resend of the put is written anew. It overwrites the edit or brings the key back, and no line says so.

A resend before the rejoin that undoes a delete is not listed either. That was seen once, and has no test.

**Cause.** A voided write's request is kept only in the old site's losses, and reaches the writer only with a replay. A write that ends as a conflict, or as replaced or deleted, is never replayed.

**Why it is open.** It was found too late to be checked. Recording those losses at the writer, with their requests, should refuse the resend.

**Test.** `test_a_resend_after_the_rejoin_undoes_no_later_write` in tests/simulation/test_misjudged_writes.py, expected to fail.
