# After a failover that lost a give-up, a resend of an earlier upload was acknowledged

**Found by** an independent check of [that fix](resend-beneath-a-given-up-write.md), on a lab. **Half of it is open.**

**How it showed.** The writer lost the bodies of two uploads of one name, gave them up while it was cut off from the standby, and was then lost. The earlier upload's resend got 200. After a rollback, `rejoin` replayed that over it. After a removal, which the failover applied, the key is absent.

**Cause.** The replay asked only whether the head's body was back. And the findings that say what a give-up passed over are not in the journal, so the new site lacks them.

**Fix.** A lost rollback is a conflict if any revision that it passed over has its body again.

**What stays open.** The removal. Its tombstone hides the older revisions, and its request names only the head, so the new site takes it for a user's delete. A further tombstone for each revision that was passed over would carry the evidence. It was not built: a repair that stops between the tombstones leaves the same gap, and they would fail the condition of the head's own resend. Recording those revisions as losses in the journal looks better, but needs their requests, which `Rows` cannot look up by version.

**Tests.** `test_a_lost_rollback_is_not_replayed_over_an_earlier_upload_that_was_resent` and, expected to fail, `test_a_resend_is_not_acknowledged_beneath_a_removal_that_a_failover_applied`, in tests/simulation/test_resent_bodies.py.
